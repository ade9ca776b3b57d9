package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/knownbug"
)

// cutFromLeader cuts the leader's links to f of n operators, and fails if the view then changes.
// The leader is far from each peer, and they are delay from each other.
func cutFromLeader(t *testing.T, n int, far, delay time.Duration) (deposed error) {
	t.Helper()
	s := story(8 * second)
	s.Operators, s.Tick = n, 20*ms
	direct(t, s, func(w *world) {
		for operator := range n {
			for _, p := range w.pairsOf(operator) {
				p.delay = delay
			}
		}
		leader, most := w.genesis.Leaders[0], time.Duration(0)
		for _, p := range w.pairsOf(leader) {
			p.delay = far
		}
		if w.runUntil(3 * second); w.status(leader).Consensus.ViewChanges > 0 {
			t.Error("the view changed before the cut")
		}
		for _, other := range w.genesis.Leaders[n-w.genesis.F():] {
			w.block(leader, other, 5*second)
			w.block(other, leader, 5*second)
		}
		for ; w.now < 8*second && deposed == nil; w.runUntil(w.now + 20*ms) {
			status := w.status(w.genesis.Leaders[1]).Consensus
			if most = max(most, status.Lag); status.ViewChanges > 0 {
				deposed = fmt.Errorf("the view changed at %v", w.now)
			}
		}
		t.Logf("the leader's lag was at most %v", most)
	})
	return deposed
}

func TestCutLinksBetweenTheLeaderAndUpToFOthersDeposeNobody(t *testing.T) {
	t.Parallel()
	for _, n := range []int{5, 9} {
		for _, delay := range []time.Duration{20 * ms, 60 * ms} {
			if err := cutFromLeader(t, n, delay, delay); err != nil {
				t.Errorf("%d operators %v apart: %v", n, delay, err)
			}
		}
	}
}

// It fetches the lane, and its voters allow for that round trip.
func TestACutLinkDeposesNoLeaderThatIsFarFromEveryPeer(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{100 * ms, 150 * ms} {
		if err := cutFromLeader(t, 5, delay, delay); err != nil {
			t.Errorf("%v apart: %v", delay, err)
		}
	}
}

// Voters allow only for the round trip that they would need themselves, so the lane takes a detour.
func TestACutLinkDeposesNoLeaderThatAloneIsFar(t *testing.T) {
	t.Parallel()
	if err := cutFromLeader(t, 5, 150*ms, 5*ms); err != nil {
		t.Error(err)
	}
}

func TestACutLinkDeposesNoLeaderThatAloneIsVeryFar(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, cutFromLeader(t, 5, 190*ms, 5*ms))
}
