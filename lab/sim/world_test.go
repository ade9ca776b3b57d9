package sim

import (
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/rules/rulestest"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

var (
	study   = flag.Bool("study", false, "run TestStudy, which prints the waits of 21 operators under faults")
	verbose = flag.Bool("steps", false, "print what happens in TestStudy")
)

// worldwide starts 21 operators on the map of workloads/world.json. The most central lead first.
func worldwide(t *testing.T) *world {
	t.Helper()
	load, err := workload.Load("../../workloads/world.json")
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(Scenario{Seed: 1, Operators: 21, Tick: 20 * ms, MaxExpiry: 10 * second, Delay: 100 * ms, Gap: second, Storm: time.Hour}, nil)
	if *verbose {
		w.trace = os.Stdout
	}
	w.begin()
	succession := load.Succession()
	site := func(operator int) int { return load.SiteOf(succession[slices.Index(w.genesis.Leaders, operator)]) }
	for a, pairs := range w.network.pairs {
		for b, p := range pairs[:a] {
			p.delay = load.RoundTrip(site(a), site(b)) / 2
		}
	}
	w.clients.stopped = true
	return w
}

// waits sends a transaction to all operators every 20 ms for a while, and returns how long each took, sorted.
func (w *world) waits(length time.Duration) (waits []time.Duration) {
	sent := map[protocol.ID]time.Duration{}
	for end := w.now + length; w.now < end || len(sent) > 0 && w.now < end+8*second; {
		if w.now < end {
			item := w.fresh(w.MaxExpiry * 9 / 10)
			for _, m := range w.machines {
				if p := m.process; p != nil {
					p.arrive(replica.Frame{Stamp: p.clock.Now(), Source: &p.sources[0], Items: []pool.Item{item}})
				}
			}
			sent[item.ID] = w.now
		}
		for range 4 {
			w.runUntil(w.now + 5*ms)
			for id, at := range sent {
				if _, done := w.judge.positions[id]; done {
					if waits = append(waits, w.now-at); w.now-at > 480*ms {
						w.say("a transaction took %v", w.now-at)
					}
					delete(sent, id)
				}
			}
		}
	}
	slices.Sort(waits)
	return waits
}

// equivocate has some operators give some peers a second history of their lanes.
func (w *world) equivocate(liars []int, misled func(operator int) bool) {
	hashes, twins := map[protocol.Hash]protocol.Hash{}, map[protocol.Hash][]byte{}
	var resending bool
	for _, liar := range liars {
		w.judge.unaware[liar] = true
	}
	w.network.loses = func(from, to int, message []byte) bool {
		if resending || message[0] != replica.TagSegment || !slices.Contains(liars, from) || slices.Contains(liars, to) || !misled(to) {
			return false
		}
		h := lane.ReadHeader(protocol.NewReader(message[1:]), w.genesis)
		if h.Lane != from {
			return false
		}
		hash := h.Sum()
		if twins[hash] == nil {
			if parent, forked := hashes[h.Parent]; forked {
				h.Parent = parent
			}
			h.Frontier++
			twin := lane.Sign(w.genesis, w.keys[from], h, nil)
			hashes[hash], twins[hash] = twin.Hash, twin.Pack([]byte{replica.TagSegment}, nil)
		}
		resending = true
		w.transmit(w.machines[from].process, to, peer.Lane, twins[hash])
		resending = false
		return true
	}
}

// tease has some operators keep their lanes from all but the leader for 300 ms in every period, in turn.
func (w *world) tease(liars []int, period time.Duration) {
	w.network.loses = func(from, to int, message []byte) bool {
		shift := slices.Index(liars, from)
		phase := (w.now + time.Duration(shift)*period/time.Duration(len(liars))) % period
		return shift >= 0 && message[0] == replica.TagSegment && to != w.genesis.Leaders[0] && phase < 300*ms
	}
}

func TestStudy(t *testing.T) {
	if !*study {
		t.Skip("needs -study")
	}
	slowDisk := func(place int) func(*world) {
		return func(w *world) { w.machines[w.genesis.Leaders[place]].slowDisk = spell{time.Hour, 200 * ms} }
	}
	slowly := func(place int) func(*world) {
		return func(w *world) {
			for stage := range replica.Stages {
				w.machines[w.genesis.Leaders[place]].slowStage[stage] = spell{time.Hour, 30 * ms}
			}
		}
	}
	everyThird := func(operator int) bool { return operator%3 == 0 }
	kill := func(w *world, operators []int, length time.Duration) {
		for _, operator := range operators {
			w.machines[operator].end(Kill, length)
		}
	}
	swap := func(away time.Duration) func(*world) {
		return func(w *world) {
			kill(w, w.genesis.Leaders[:5], away)
			w.waits(away - 600*ms)
			w.runUntil(w.machines[w.genesis.Leaders[0]].downUntil)
			kill(w, w.genesis.Leaders[5:10], time.Hour)
		}
	}
	for name, c := range map[string]struct {
		length time.Duration
		fault  func(*world)
	}{
		"healthy":            {3 * second, func(*world) {}},
		"die":                {3 * second, func(w *world) { kill(w, w.genesis.Leaders[:5], time.Hour) }},
		"swap 3 s":           {6 * second, swap(3 * second)},
		"swap 5.5 s":         {6 * second, swap(5500 * ms)},
		"swap 15 s":          {6 * second, swap(15 * second)},
		"equivocate":         {8 * second, func(w *world) { w.equivocate(w.genesis.Leaders[1:6], everyThird) }},
		"equivocate leading": {8 * second, func(w *world) { w.equivocate(w.genesis.Leaders[:5], everyThird) }},
		"tease":              {40 * second, func(w *world) { w.tease(w.genesis.Leaders[1:6], 2600*ms) }},
		"disk of a voter":    {4 * second, slowDisk(1)},
		"disk of the leader": {4 * second, slowDisk(0)},
		"slow leader":        {4 * second, slowly(0)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := worldwide(t)
			w.runUntil(2 * second)
			w.waits(second)
			c.fault(w)
			w.say("the fault begins")
			waits := w.waits(c.length)
			last := w.status(w.genesis.Leaders[20])
			t.Logf("%d of %d ordered; p50 %v, p90 %v, p99 %v, longest %v; %d view changes", len(waits), c.length/(20*ms),
				waits[len(waits)/2], waits[len(waits)*9/10], waits[len(waits)*99/100], waits[len(waits)-1], last.Consensus.ViewChanges)
		})
	}
}

// takerWaits sends takers one at a time, and returns how long a venue took to release each, sorted. Another call comes after each gap.
func (w *world) takerWaits(count int, gap time.Duration) (waits []time.Duration) {
	a := ambush{world: w}
	for _, m := range w.machines {
		if m.process != nil {
			a.healthy = append(a.healthy, m.operator)
		}
	}
	for range count {
		taker, sent := w.fresh(5*second), w.now
		a.send(taker)
		for next := sent + gap; !w.judge.released(taker.ID); w.runUntil(w.now + ms) {
			if w.now >= next {
				a.send(w.fresh(5 * second))
				next += gap
			}
		}
		waits = append(waits, w.now-sent)
	}
	slices.Sort(waits)
	return waits
}

func TestStudyOfTakers(t *testing.T) {
	if !*study {
		t.Skip("needs -study")
	}
	for _, edition := range []int{6, 7, 8} {
		for _, dead := range []int{0, 5} {
			w := worldwide(t)
			for _, m := range w.machines {
				m.book = rulestest.Earlier(edition)
			}
			w.runUntil(3 * second)
			for _, operator := range w.genesis.Leaders[:dead] {
				w.machines[operator].end(Kill, time.Hour)
			}
			w.waits(3 * second)
			for _, gap := range []time.Duration{20 * ms, 200 * ms, 500 * ms, time.Hour} {
				t.Logf("edition %d, %d dead, a call every %v: %v", edition, dead, gap, w.takerWaits(5, gap))
			}
		}
	}
}
