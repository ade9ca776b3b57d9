package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/core/rules"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

var (
	crossoverSeed  = flag.Uint64("crossover-seed", 0, "the first seed of TestSeedsAcrossTheCrossover")
	crossoverSeeds = flag.Uint64("crossover-seeds", 12, "how many scenarios it draws")
)

// Only one drawn scenario in seven begins on the earlier rules. Here all do.
func TestSeedsAcrossTheCrossover(t *testing.T) {
	t.Parallel()
	for seed := *crossoverSeed; seed < *crossoverSeed+*crossoverSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := DrawSeams(seed)
			s.Upgrade, s.Changes[0].Edition = true, rules.Known.Newest()
			mustPass(t, s)
		})
	}
}

// withholdBodies keeps operators from fetching any body, until the network's losses are set again.
func (w *world) withholdBodies() {
	w.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagSupply }
}

// proveNever asks all operators about an ID until it has a proof of never, which is due neverWithin after a time.
func (w *world) proveNever(id protocol.ID, since protocol.Stamp) {
	for _, m := range w.honest() {
		m.process.watch([]protocol.ID{id})
	}
	w.runWhile((since-w.trueTime()).Duration()+neverWithin, func() bool {
		return w.judge.deniers[id] == nil || w.judge.deniers[id].Len() <= w.genesis.F()
	})
}

func (w *world) expectPlaced(t *testing.T, item pool.Item, want bool) {
	t.Helper()
	if _, placed := w.judge.positions[item.ID]; placed != want {
		t.Errorf("placed is %t for %s", placed, w.judge.describe(item.ID, w.judge.reports))
	}
}

// One lane lists it, and no peer gets the body until the proof is there.
func TestFormat1ThatALaneListedHasItsProofOfNeverInTime(t *testing.T) {
	t.Parallel()
	direct(t, story(0), func(w *world) {
		w.clients.stopped = true
		w.runUntil(3 * second)
		for range 5 { // at several phases of the grace
			w.withholdBodies()
			item := w.fresh(500 * ms)
			w.admit(item, 1)
			w.proveNever(item.ID, item.ID.Expiry())
			w.network.loses = nil
			w.runUntil(w.now + 2300*ms)
			w.expectPlaced(t, item, false)
		}
		w.Storm = w.now
	})
}

// One ID lingers and another has its proof when the seam comes. All operators restart before it and after it, and one joins.
func TestNoIDChangesItsFateAtTheCrossover(t *testing.T) {
	t.Parallel()
	s := seamStory(28*second, Change{At: 11 * second, Edition: rules.Known.Newest()},
		Fault{Kind: PowerCut, Who: everyone, At: 8 * second, For: 300 * ms},
		Fault{Kind: PowerCut, Who: everyone, At: 16 * second, For: 300 * ms},
		Fault{Kind: EmptyDisk, Who: []int{3}, At: 19 * second, For: 300 * ms})
	s.Upgrade = true
	outcome := direct(t, s, func(w *world) {
		w.clients.stopped = true
		w.runUntil(4 * second)
		w.withholdBodies()
		owed, dead := w.fresh(500*ms), w.fresh(500*ms)
		w.admit(owed, 1)
		w.proveNever(dead.ID, dead.ID.Expiry())
		w.runUntil(23 * second)
		if w.judge.crossover == 0 || w.judge.crossover.ByHorizon(owed.ID) {
			t.Fatalf("the crossover is %v", w.judge.crossover)
		}
		unsent := w.fresh(100 * ms)
		for _, m := range w.machines {
			m.process.watch([]protocol.ID{owed.ID})
		}
		w.proveNever(unsent.ID, unsent.ID.Expiry())
		w.expectPlaced(t, owed, false)
		w.network.loses = nil
		w.admit(dead, everyone...)
		w.runUntil(w.Storm)
		w.expectPlaced(t, owed, true)
		w.expectPlaced(t, dead, false)
	})
	mustSee(t, outcome, "joins", 1)
	mustSee(t, outcome, "format 1 ordered from below the crossover", 1)
}

// Only one lane has the two calls, and the first expires before a peer gets its body.
func TestACallThatExpiresBeforeItsRelayKeepsItsTurnAmongOtherAccounts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := story(3 * second)
		s.Seed += seed
		direct(t, s, func(w *world) {
			w.clients.stopped = true
			w.runUntil(2*second + 100*ms)
			first := w.fresh(50 * ms)
			w.clients.key = protocol.KeyFromSeed([32]byte{0xaa})
			next := w.fresh(4 * second)
			w.withholdBodies()
			w.admit(first, 0)
			w.admit(next, 0)
			w.runUntil(w.now + 100*ms)
			w.network.loses = nil
			w.runUntil(3 * second)
			if w.expectPlaced(t, first, true); w.judge.positions[next.ID] <= w.judge.positions[first.ID] {
				t.Errorf("seed %d: a later call passed %s", s.Seed, w.judge.describe(first.ID, w.judge.reports))
			}
		})
	}
}

// Only one lane has an order and its cancel when all stop, and both expire before they are back. The client replays them.
// No body comes from a peer for a while, so a stranger's call ahead of them holds up their relay. The outage uses up no grace.
// That wait ends within the grace, so they die only if the replay is late too.
func TestACallThatExpiresInABlackoutIsNotPassedThoughItsRelayIsSlow(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ replayed, withheld time.Duration }{{0, 400 * ms}, {0, 2500 * ms}, {2500 * ms, 2500 * ms}} {
		inGrace := c.replayed < 2*second
		direct(t, story(10*second), func(w *world) {
			w.clients.stopped, w.shedsNothing, w.startsSafely = true, true, true
			w.runUntil(3 * second)
			w.withholdBodies()
			stranger, order, cancel := w.fresh(second), w.fresh(second), w.fresh(second)
			for _, item := range []pool.Item{stranger, order, cancel} {
				w.machines[0].process.write([]pool.Item{item}, 0, false)
			}
			w.runUntil(w.now + 200*ms)
			for _, m := range w.machines {
				m.end(Kill, 4*second)
			}
			unready := func(m *machine) bool { return m.process == nil || m.process.desk.Unready() != "" }
			w.runWhile(10*second, func() bool { return slices.ContainsFunc(w.machines, unready) })
			w.runUntil(w.now + c.replayed)
			for _, m := range w.machines {
				m.process.write([]pool.Item{order}, 0, false)
				m.process.write([]pool.Item{cancel}, 0, false)
			}
			w.runUntil(w.now + c.withheld - c.replayed)
			w.network.loses = nil
			if !inGrace {
				w.proveNever(order.ID, w.trueTime())
			}
			w.runUntil(w.now + 3*second)
			w.expectPlaced(t, order, inGrace)
			if w.expectPlaced(t, cancel, inGrace); w.judge.positions[cancel.ID] < w.judge.positions[order.ID] {
				t.Errorf("the order has position %d, and its cancel %d", w.judge.positions[order.ID], w.judge.positions[cancel.ID])
			}
			w.Storm = w.now
		})
	}
}
