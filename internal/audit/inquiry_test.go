package audit

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

const (
	globeLanes, globeF = 21, 5
	globeTick          = 20 * ms
	playFor            = 5 * protocol.Second
)

// The accounts of a globe. Bystanders have the numbers that follow.
const (
	planter = iota + 1
	victim
	thief
	firstBystander
)

func account(number int) protocol.PublicKey {
	return protocol.PublicKey{byte(number), byte(number >> 8)}
}

type place [2]float64 // in milliseconds of travel

// globe is 21 operators at random sites, that relay and acknowledge as real ones do. It orders by median
// stamp, all in one batch, as an open valve may, so that no test depends on the rule.
type globe struct {
	*rand.Rand
	seats []place
	liars []int
	deaf  bool // the liars acknowledge nothing
	// stalled is a lane that lists nothing in the second half of every two seconds, or never.
	stalled int
	sent    []*sighting
}

func newGlobe(seed uint64) *globe {
	g := &globe{Rand: rand.New(rand.NewPCG(seed, 7)), stalled: never}
	for len(g.seats) < globeLanes {
		g.seats = append(g.seats, slices.Repeat([]place{g.anywhere()}, 1+g.IntN(4))...)
	}
	g.seats = g.seats[:globeLanes]
	return g
}

func (g *globe) anywhere() place { return place{120 * g.Float64(), 120 * g.Float64()} }

func (g *globe) travel(from place, seat int) protocol.Stamp {
	return ms + protocol.Stamp(math.Hypot(from[0]-g.seats[seat][0], from[1]-g.seats[seat][1])*float64(ms))
}

func (g *globe) upTo(most protocol.Stamp) protocol.Stamp {
	return protocol.Stamp(g.Int64N(int64(most)))
}

// broadcast says when a send to everyone arrives.
func (g *globe) broadcast(from place, at protocol.Stamp) (arrivals []protocol.Stamp) {
	for seat := range globeLanes {
		arrivals = append(arrivals, start+at+g.travel(from, seat)+g.upTo(2*ms))
	}
	return arrivals
}

func shifted(arrivals []protocol.Stamp, seats []int, by protocol.Stamp) []protocol.Stamp {
	for _, seat := range seats {
		arrivals[seat] += by
	}
	return arrivals
}

// send lets relays cut the arrivals short, and returns the stamps for liars to change.
func (g *globe) send(sender int, arrivals []protocol.Stamp) []protocol.Stamp {
	stamps := slices.Clone(arrivals)
	for from, at := range arrivals {
		for to := range stamps {
			if !slices.Contains(g.liars, from) {
				stamps[to] = min(stamps[to], at+15*ms+g.upTo(globeTick)+3*g.travel(g.seats[from], to))
			}
		}
	}
	if g.stalled != never && stamps[g.stalled]%(2*protocol.Second) > protocol.Second/2 {
		stamps[g.stalled] += 2*protocol.Second - stamps[g.stalled]%(2*protocol.Second)
	}
	s := &sighting{stamps: stamps, origin: origin{account: account(sender), size: 100, calls: 1}}
	copy(s.ref[:], fmt.Sprint(len(g.sent)))
	g.sent = append(g.sent, s)
	return stamps
}

// every calls send so many times a second.
func every(perSecond int, send func(at protocol.Stamp)) {
	for at := protocol.Second / 2; at < playFor; at += protocol.Second / protocol.Stamp(perSecond) {
		send(at)
	}
}

// bystanders sit anywhere, far from operators too. Each sends from two places.
func (g *globe) bystanders() {
	var homes []place
	for range 8 {
		homes = append(homes, g.anywhere())
	}
	every(100, func(at protocol.Stamp) {
		home := g.IntN(len(homes))
		g.send(firstBystander+home/2, g.broadcast(homes[home], at+g.upTo(10*ms)))
	})
}

// plant sends sets of five, which each fifth of the operators gets in another rotation.
func (g *globe) plant(gap protocol.Stamp, sender func() int) {
	every(4, func(at protocol.Stamp) {
		for member := range 5 {
			arrivals := make([]protocol.Stamp, globeLanes)
			for seat := range arrivals {
				arrivals[seat] = start + at + protocol.Stamp((member+seat)%5)*gap
			}
			g.send(sender(), arrivals)
		}
	})
}

// race sends a victim and a thief just behind it. bend makes the stamps of each from its arrivals.
func (g *globe) race(bend func(sender int, arrivals []protocol.Stamp)) {
	home := g.anywhere()
	every(30, func(at protocol.Stamp) {
		bend(victim, g.broadcast(home, at))
		bend(thief, g.broadcast(home, at+4*ms))
	})
}

// someLanes picks up to f.
func (g *globe) someLanes() []int { return g.Perm(globeLanes)[:1+g.IntN(globeF)] }

// someSites picks up to f lanes that make whole sites, since a neighbour's relay soon undoes a framing.
func (g *globe) someSites() (lanes []int) {
	for _, seat := range g.Perm(globeLanes) {
		site := slices.DeleteFunc(g.Perm(globeLanes), func(other int) bool { return g.seats[other] != g.seats[seat] })
		if !slices.Contains(lanes, seat) && len(lanes)+len(site) <= globeF {
			lanes = append(lanes, site...)
		}
	}
	return lanes
}

func (g *globe) inquire() Cycles {
	genesis := &protocol.Genesis{Params: protocol.Params{Tick: globeTick}}
	for seat := range globeLanes {
		genesis.Operators = append(genesis.Operators, protocol.Operator{Name: fmt.Sprint("op", seat)})
	}
	const heights = uint64((playFor + 4*protocol.Second) / globeTick)
	lanes := make([][]lane.Segment, globeLanes)
	for seat := range lanes {
		for height := range heights {
			h := lane.Header{Height: height + 1, Frontier: start + protocol.Stamp(height+1)*globeTick, Acks: make([]uint64, globeLanes)}
			for other := range h.Acks {
				if !g.deaf || !slices.Contains(g.liars, seat) {
					h.Acks[other] = uint64(max(h.Frontier-start-g.travel(g.seats[other], seat), 0) / globeTick)
				}
			}
			lanes[seat] = append(lanes[seat], lane.Segment{Header: h})
		}
	}
	for _, s := range g.sent {
		run := &pool.Run{Txs: []*pool.Tx{{Ref: s.ref}}}
		for seat, at := range s.stamps {
			if at != order.Missing {
				segment := &lanes[seat][(at-start-1)/globeTick]
				segment.Entries = lane.EntriesOf(append(segment.Entries.List(), lane.Entry{Stamp: at, Run: run}))
			}
		}
		s.median = key(slices.Clone(s.stamps))
	}
	waiting := slices.SortedStableFunc(slices.Values(g.sent), func(a, b *sighting) int { return cmp.Compare(a.median, b.median) })
	c := newConduct(genesis)
	for height, position := uint64(0), uint64(0); height < heights; height++ {
		block, sealed := make([][]*lane.Segment, globeLanes), &ledger.Sealed{Result: protocol.Result{Time: lanes[0][height].Frontier}}
		for seat := range block {
			block[seat] = []*lane.Segment{&lanes[seat][height]}
		}
		var origins []origin
		for ; len(waiting) > 0 && waiting[0].median <= sealed.Result.Time; waiting, position = waiting[1:], position+1 {
			sealed.Entries = append(sealed.Entries, protocol.Entry{Ref: waiting[0].ref, Position: position, Time: sealed.Result.Time})
			origins = append(origins, waiting[0].origin)
		}
		c.noteReports(block, nil, 0)
		c.noteOutput(sealed, origins)
	}
	return c.inquiry.finish()
}

func (c Cycles) given(verdicts ...Verdict) (seats []int) {
	for _, s := range c.Suspects {
		if slices.Contains(verdicts, s.Verdict) {
			seats = append(seats, s.Operator)
		}
	}
	return seats
}

func (c Cycles) surely() (accounts []protocol.PublicKey) {
	for _, p := range c.Planters {
		if p.Sure {
			accounts = append(accounts, p.Account)
		}
	}
	return accounts
}

func (c Cycles) String() string {
	var text strings.Builder
	c.print(&text)
	return text.String()
}

func seeds(t *testing.T, count uint64, play func(*testing.T, *globe)) {
	for seed := range count {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, newGlobe(seed)) })
	}
}

func TestClientsAloneCannotHaveAnOperatorBlamed(t *testing.T) {
	const unsent = 3600 * protocol.Second
	framed := 0
	seeds(t, 40, func(t *testing.T, g *globe) {
		g.bystanders()
		g.plant(4*ms, func() int { return planter })
		lanes, late, early := g.someSites(), []protocol.Stamp{0, 40 * ms, protocol.Second, unsent}[g.IntN(4)], []protocol.Stamp{0, 30 * ms, 400 * ms}[g.IntN(3)]
		g.race(func(sender int, arrivals []protocol.Stamp) {
			g.send(sender, shifted(arrivals, lanes, map[int]protocol.Stamp{victim: late, thief: -early}[sender]))
		})
		every(20, func(at protocol.Stamp) { // to a few at once, and to the others at any time or never
			arrivals := g.broadcast(g.anywhere(), at)
			for _, seat := range g.Perm(globeLanes)[1+g.IntN(8):] {
				arrivals[seat] += []protocol.Stamp{g.upTo(2 * protocol.Second), unsent}[g.IntN(2)]
			}
			g.send(thief, arrivals)
		})
		found := g.inquire()
		if len(found.given(HeldBack, Unheard)) > 0 || !slices.Contains(found.surely(), account(planter)) ||
			slices.ContainsFunc(found.surely(), func(a protocol.PublicKey) bool { return a[0] >= firstBystander }) {
			t.Errorf("framing %v:\n%v", lanes, found)
		}
		if slices.Contains(found.given(CannotTell), lanes[0]) {
			framed++
		}
	})
	if framed < 5 {
		t.Errorf("the framing made a lane gain in only %d seeds", framed)
	}
}

func TestLiarsAreNamedAndTheirVictimsAreNot(t *testing.T) {
	seeds(t, 20, func(t *testing.T, g *globe) {
		g.liars, g.deaf = slices.Sorted(slices.Values(g.someLanes())), g.IntN(2) == 0
		g.bystanders()
		g.plant(4*ms, func() int { return planter })
		g.race(func(sender int, arrivals []protocol.Stamp) {
			shifted(g.send(sender, arrivals), g.liars, map[int]protocol.Stamp{victim: protocol.Second, thief: -150 * ms}[sender])
		})
		found := g.inquire()
		if !slices.Equal(found.given(map[bool]Verdict{false: HeldBack, true: Unheard}[g.deaf]), g.liars) || len(found.Suspects) != len(g.liars) ||
			!slices.Equal(found.surely(), []protocol.PublicKey{account(planter)}) {
			t.Fatalf("liars %v:\n%v", g.liars, found)
		}
		for _, s := range found.Suspects {
			if !slices.Equal(s.Delayed, []protocol.PublicKey{account(victim)}) || s.Gained >= leastCases && s.Favoured[0] != account(thief) && s.Harmed[0] != account(victim) {
				t.Errorf("the parties are wrong:\n%v", found)
			}
		}
	})
}

// One bad route on top of f liars staggers every transaction of the victim's, and planted cycles draw them in.
func TestAVictimWithABadRouteIsNotTakenForAPlanter(t *testing.T) {
	g := newGlobe(1)
	lanes := g.Perm(globeLanes)
	g.liars = lanes[:globeF]
	every(30, func(at protocol.Stamp) { // rotations that overlap, and so make chains back in time
		for member := range 5 {
			stamps := g.send(planter, g.broadcast(g.seats[0], at))
			for seat := range stamps {
				stamps[seat] = start + at + protocol.Stamp((member+seat)%5)*50*ms
			}
		}
	})
	every(100, func(at protocol.Stamp) {
		shifted(shifted(g.send(victim, g.broadcast(g.seats[0], at)), g.liars, protocol.Second), lanes[globeF:globeF+2], 400*ms)
	})
	found := g.inquire()
	i := slices.IndexFunc(found.Planters, func(p Planter) bool { return p.Account == account(victim) })
	if i < 0 || found.Planters[i].OnCycles < leastCases || found.Planters[i].Sure {
		t.Error(found)
	}
}

// A lane must hold a bundle for its predecessor, so one slow relay makes a stretch of a chain late.
func TestALaneIsNotBlamedForTheBundlesThatItHadToHold(t *testing.T) {
	const lane = 3
	held := func(due protocol.Stamp) protocol.Stamp {
		return (due/protocol.Second+2)*protocol.Second + due%protocol.Second/ms
	}
	delayed := func(due protocol.Stamp) protocol.Stamp { return due + protocol.Second }
	for name, test := range map[string]struct {
		stamp          func(due protocol.Stamp) protocol.Stamp
		linked, blamed bool
	}{"held": {held, true, false}, "held for nothing": {held, false, true}, "each delayed": {delayed, true, true}} {
		g := newGlobe(1)
		g.bystanders()
		var last protocol.ID
		every(100, func(at protocol.Stamp) {
			stamps := g.send(victim, g.broadcast(g.seats[0], at))
			stamps[lane] = test.stamp(stamps[lane])
			if sent := g.sent[len(g.sent)-1]; test.linked {
				sent.after, last = last, protocol.ID(sent.ref)
			}
		})
		if found := g.inquire(); slices.Contains(found.given(HeldBack, Unheard), lane) != test.blamed {
			t.Errorf("%s:\n%v", name, found)
		}
	}
}

// Liars who bend stamps no further than a relay would sign what framed lanes sign.
func TestAModestLiarAndAFramedLaneGetTheSameWords(t *testing.T) {
	told := 0
	seeds(t, 20, func(t *testing.T, g *globe) {
		lanes := g.someSites()
		g.bystanders()
		g.race(func(sender int, arrivals []protocol.Stamp) {
			g.send(sender, shifted(arrivals, lanes, map[int]protocol.Stamp{victim: 150 * ms, thief: -30 * ms}[sender]))
		})
		framed := g.inquire()
		g.liars = lanes // who now made those same stamps up
		if lied := g.inquire(); !reflect.DeepEqual(framed, lied) || len(lied.given(HeldBack, Unheard)) > 0 {
			t.Errorf("framed:\n%v\nlied:\n%v", framed, lied)
		}
		if strings.Contains(framed.String(), "Either each lied, or clients framed it") {
			told++
		}
	})
	if told < 5 {
		t.Errorf("only %d seeds had a lane that gained", told)
	}
}

func TestAnHonestLaneThatIsLateIsExcused(t *testing.T) {
	lateForOne := func(g *globe, perSecond, size int) {
		every(perSecond, func(at protocol.Stamp) {
			shifted(g.send(planter, g.broadcast(g.seats[0], at)), []int{3}, 1500*ms)
			g.sent[len(g.sent)-1].size = size
		})
	}
	for name, test := range map[string]struct {
		play   func(*globe)
		blamed bool
	}{
		"but not with no cause": {func(g *globe) { lateForOne(g, 100, 100) }, true},
		"when it is swamped":    {func(g *globe) { lateForOne(g, 100, 64*loadBytes) }, false},
		"when it stalls":        {func(g *globe) { g.stalled = 3 }, false},
		"when it loses packets": {func(g *globe) {
			lateForOne(g, 10, 100)
			every(200, func(at protocol.Stamp) { shifted(g.send(planter, g.broadcast(g.seats[0], at)), []int{3}, 500*ms) })
		}, false},
	} {
		g := newGlobe(1)
		test.play(g)
		g.bystanders()
		if found := g.inquire(); (len(found.given(HeldBack, Unheard)) > 0) != test.blamed {
			t.Errorf("%s:\n%v", name, found)
		}
	}
}

func TestBroadcastsDrawNoNotice(t *testing.T) {
	seeds(t, 10, func(t *testing.T, g *globe) {
		g.bystanders()
		if found := g.inquire(); found.Staggered > 0 || len(found.Planters)+len(found.Suspects) > 0 {
			t.Errorf("%d were staggered:\n%v", found.Staggered, found)
		}
	})
}

func TestAPlanterWithManyKeysIsToldOfAndNotNamed(t *testing.T) {
	g, keys := newGlobe(1), 1000
	g.bystanders()
	g.plant(4*ms, func() int { keys++; return keys })
	if found := g.inquire(); len(found.Planters) > 0 || found.OnCycles < 50 || !strings.Contains(found.String(), "a sender with many keys") {
		t.Error(found)
	}
}

func TestFreshKeysNeitherGrowATallyNorHideTheBusiest(t *testing.T) {
	counts := tally[struct{}]{}
	for key := range 20 * maxTallied {
		if counts.add(account(key + 1)); key%100 == 0 {
			counts.add(account(0))
		}
		if len(counts) > maxTallied {
			t.Fatalf("%d accounts", len(counts))
		}
	}
	if first := counts.ranked()[0]; first.account != account(0) || first.count != 20*maxTallied/100+1 {
		t.Errorf("%+v", first)
	}
}

func TestAnAuditNamesTheAccountWhoseCyclesTheRuleBroke(t *testing.T) {
	w := newWorld(t)
	for range leastCases / 5 {
		for i := range protocol.Stamp(5) {
			w.send(10+i*10, 10+(i+1)%5*10, 10+(i+2)%5*10, 10+(i+3)%5*10, 10+(i+4)%5*10)
		}
		w.run(1)
	}
	report, err := w.audit(w.export(1))
	must(t, err)
	if text := printed(t, report); report.Forced == 0 || !slices.Equal(report.Cycles.surely(), []protocol.PublicKey{w.keys[0].Public()}) ||
		!strings.Contains(text, w.keys[0].Public().String()) || len(report.Cycles.Suspects) > 0 {
		t.Error(text)
	}
}
