package ledger

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/core/order"
	"tidewater/protocol"
)

var worlds = flag.Uint64("worlds", 300, "how many worlds TestHostileWorldsBreakNoPromise draws, and a storm is worth 150")

// A world has f liars, and honest operators who refuse, relay in any order and have outages. Those list by
// the lane gate alone, and learn what is decided from a real ledger. Its times are in milliseconds.
type world struct {
	*rand.Rand
	script    *script
	node      *node
	model     *model
	f, now    int
	operators []*operator
	units     []*unit
	events    [worldEnd + 1][]func()
	floored   int // bundles with a predecessor that were placed under the open valve
}

// Clients stop sending at sendingEnd, and outages are over by outagesEnd.
const sendingEnd, outagesEnd, worldEnd, worldTick = 600, 2500, 12_000, 20

type unit struct {
	ref      protocol.Ref
	expiry   protocol.Stamp
	after    protocol.ID // may be no bundle's
	previous *unit
	listed   []protocol.Stamp // by lane

	entry               *protocol.Entry
	placedAt, decidedAt int
}

type operator struct {
	lane           int
	liar           bool
	held           []*unit // out of turn
	last, frontier protocol.Stamp
	lag, down, up  int
	refuses        float64
	final          *Sealed // the last that it has seen
}

func (o *operator) awake(at int) int {
	if o.down <= at && at < o.up {
		return o.up
	}
	return at
}

func stampAt(at int) protocol.Stamp   { return start + protocol.Stamp(at)*ms }
func worldTime(at protocol.Stamp) int { return int((at - start) / ms) }

func (w *world) at(at int, do func()) {
	if at = max(at, w.now); at <= worldEnd {
		w.events[at] = append(w.events[at], do)
	}
}

func (w *world) pick(values ...int) int { return values[w.IntN(len(values))] }

// list adds a report. Each honest operator gets the body to relay with some chance.
func (w *world) list(o *operator, u *unit, at protocol.Stamp, body float64) {
	o.last = max(at, o.last+1, o.frontier+1)
	w.script.list(u.ref, o.last, o.lane)
	u.listed[o.lane] = min(u.listed[o.lane], o.last)
	for _, p := range w.operators[w.f:] {
		if u.listed[p.lane] == order.Missing && w.Float64() < body {
			w.at(o.awake(w.now)+15+w.IntN(w.pick(300, 300, 300, 2000)), func() { w.receive(p, u, true) })
		}
	}
}

func (w *world) decided(o *operator, id protocol.ID) bool {
	return w.node.sealer.Decided(id, o.final.Result.Size, o.final.Horizon)
}

// receive is all that an honest operator does.
func (w *world) receive(o *operator, u *unit, relayed bool) {
	switch id := w.script.facts[u.ref].id; {
	case relayed && o.awake(w.now) > w.now:
		w.at(o.up+w.IntN(100), func() { w.receive(o, u, true) })
	case u.listed[o.lane] != order.Missing || o.final.Crossover.ByHorizon(id) && w.decided(o, id):
	case !relayed && (stampAt(w.now) > u.expiry || w.Float64() < o.refuses):
	case u.after != protocol.ID{} && !w.decided(o, u.after) && (u.previous == nil || u.previous.listed[o.lane] == order.Missing):
		if (relayed || w.IntN(4) > 0) && !slices.Contains(o.held, u) { // a client's copy may be dropped
			o.held = append(o.held, u)
		}
	default:
		w.list(o, u, stampAt(w.now), 1)
		w.retry(o)
	}
}

func (w *world) retry(o *operator) {
	held := o.held
	o.held = nil
	for _, u := range held {
		w.receive(o, u, true)
	}
}

func (w *world) add(u *unit) *unit {
	u.listed = slices.Repeat([]protocol.Stamp{order.Missing}, len(w.operators))
	w.units = append(w.units, u)
	return u
}

// newBundle comes after the previous one, if any. Now and then it names a later call of that, or nothing at all.
func (w *world) newBundle(previous *unit, expiry int) *unit {
	u := &unit{expiry: stampAt(expiry)}
	if previous != nil {
		u.expiry, u.after, u.previous = max(u.expiry, previous.expiry), protocol.ID(previous.ref), previous
		if call := w.IntN(24); call == 1 || call == 2 {
			u.after, u.previous = u.after.Call(call), nil
		}
	}
	u.ref = w.script.newBundle(u.expiry, u.after, 2)
	return w.add(u)
}

func (w *world) newUnlinked(expiry int) *unit {
	if w.IntN(2) == 0 {
		return w.newBundle(nil, expiry)
	}
	return w.add(&unit{ref: w.script.newTx(stampAt(expiry)), expiry: stampAt(expiry)})
}

// send delivers a unit to a share of the honest operators, each after its delay. A liar does as it likes.
func (w *world) send(u *unit, at int, delays []int, reach float64) {
	for i, o := range w.operators {
		switch body := float64(w.IntN(3)) / 2; {
		case !o.liar:
			if w.Float64() < reach {
				w.at(at+delays[i], func() { w.receive(o, u, false) })
			}
		case w.IntN(6) == 0: // silence
		case w.IntN(6) == 1: // around its expiry
			w.at(worldTime(u.expiry)-20+w.IntN(400), func() { w.list(o, u, stampAt(w.now-w.IntN(400)), body) })
		default:
			w.at(at+w.IntN(200), func() { w.list(o, u, stampAt(w.now+w.IntN(400)-300), body) })
			if u.previous != nil && w.IntN(3) == 0 { // and as a client, by a faster route
				for _, p := range w.operators[w.f:] {
					w.at(at, func() { w.receive(p, u, false) })
				}
			}
		}
	}
}

func (w *world) delays(spread int) []int {
	delays := make([]int, len(w.operators))
	for i := range delays {
		delays[i] = 1 + w.IntN(spread)
	}
	return delays
}

func newWorld(t *testing.T, config Config, seed uint64) *world {
	s, n := newBundleScript(config, seed), config.Genesis.N()
	if s.oneHorizonFrom = []uint64{0, 1, 1, 2 + seed%40}[seed/10%4]; s.oneHorizonFrom != 0 {
		s.marksFrom = s.oneHorizonFrom
	}
	w := &world{Rand: s.random, script: s, node: newNode(t, config, s), model: newModel(config, s), f: n / 4}
	first := w.node.follow(w.model, s.cut(start-second))
	refuses, outages := float64(w.pick(0, 0, 2, 5, 8, 9))/10, w.pick(0, 0, 2, 6)
	for lane := range n {
		o := &operator{lane: lane, liar: lane < w.f, frontier: start - second, lag: w.IntN(150), refuses: refuses, final: first}
		if w.IntN(10) < outages {
			o.down = w.IntN(1000)
			o.up = o.down + w.IntN(outagesEnd-1000)
		} else if lane == w.f && w.IntN(4) == 0 { // for longer than any grace
			o.down, o.up = w.IntN(300), 5000
		}
		if o.liar && w.IntN(3) == 0 {
			o.down, o.up = w.IntN(1500), worldEnd+1
		}
		w.operators = append(w.operators, o)
	}
	for range 4 {
		w.sendChain()
	}
	for range 6 {
		at := w.IntN(sendingEnd)
		w.send(w.newUnlinked(at+w.pick(100, 1500)), at, w.delays(150), 1)
	}
	at, gap, size := w.IntN(sendingEnd/2), 5+w.IntN(40), w.pick(0, 5, 8) // a planted ring
	for k := range size {
		delays := make([]int, n)
		for i := range delays {
			delays[i] = (k + i*size/n) % size * gap
		}
		w.send(w.newUnlinked(at+1500), at, delays, 1)
	}
	return w
}

func (w *world) sendChain() {
	var last *unit
	at, life, delays, hostile := w.IntN(sendingEnd/2), w.pick(60, 150, 400, 1500, 6000), w.delays(150), w.IntN(3) == 0
	for range 2 + w.IntN(4) {
		at += w.pick(0, 0, 1, 10, 50)
		if last = w.newBundle(last, at+w.pick(life, life, life, 40, 1500)); hostile { // out of order, or to few
			w.send(last, at+w.IntN(300), w.delays(300), float64(w.IntN(4))/3)
		} else if w.send(last, at, delays, 1); w.IntN(2) == 0 {
			w.send(last, at+300, delays, 1)
		}
	}
}

func (w *world) run() error {
	for ; w.now <= worldEnd; w.now++ {
		for i := 0; i < len(w.events[w.now]); i++ {
			w.events[w.now][i]()
		}
		if w.now%worldTick == 0 {
			if err := w.cut(); err != nil {
				return err
			}
		}
	}
	return w.judge()
}

func (w *world) cut() error {
	var frontiers []protocol.Stamp
	for _, o := range w.operators {
		if o.awake(w.now) == w.now {
			o.frontier = max(o.frontier, stampAt(w.now-o.lag))
		}
		frontiers = append(frontiers, o.frontier)
	}
	before := w.model.horizon
	sealed := w.node.follow(w.model, w.script.cut(frontiers...))
	if sealed.Horizon < before {
		return fmt.Errorf("the horizon fell at %d ms", w.now)
	}
	if sealed.Checkpoint != nil && w.IntN(2) == 0 {
		w.node.restore(sealed.Checkpoint)
	}
	for _, u := range w.units {
		if i := slices.IndexFunc(sealed.Entries, func(e protocol.Entry) bool { return e.Ref == u.ref }); i >= 0 {
			if u.entry, u.placedAt = &sealed.Entries[i], w.now; u.decidedAt != 0 {
				return fmt.Errorf("%s is placed, and was decided before", u.ref)
			}
			if sealed.Result.Floor > 0 && u.previous != nil {
				w.floored++
			}
		}
		if u.entry == nil && slices.Max(u.listed[w.f:]) <= min(w.model.settledTime, u.expiry) {
			return fmt.Errorf("%s has no position at %d ms, and all had received it by the settled time", u.ref, w.now)
		}
		if id := w.script.facts[u.ref].id; u.decidedAt == 0 && w.model.mortal(id) && w.node.sealer.Decided(id, sealed.Result.Size, sealed.Horizon) {
			u.decidedAt = w.now
		}
	}
	for _, o := range w.operators[w.f:] {
		if len(w.model.outOfTurn[o.lane]) > 0 {
			return fmt.Errorf("an honest report was skipped at %d ms", w.now)
		}
		w.at(o.awake(w.now+200), func() {
			if sealed.Block.Height > o.final.Block.Height {
				o.final = sealed
			}
			w.retry(o)
		})
	}
	return nil
}

// received returns when each honest operator listed a unit. It has received what dies by the horizon only if that was by its expiry.
func (w *world) received(u *unit) (stamps []protocol.Stamp) {
	for _, at := range u.listed[w.f:] {
		if w.model.mortal(protocol.ID(u.ref)) && at > u.expiry {
			at = order.Missing
		}
		stamps = append(stamps, at)
	}
	return stamps
}

func (w *world) counted(u *unit) []protocol.Stamp {
	stamps := slices.Repeat([]protocol.Stamp{order.Missing}, len(w.operators))
	for lane, first := range w.model.firsts[protocol.Ref(w.script.facts[u.ref].id)] {
		stamps[lane] = first.at
	}
	return stamps
}

// judge checks every unit and every pair. The promises have their numbers from docs/promises.md.
func (w *world) judge() error {
	calm := 0
	for _, o := range w.operators[w.f:] {
		calm = max(calm, o.up)
	}
	neverLater := func(a, b []protocol.Stamp) bool {
		return slices.EqualFunc(a, b, func(a, b protocol.Stamp) bool { return a <= b })
	}
	counted, byAll := make([][]protocol.Stamp, len(w.units)), make([]bool, len(w.units))
	for i, u := range w.units {
		counted[i], byAll[i] = w.counted(u), slices.Max(w.received(u)) <= u.expiry
	}
	for j, b := range w.units {
		received := slices.Sorted(slices.Values(w.received(b)))[w.f]
		switch {
		case received <= b.expiry && (b.entry == nil || b.placedAt > max(calm, worldTime(received))+5000):
			return fmt.Errorf("promise 4: %s was received at %d ms, and placed at %d", b.ref, worldTime(received), b.placedAt)
		case b.entry == nil && w.model.mortal(protocol.ID(b.ref)) && (b.decidedAt == 0 || b.decidedAt > max(calm, worldTime(b.expiry))+4500):
			return fmt.Errorf("%s expired at %d ms, and was decided at %d", b.ref, worldTime(b.expiry), b.decidedAt)
		case b.entry == nil:
			continue
		}
		for a := b.previous; a != nil; a = a.previous {
			if a.entry != nil && a.entry.Position > b.entry.Position {
				return fmt.Errorf("%s has passed %s, which it comes after", b.ref, a.ref)
			}
		}
		for i, a := range w.units {
			if a == b || a.entry != nil && a.entry.Position < b.entry.Position {
				continue
			}
			switch honest := a.listed[w.f:]; {
			case a.entry == nil && !byAll[i]:
			case neverLater(honest, b.listed[w.f:]) && (a.entry == nil || a.entry.Batch != b.entry.Batch):
				return fmt.Errorf("promise 3: %s is in an earlier batch than %s", b.ref, a.ref)
			case neverLater(counted[i], counted[j]):
				return fmt.Errorf("promise 6: %s is ahead of %s", b.ref, a.ref)
			case slices.Max(honest) < slices.Min(b.listed[w.f:]):
				return fmt.Errorf("promise 7: %s is ahead of %s", b.ref, a.ref)
			}
		}
	}
	return nil
}

func TestHostileWorldsBreakNoPromise(t *testing.T) {
	t.Parallel()
	configs := []Config{testConfig(t, 5, 8*second), testConfig(t, 9, 8*second), testConfig(t, 21, 8*second)}
	var units, placed, died, diedListed int
	for seed := range *worlds {
		w := newWorld(t, configs[[]int{0, 0, 0, 0, 1, 1, 0, 0, 1, 2}[seed%10]], seed)
		if err := w.run(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		units, placed = units+len(w.units), placed+len(w.model.out)
		for listers, count := range w.model.died {
			if died += count; listers > w.f {
				diedListed += count
			}
		}
	}
	if t.Logf("%d units, %d placed; %d died while pending, %d of them with over f reports", units, placed, died, diedListed); died == 0 {
		t.Error("no unit died")
	}
}

// storm adds chains and singles that reach each operator in another order, until their cycles open the valve.
func (w *world) storm(chains int) {
	for range chains {
		var last *unit
		at, life := w.IntN(10), w.pick(400, 1500, 6000)
		for range 1 + w.IntN(3) {
			last = w.newBundle(last, at+life)
			w.send(last, at, w.delays(100), 1)
		}
		w.send(w.newUnlinked(at+life), at, w.delays(100), 1)
	}
}

func TestTheOpenValveBreaksNoPromise(t *testing.T) {
	t.Parallel()
	configs, floored := []Config{testConfig(t, 5, 8*second), testConfig(t, 9, 8*second), testConfig(t, 21, 8*second)}, 0
	for seed := range *worlds / 150 {
		w := newWorld(t, configs[seed%3], seed)
		for _, o := range w.operators {
			o.refuses /= 4
		}
		w.storm(500)
		if err := w.run(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		floored += w.floored
	}
	if t.Logf("%d linked bundles were placed under the open valve", floored); floored == 0 {
		t.Error("the valve never opened")
	}
}
