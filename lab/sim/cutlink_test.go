package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestCutLinksBetweenTheLeaderAndUpToFOthersDeposeNobody(t *testing.T) {
	t.Parallel()
	for _, n := range []int{5, 9} {
		for _, delay := range []time.Duration{20 * ms, 60 * ms} {
			t.Run(fmt.Sprint(n, " operators ", delay, " apart"), func(t *testing.T) {
				s := story(8 * second)
				s.Operators, s.Tick = n, 20*ms
				direct(t, s, func(w *world) {
					for operator := range n {
						for _, p := range w.pairsOf(operator) {
							p.delay = delay
						}
					}
					w.runUntil(3 * second)
					leader, most := w.genesis.Leaders[0], time.Duration(0)
					for _, other := range w.genesis.Leaders[n-w.genesis.F():] {
						w.block(leader, other, 5*second)
						w.block(other, leader, 5*second)
					}
					for ; w.now < 8*second; w.runUntil(w.now + 20*ms) {
						status := w.status(w.genesis.Leaders[1]).Consensus
						if most = max(most, status.Lag); status.ViewChanges > 0 {
							t.Fatalf("the view changed at %v", w.now)
						}
					}
					t.Logf("the leader's lag was at most %v", most)
				})
			})
		}
	}
}
