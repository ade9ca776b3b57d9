package admit

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/core/backlog"
)

// Other programs take the processors as a surge begins, so none reads as busy and no queue shows.
func TestWhatIsAdmittedIsFinalInTimeThoughTheCapacityFalls(t *testing.T) {
	each(t, []float64{2, 3}, func(n *network, slower float64) {
		n.run(4*second, 0.9)
		n.capacity /= slower
		during := n.run(7*second, 1.5)
		n.require(during.worstWait.Seconds() < 2+slower, "waits are under 4 s at a half, and 5 s at a third", during)
	})
}

// A chain is served only if it wins through every dip of the level, so the lowest level is what counts.
func TestNoDipOfTheLevelHolesMostChainsOnFullProcessors(t *testing.T) {
	each(t, []float64{1.5, 2}, func(n *network, load float64) {
		n.run(8*second, 0.9)
		least, worst := 1.0, outcome{}
		for look := range 12 * second / Interval {
			if n.capacity = capacity; look%80 >= 74 { // the order stalls for 300 ms
				n.capacity = 1
			}
			if during := n.run(Interval, load); during.worstWait > worst.worstWait {
				worst = during
			}
			least = min(least, n.operators[2].budget/capacity)
		}
		n.Logf("the lowest level admitted %.2f of the capacity", least)
		n.require(least > 1.0/3 && worst.worstWait < 3*second, "the level keeps a third of the capacity open, and waits are under 3 s", worst)
	})
}

// Shut doors would put a hole in every chain.
func TestASurgeThatIgnoresItsAllowancesShutsNoDoor(t *testing.T) {
	n := newNetwork(t)
	n.run(8*second, 0.9)
	n.run(3700*time.Millisecond, 2)
	n.capacity = 1 // the order stalls
	worst := n.run(300*time.Millisecond, 2).worstLag
	n.capacity = capacity
	if worst = max(worst, n.run(2*second, 2).worstLag); worst > MaxLag {
		t.Errorf("the feed trailed by %v", worst)
	}
}

// A call that is signed and then refused leaves a hole in its chain, and a slow operator must still read it.
func TestClientsStopSigningAsALongStallShutsTheDoors(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
	n.run(8*second, 0.8)
	n.pause(MaxLag, 0.8)
	shut := n.pause(2*second, 0.8)
	n.require(shut.holes < shut.wanted/5, "the makers hold their calls back", shut)
}

// Slow links give this lag at any load, so a limit cannot shorten it.
func TestALagThatStandsJustShortOfShuttingTheDoorsLimitsNoLoadThatFits(t *testing.T) {
	const lag, load = 2400 * time.Millisecond, 0.4
	each(t, []time.Duration{lag, 450 * time.Millisecond}, func(n *network, before time.Duration) {
		n.heeding()
		n.delay = before
		n.run(5*second, load)
		if n.lengthen(lag-before, load); before < lag {
			n.run(8*second, load)
		}
		o := n.run(15*second, load)
		n.require(o.lost() == 0 && o.worstLag > 2200*time.Millisecond, "nothing is lost", o)
	})
}

// The final rate says nothing of the capacity before a step, but the share of the processors that it takes does.
func TestAStepThatTheProcessorsHaveRoomForLosesNothingThoughItBeginsSlowly(t *testing.T) {
	each(t, []string{"a longer way", "a fit"}, func(n *network, trouble string) {
		n.heeding()
		n.busy = fullShare
		n.run(8*second, 0.3)
		lost := 0
		if trouble == "a fit" {
			n.capacity /= 10
			lost = n.run(700*time.Millisecond, 0.8).lost()
			n.capacity *= 10
		} else {
			for range 20 {
				n.delay += Interval / 2
				lost += n.run(Interval, 0.8).lost()
			}
		}
		o := n.run(6*second, 0.8)
		n.require(lost+o.lost() == 0, "nothing is lost", o)
	})
}

// Other programs have the rest of the processors, so those seem to have room for a surge.
func TestASurgeIsFinalInTimeThoughTheProcessorsSeemToHaveRoom(t *testing.T) {
	each(t, []float64{1.5, 2, 3}, func(n *network, load float64) {
		n.heeding()
		n.busy = fullShare / 4
		n.run(8*second, 0.4)
		o := n.run(8*second, load)
		n.require(o.worstWait < 5*second && o.used > 0.9, "promise 4 holds", o)
	})
}

// The wishes stand for a dead operator, and for a slow one that the quorum then needs.
func TestLessIsAdmittedInAStallIfTheSlowestMachineMustFinishIt(t *testing.T) {
	const load = 0.6
	each(t, []struct {
		troubled int
		most     float64 // seconds of the load
	}{{1, 2.25}, {2, 1.95}}, func(n *network, c struct {
		troubled int
		most     float64
	}) {
		n.heeding()
		for _, o := range n.operators[:c.troubled] {
			o.lie = &Wish{Budget: minRate}
		}
		calm := n.run(8*second, load)
		n.require(calm.lost() == 0, "their wishes alone limit nothing", calm)
		stall := n.pause(2*second, load)
		n.require(float64(stall.worstBacklog) < c.most*load*capacity, "the backlog is short", stall)
	})
}

func TestUsualRatesThatBroughtLittleOfABacklogAreKeptThoughLittleBecomesFinal(t *testing.T) {
	const usual, flood, final, wait = 10_000, 100_000, 3000, 2 * second
	w := window{narrowed: 5, pace: pace{rate: final, flow: final}, path: path{delay: 0.45}}
	if budget := w.budget(backlog.State{Waiting: flood * wait.Seconds(), Wait: wait}, w.path.delay+target, usual, false); budget < usual {
		t.Errorf("the budget is %.0f", budget)
	}
}

func TestAnOverloadIsFinalInTimeThoughItIsTheFirstLoad(t *testing.T) {
	if err := newNetwork(t).overloadFirst(3); err != nil {
		t.Error(err)
	}
}

func (n *network) overloadFirst(load float64) error {
	n.heeding()
	n.run(5*second, 0.02)
	if o := n.run(12*second, load); o.worstWait > 5*second {
		return fmt.Errorf("a call waits %v", o.worstWait)
	}
	return nil
}

// The machines may never have carried more than the rate before the step.
func TestAStepThatMeetsAStallLeavesAShortBacklogWithNoOperatorToSpare(t *testing.T) {
	const before = 0.2
	n := newNetwork(t)
	n.heeding()
	n.operators[0].lie = &Wish{Budget: minRate}
	n.run(8*second, before)
	stall := n.pause(2*second, 4*before)
	n.require(stall.worstBacklog < 5*before*capacity, "it is under 5 s of that rate", stall)
}

func TestAWindowStaysWideWhileMoreThanFHaveJustFallenSilent(t *testing.T) {
	const rate, wait = 20_000, 2 * second
	for quorum, limits := range map[Quorum]bool{{}: false, {NoSpare: true}: true, {NoSpare: true, Split: true}: false} {
		w := window{pace: pace{rate: rate, best: rate}, path: path{wait: 0.35, least: 0.35, delay: 0.35}}
		s := backlog.State{Waiting: rate * wait.Seconds(), Rate: rate, Wait: wait, Stalled: true}
		if budget := w.step(Interval, Load{Strain: Strain{Window: s, Quorum: quorum}}, traffic{offered: rate}); budget < unlimited != limits {
			t.Errorf("with %+v the budget is %.0f", quorum, budget)
		}
	}
}

// The doors have been shut while a slow machine worked off the first wave, and it has finished nothing since.
func TestAWindowWithNoOperatorToSpareWidensOnlyOnceCallsComeBackInTime(t *testing.T) {
	const rate = 10_000
	budget := func(took time.Duration) (budget float64) {
		w := window{narrowed: 5, pace: pace{rate: rate, best: rate}, path: path{wait: 0.4, least: 0.4, delay: 0.4}}
		load := Load{Strain: Strain{Window: backlog.State{Took: took}, Quorum: Quorum{NoSpare: true}}}
		for range 2 * second / Interval {
			budget = w.step(Interval, load, traffic{offered: rate, limited: true})
		}
		return budget
	}
	if slow, quick := budget(4*second), budget(400*time.Millisecond); slow > 2*rate || quick < 2.5*rate {
		t.Errorf("the budget is %.0f after a long wait, and %.0f after a short one", slow, quick)
	}
}

// The first to come back leaves no operator to spare, and blocks come only a round later.
func TestAWindowStaysWideUntilWhatWaitedForSilentOperatorsIsFinal(t *testing.T) {
	const rate, wait = 20_000, 1800 * time.Millisecond
	w := window{pace: pace{rate: rate, best: rate}, path: path{wait: 0.35, least: 0.35, delay: 0.35}}
	s := backlog.State{Waiting: rate * wait.Seconds(), Rate: rate, Wait: wait, Stalled: true}
	limits := func(quorum Quorum) bool {
		return w.step(Interval, Load{Strain: Strain{Window: s, Quorum: quorum}}, traffic{offered: rate}) < unlimited
	}
	if limits(Quorum{NoSpare: true, Split: true}) || limits(Quorum{NoSpare: true}) {
		t.Fatal("a limit begins as the stall ends")
	}
	if s.Final = s.Waiting; !limits(Quorum{NoSpare: true}) {
		t.Error("the next stall is excused too")
	}
}
