package admit

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/core/backlog"
	"tidewater/internal/knownbug"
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

// A liar can hold the horizon back for good, so it is awaited only after an outage, and not for long.
func TestTheBudgetAwaitsTheHorizonOnlyAsTheDoorsReopen(t *testing.T) {
	t.Parallel()
	const gateRoom = 5000
	c, now := New(Config{Seed: 1}), time.Duration(0)
	run := func(length, lag, horizonLag time.Duration) float64 {
		for end := now + length; now < end; now += Interval {
			c.Observe(now, Load{Lag: lag, Strain: Strain{Window: backlog.State{Final: capacity * (1 + now.Seconds()), Rate: capacity, HorizonLag: horizonLag, GateRoom: gateRoom}}})
		}
		return c.Status().Budget
	}
	const usual = second / 2
	for _, step := range []struct {
		when                    string
		length, lag, horizonLag time.Duration
		held                    bool
	}{
		{"with no outage", 3 * second, usual, second, false},
		{"in an outage", second, 2 * MaxLag, 0, true},
		{"while the horizon trails", second, usual, second, true},
		{"once it has come", Interval, usual, 0, false},
		{"long after the outage", reopenTime, usual, second, false},
	} {
		if budget := run(step.length, step.lag, step.horizonLag); (budget <= gateRoom/reopenTime.Seconds()) != step.held || step.lag == usual && budget == minRate {
			t.Errorf("%s, the budget is %.0f", step.when, budget)
		}
	}
}

// Slow links give this lag at any load, so a limit cannot shorten it. The bound goes by the lag alone.
func TestALagThatStandsJustShortOfShuttingTheDoorsLimitsNoLoadThatFits(t *testing.T) {
	t.Parallel()
	const rate = 5 * minRate
	c := New(Config{Seed: 1})
	for now := time.Duration(0); now < 15*second; now += Interval {
		c.Observe(now, Load{Lag: (fullLag + MaxLag) / 2, Strain: Strain{Window: backlog.State{Final: rate * (1 + now.Seconds()), Rate: rate}}})
	}
	var seen error
	if budget := c.Status().Budget; budget < rate {
		seen = fmt.Errorf("the budget is %.0f, though %v a second become final", budget, rate)
	}
	knownbug.Always(t, seen)
}
