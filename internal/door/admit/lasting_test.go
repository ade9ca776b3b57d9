package admit

import (
	"testing"
	"time"
)

// lengthen runs while the wait without a queue grows, as when near operators die.
func (n *network) lengthen(by time.Duration, load float64) {
	for end := n.delay + by; n.delay < end; n.delay += Interval / 2 {
		n.run(Interval, load)
	}
}

// A limit that took the longer wait for a queue would keep the load as low as the trouble had left it.
func TestNoLimitOutlastsTroubleThatLeavesALongerWait(t *testing.T) {
	type trouble struct {
		usual, load, left float64 // the load before it and from then on, and the capacity in it
		length, longer    time.Duration
	}
	const ms = time.Millisecond
	each(t, []trouble{
		{0.35, 0.35, 0.1, 6 * second, 400 * ms},
		{0.35, 0.35, 0.2, 5 * second, 300 * ms},
		{0.35, 0.35, 0.12, 3 * second, 500 * ms},
		{0.3, 0.8, 0.3, 3 * second, 300 * ms},
	}, func(n *network, c trouble) {
		n.heeding()
		n.run(4*second, c.usual)
		n.run(3*second, c.load)
		n.capacity *= c.left
		n.lengthen(c.longer, c.load)
		n.run(c.length, c.load)
		n.capacity = capacity
		n.catchUp(c.load)
		n.run(3*second, c.load)
		after := n.run(4*second, c.load)
		n.require(after.lost() <= after.wanted/1000, "the load is back 3 s after the doors open", after)
	})
}

// No operator can tell its first second from a surge.
func TestAStepThatLengthensTheWaitIsSoonAdmittedWhole(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.run(5*second, 0.3)
	n.lengthen(500*time.Millisecond, 0.8)
	n.run(5*second, 0.8)
	after := n.run(4*second, 0.8)
	n.require(after.lost() <= after.wanted/1000, "the step is admitted", after)
}

func TestAWaitThatGrowsByASecondAtALoadThatHasBeenCarriedCostsNothing(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.run(5*second, 0.3)
	n.run(3*second, 0.8)
	lost := 0
	for range 40 {
		n.delay += Interval / 2
		lost += n.run(Interval, 0.8).lost()
	}
	after := n.run(4*second, 0.8)
	n.require(lost+after.lost() == 0, "nothing is lost", after)
}

// Frames have waited for it, and the mean of those waits takes longer to fall than the pause lasted.
func TestAPauseOfTheDoorsBeginsNoLimit(t *testing.T) {
	n := newNetwork(t)
	n.run(3*second, 0.5)
	n.doorWait = 800 * time.Millisecond
	n.run(2*Interval, 0.5)
	n.doorWait = 0
	if n.run(second, 0.5); n.operators[2].budget < unlimited {
		t.Errorf("the budget is %.0f", n.operators[2].budget)
	}
}

// The wait is only a little over a narrow window's, so the cut is gentle, and the best rate fades as fast as it deepens.
func TestNoLimitOutlastsAStallThatLeavesALongerWait(t *testing.T) {
	const load, ms = 0.5, time.Millisecond
	each(t, []time.Duration{400 * ms, 650 * ms, 850 * ms}, func(n *network, longer time.Duration) {
		o := n.afterAStall(longer, load)
		n.require(o.lost() == 0, "nothing is lost from 3 s after it", o)
	})
}

// afterAStall returns what becomes of a load from 3 s after a stall, which has left the wait with no queue so much longer.
func (n *network) afterAStall(longer time.Duration, load float64) outcome {
	n.heeding()
	n.run(8*second, load)
	n.lengthen(longer, load)
	n.pause(2*second, load)
	n.run(3*second, load)
	return n.run(12*second, load)
}

// Disks were slow for two seconds while almost nothing was sent, and the next burst of long calls was refused.
func TestASlowSpellWithAlmostNothingToDoLeavesThePaceAsItWas(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.run(5*second, 0.5)
	n.run(second, 0.005)
	n.capacity /= 1000
	n.run(3*second, 0.005)
	n.capacity *= 1000
	n.catchUp(0.005)
	n.run(second, 0.005)
	o := n.run(second, 0.3)
	n.require(o.lost() == 0, "a load that was carried is carried again", o)
}
