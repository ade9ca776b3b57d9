package admit

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/knownbug"
)

// A queue shows only once the first calls of a surge are due. So a sudden surge leaves a long queue, even if it is heeded.
func TestASuddenSurgeLeavesAShortQueue(t *testing.T) {
	n := newNetwork(t)
	n.room = 1.1 * capacity
	n.heeding()
	n.run(20*second, 0.3)
	var seen error
	if onset := n.run(6*second, 3); onset.worstBacklog >= n.room {
		seen = fmt.Errorf("%d calls waited, where the room is for %d", onset.worstBacklog, n.room)
	}
	knownbug.Always(t, seen)
}

// Other operators have clients of their own, whose calls reach this one only by relay.
func TestClientsThatReachOnlySomeOperatorsShareOneBudget(t *testing.T) {
	t.Parallel()
	const budget, others = 10_000, 8000
	total := func(unasked bool) float64 {
		r := newRelayer(budget, relayerBound)
		r.others, r.unasked = others, unasked
		r.run(6*second, 2*budget)
		held, _ := r.run(3*second, 2*budget)
		return others + held[direct] + held[forwarded]
	}
	if rate := total(false); rate > 1.1*budget || rate < 0.9*budget {
		t.Fatalf("with forwarding, the network takes on %.0f a second", rate)
	}
	var seen error
	if rate := total(true); rate > 1.1*budget {
		seen = fmt.Errorf("the network takes on %.0f a second, with a budget of %d", rate, budget)
	}
	knownbug.Always(t, seen)
}

// The doors stay shut for over a second of the three, and a few calls still meet the first allowances after that.
func TestNoLimitOutlastsAStallThatLeavesAMuchLongerWait(t *testing.T) {
	var seen error
	o := newNetwork(t).afterAStall(1150*time.Millisecond, 0.5)
	if o.lost() > 0 {
		seen = fmt.Errorf("%d calls of %d are lost", o.lost(), o.wanted)
	}
	if o.lost() > o.wanted/1000 {
		t.Fatal(seen)
	}
	knownbug.Always(t, seen)
}

// For its first 1.3 s it cannot be told from a new network's slow start: see journal/a-deep-window.md.
func TestAnOverloadOfFiveTimesIsFinalInTimeThoughItIsTheFirstLoad(t *testing.T) {
	knownbug.Always(t, newNetwork(t).overloadFirst(5))
}

// The backlog is held to 3 s of the rate before the step, which a steep one passes in a moment.
func TestASteepStepLosesNothingInAShortStallWithNoOperatorToSpare(t *testing.T) {
	t.Parallel()
	const before, step = 0.08, 0.8
	lost := func(lie *Wish) int {
		n := seededNetwork(t, 4)
		n.heeding()
		n.capacity, n.busy, n.operators[0].lie = 3*capacity, fullShare/3, lie
		n.run(8*second, before)
		return n.pause(400*time.Millisecond, step).lost() + n.run(5*second, step).lost()
	}
	if calls := lost(nil); calls > 0 {
		t.Fatalf("%d calls are lost with an operator to spare", calls)
	}
	var seen error
	if calls := lost(&Wish{Budget: minRate}); calls > 0 {
		seen = fmt.Errorf("%d calls are lost", calls)
	}
	knownbug.Always(t, seen)
}
