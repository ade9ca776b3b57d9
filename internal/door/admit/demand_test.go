package admit

import (
	"testing"
	"time"
)

func (n *network) heeding() { n.makers.heeds, n.retail.heeds = true, true }

func TestChainsCutBackToTheCapacityAndNoneIsRefused(t *testing.T) {
	type surge struct {
		load    float64
		farther time.Duration
	}
	each(t, []surge{{1.3, 0}, {2, 0}, {2, 400 * time.Millisecond}, {4, 0}}, func(n *network, c surge) {
		n.heeding()
		load := c.load
		n.farther = c.farther
		n.run(8*second, 0.8)
		onset := n.run(6*second, load)
		n.require(onset.used > 0.9 && (load > 2 || c.farther > 0 || onset.holes == 0), "the doors wait for the clients", onset)
		asBefore(n.T, noRefusal, load > 2 || c.farther > 0 || onset.refused == 0, onset)
		held := n.run(10*second, load)
		n.require(held.used > 0.95 && held.holes == 0 && held.worstLag <= heldLag, "the queue is short", held)
		asBefore(n.T, shortQueue, held.worstLag < second, held)
		asBefore(n.T, noLaterRefusal, held.refused == 0, held)
		n.run(2*second, 0.5)
		after := n.run(second, 0.5)
		n.require(after.lost() == 0, "all is normal after 2 s", after)
	})
}

func TestChainsThatIgnoreACutbackAreRefusedAndTakeNoUsualRate(t *testing.T) {
	each(t, []float64{0.7, 2}, func(n *network, rate float64) {
		n.heeding()
		n.run(15*second, 0.4)
		newcomer, flood := n.oneAccount(200), n.freshKeys(rate*capacity)
		newcomer.heeds = true
		onset := n.run(8*second, 0.4)
		n.require(onset.worstLag < MaxLag, "the door never shuts", onset)
		o := n.run(10*second, 0.4)
		n.Logf("makers %.3f, newcomer %.2f, flood %.2f", n.makers.share(), newcomer.share(), flood.share())
		n.require(o.used > 0.95 && n.makers.share() > 0.99 && newcomer.share() > 0.4*flood.share(), "those who heed it keep their share", o)
		flood.rate = 0.1 * capacity
		n.run(5*second/2, 0.4)
		after := n.run(second, 0.4)
		n.require(after.lost() == 0, "they do not keep the cutback up", after)
	})
}

// The pace that is known is then only the rate before the step.
func TestTrapAStepBelowThePeakShedsNothingThoughWorkQueuesAtFirst(t *testing.T) {
	each(t, []time.Duration{0, 300 * time.Millisecond, 600 * time.Millisecond}, func(n *network, after time.Duration) {
		n.heeding()
		n.run(8*second, 0.27)
		n.run(after, 0.72)
		n.capacity /= 3
		slow := n.run(450*time.Millisecond, 0.72)
		n.capacity *= 3
		o := n.run(5*second, 0.72)
		n.require(slow.lost()+o.lost() == 0, "nothing is lost", o)
	})
}

// Planted cycles and the deaths of near operators each add about 300 ms.
func TestTrapALongerWayCutsNothingBack(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.run(8*second, 0.7)
	for range 2 {
		n.delay += 300 * time.Millisecond
		o := n.run(5*second, 0.7)
		n.require(o.lost() == 0, "nothing is lost", o)
	}
}

// Operators that are not the slowest needed see no queue, and a feed whose lumps look like pauses.
func TestACutbackOutlastsTheLumpsOfAQueueThatFewOperatorsSee(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.run(8*second, 0.8)
	n.lumpy = true
	n.run(15*second, 2)
	held := n.run(15*second, 2)
	n.require(held.used > 0.9 && held.holes < held.wanted/50, "clients do the shedding", held)
	asBefore(t, noRefusal, held.refused < held.wanted/50, held)
}

func TestAFeedThatCatchesUpInOneLeapDoesNotEndACutback(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.run(8*second, 0.8)
	n.run(4*second, 1.8)
	n.capacity *= 3
	n.run(second, 1.8)
	n.capacity /= 3
	after := n.run(10*second, 1.8)
	n.require(after.used > 0.95 && after.holes == 0 && after.worstLag < MaxLag, "no second onset follows", after)
	asBefore(t, noRefusal, after.refused == 0, after)
	asBefore(t, shortQueue, after.worstLag < 2*second, after)
}

func TestTrapAFloodInPulsesGainsNothingFromTheWaitForACutback(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.run(10*second, 0.4)
	flood, wanted, admitted := n.freshKeys(0), 0, 0
	for range 3 {
		for i, length := range []time.Duration{3 * second / 2, 9 * second / 2} {
			flood.rate = 3 * capacity * float64(1-i)
			n.run(length, 0.4)
			wanted, admitted = wanted+n.makers.wanted, admitted+n.makers.admitted
		}
	}
	if admitted < wanted*97/100 {
		n.Errorf("steady makers got %d of %d in", admitted, wanted)
	}
}

func TestTrapAStepUnderPlantedCyclesCutsNothingBack(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.delay = second
	n.run(12*second, 0.27)
	n.delay = 1150 * time.Millisecond
	first := n.run(second, 0.72)
	o := n.run(5*second, 0.72)
	n.require(first.lost()+o.lost() == 0, "nothing is lost", o)
}

func TestTrapAnOutageLeavesNoCutback(t *testing.T) {
	each(t, []time.Duration{3 * second, 13 * second}, func(n *network, length time.Duration) {
		n.heeding()
		n.run(8*second, 0.5)
		n.pause(length, 0.5)
		n.catchUp(0.5)
		n.run(second, 0.5)
		after := n.run(5*second, 0.5)
		n.require(after.lost() == 0, "chains that are on time lose nothing", after)
	})
}

func TestPulsesOfBundlesThatIgnoreTheirAllowancesCostSteadyMakersLittle(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.run(15*second, 0.4)
	flood, wanted, admitted := n.freshKeys(0), 0, 0
	for part := range 16 {
		if flood.rate = 0; part%4 == 0 {
			flood.rate = 4 * capacity
		}
		n.run(3*second/2, 0.4)
		wanted, admitted = wanted+n.makers.wanted, admitted+n.makers.admitted
	}
	if lost := wanted - admitted; lost > wanted/50 {
		t.Errorf("the makers lose %d calls of %d", lost, wanted)
	}
}
