package admit

import (
	"fmt"
	"math"
	"testing"
	"time"
)

// Each sync takes 150 ms.
func TestALongDelayThatWaversStaysExcused(t *testing.T) {
	n := newNetwork(t)
	n.run(3*second, 0.3)
	run := func(length time.Duration) (lost int) {
		for range length / (2 * Interval) {
			syncs := 950*time.Millisecond + time.Duration(150e6*math.Sin(n.now.Seconds()*1.7))
			n.delay = min(n.delay+Interval, 450*time.Millisecond+syncs)
			lost += n.run(2*Interval, 0.3).lost()
		}
		return lost
	}
	run(20 * second)
	if lost := run(20 * second); lost > 0 {
		t.Errorf("%d were lost", lost)
	}
}

// The window then knows only the rate before the step.
func TestTrapAStallAtAStepOfTheLoadShedsNothing(t *testing.T) {
	each(t, []time.Duration{0, 200 * time.Millisecond, 500 * time.Millisecond, 2 * second}, func(n *network, after time.Duration) {
		n.heeding()
		n.run(8*second, 0.3)
		n.run(after, 0.8)
		n.doorWait = 100 * time.Millisecond
		stalled := n.pause(500*time.Millisecond, 0.8)
		n.doorWait = 0
		o := n.run(5*second, 0.8)
		n.require(stalled.lost()+o.lost() == 0, "nothing is lost", o)
	})
}

func TestTheCapacityIsSoonRegainedAfterASlowSpell(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.run(5*second, 0.9)
	n.capacity /= 2
	n.run(8*second, 0.9)
	n.capacity *= 2
	n.run(3*second, 0.9)
	o := n.run(3*second, 0.9)
	n.require(o.lost() == 0, "nothing is lost 3 s later", o)
}

// Slow syncs make work wait whatever the load. On busy processors that wait wavers.
func TestAThirdOfTheCapacityIsAdmittedThoughSyncsAreSlow(t *testing.T) {
	if err := newNetwork(t).slowTheSyncs(); err != nil {
		t.Error(err)
	}
}

func TestALightLoadIsAdmittedHoweverSlowSyncsWaver(t *testing.T) {
	t.Parallel()
	for seed := uint64(21); seed < 45; seed++ {
		if err := seededNetwork(t, seed).slowTheSyncs(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func (n *network) slowTheSyncs() error {
	n.run(4*second, 1.0/3)
	wanted, lost := 0, 0
	for part := range 40 {
		syncs := time.Duration(300+n.random.IntN(450)) * time.Millisecond
		for range 10 {
			n.delay += min(max(800*time.Millisecond+syncs-n.delay, -Interval/2), Interval/2)
			if during := n.run(Interval, 1.0/3); part >= 20 {
				wanted, lost = wanted+during.wanted, lost+during.lost()
			}
		}
	}
	if lost > 0 {
		return fmt.Errorf("%d calls of %d were refused, from 10 s after the syncs slowed", lost, wanted)
	}
	return nil
}
