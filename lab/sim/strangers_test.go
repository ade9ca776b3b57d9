package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/knownbug"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// spentFreePart stands for the passes of an operator that has no room left for its peers' unpaid calls.
type spentFreePart struct{}

func (spentFreePart) Vouch(int, protocol.Unit, protocol.Ref) bool { return false }
func (spentFreePart) Vouched(protocol.Ref) bool                   { return false }
func (spentFreePart) Excuses(int, protocol.Unit) bool             { return true }
func (spentFreePart) Share(protocol.Unit)                         {}

// A call that one lane lists holds the horizon while the dead lane still could. Nothing pays for its relay, until that lane counts as absent at a checkpoint.
func TestWithPassesAProofOfNeverComesInThreeSecondsJustAfterADeath(t *testing.T) {
	t.Parallel()
	wait := func(passes replica.Passes, death time.Duration) (took time.Duration) {
		direct(t, story(12*second), func(w *world) {
			w.clients.stopped, w.shedsNothing = true, true
			w.runUntil(death)
			alive := w.genesis.Leaders[:4]
			w.machines[w.genesis.Leaders[4]].end(Kill, 6*second)
			unpaid, unsent := w.fresh(100*ms), w.fresh(200*ms).ID
			for _, operator := range alive {
				p := w.machines[operator].process
				p.replica.Passes = passes
				defer func() { p.replica.Passes = nil }()
				p.watch([]protocol.ID{unsent})
			}
			w.admit(unpaid, alive[1])
			w.runWhile(2*neverWithin, func() bool { return w.judge.deniers[unsent] == nil || w.judge.deniers[unsent].Len() <= w.genesis.F() })
			took = (w.trueTime() - unsent.Expiry()).Duration()
		})
		return took
	}
	var seen error
	for death := 4 * second; death < 6*second && seen == nil; death += 400 * ms { // all round a checkpoint
		if took := wait(nil, death); took > second {
			t.Fatalf("without passes, the proof took %v", took)
		}
		if took := wait(spentFreePart{}, death); took > neverWithin {
			seen = fmt.Errorf("it took %v", took)
		}
	}
	knownbug.Always(t, seen)
}

// Two of five are more than f, and their doors fall behind the flood. The taker is final long before it is released.
func TestLargeBundlesAtTwoOperatorsOfFiveHoldNoTaker(t *testing.T) {
	t.Parallel()
	const from, length, calls, payload = 3 * second, 6 * second, 60, 4000
	held := func(flooded int, gap time.Duration) (took time.Duration) {
		s := story(time.Hour)
		s.Slowness, s.Bundles = 32, true
		w := newWorld(s, nil)
		outcome := w.guard(func() {
			w.shedsNothing, w.startsSafely = true, true
			w.begin()
			w.clients.stopped = true
			w.runUntil(from)
			for at := time.Duration(0); at < length && flooded > 0; at += gap {
				w.after(at, func() {
					bundle := w.signBundle(protocol.ID{}, 4*second, calls, payload, w.clients.key)
					w.submit([]pool.Item{bundle}, w.genesis.Leaders[w.Operators-flooded:], 0, false)
				})
			}
			w.runUntil(from + 2*second)
			taker := w.fresh(4 * second)
			w.submit([]pool.Item{taker}, everyone, 0, false)
			w.runWhile(5*second, func() bool { _, final := w.judge.positions[taker.ID]; return !final })
			for final := w.now; !w.judge.released(taker.ID) && took < length; took = w.now - final {
				w.runUntil(w.now + 50*ms)
			}
		})
		if outcome.Violation != nil {
			t.Fatal(outcome.Violation)
		}
		return took
	}
	if took := held(0, 0); took > second {
		t.Fatalf("with no flood, it was held for %v", took)
	}
	var seen error
	for gap := 15 * ms; gap > 5*ms && seen == nil; gap -= 3 * ms {
		if took := held(2, gap); took > 3*second {
			seen = fmt.Errorf("it was held for %v or more once it was final", took)
		}
	}
	knownbug.Always(t, seen)
}
