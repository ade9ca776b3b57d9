package sim

import (
	"fmt"
	"testing"
	"time"
)

// TestStudyALateMachine prints what a needed machine that is short of time does in a step.
func TestStudyALateMachine(t *testing.T) {
	if !*study {
		t.Skip("run it with -study")
	}
	for _, share := range []float64{0.33, 0.5, 8, 16} {
		for seed := *storySeed; seed < *storySeed+5; seed++ {
			t.Run(fmt.Sprint(share, "/", seed), func(t *testing.T) {
				t.Parallel()
				var used time.Duration
				m := playMarket(t, seed, 0, func(m *market) {
					m.machines[4].lose()
					m.play(marketUsual, 2*second)
					slow := m.machines[3].process
					if share > 1 {
						slow.processor.dearChecks = int(share)
					} else {
						m.fits(3, share, 100*ms, 10*second)
					}
					for range 20 {
						before, was, refused := slow.replica.Counts(), slow.processor.used, m.outcome.Seen["refusals: busy"]
						m.play(marketStep, second/2)
						s := slow.replica.Status()
						if used += slow.processor.used - was; *verbose {
							fmt.Printf("leader %d trail %v paused %d ", s.Consensus.Leader, (slow.clock.Now() - slow.horizon).Duration().Round(ms), m.outcome.Seen["streams paused"])
							fmt.Printf("%v %v admit %t used %v door %v lag %v budget %.0f listed %d relayed %d wanted %d checked %d gated %d busy %d\n", m.now, s.State, s.PeersAdmit, (slow.processor.used - was).Round(ms), slow.desk.DoorWait().Round(ms), m.lag().Round(ms), m.wishes[:4],
								s.Counts.Listed-before.Listed, s.Counts.Relayed-before.Relayed, s.Counts.Wanted-before.Wanted, s.Counts.Checked-before.Checked, s.Counts.OutOfTurn-before.OutOfTurn, m.outcome.Seen["refusals: busy"]-refused)
						}
					}
				})
				all, c := m.between(4*second, 14*second), m.status(3).Counts
				fmt.Printf("%.2f %3d  leader %d ordered %5d  longest %4.1f s  used %.2f  wanted %5d  checked %5d  relayed %5d  gated %5d  busy %5d\n", share, seed, m.status(0).Consensus.Leader,
					all.rate, all.longest.Seconds(), used.Seconds()/10/min(share, 1), c.Wanted, c.Checked, c.Relayed, c.OutOfTurn, m.outcome.Seen["refusals: busy"])
			})
		}
	}
}
