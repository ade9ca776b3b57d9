package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// slowIntake has some operators take in a lane ever later, by any route, as when they lack the bodies that it lists.
func (w *world) slowIntake(slowLane int, operators []int, most time.Duration) {
	began := w.now
	w.network.loses = func(_, to int, message []byte) bool {
		if message[0] != replica.TagSegment || !slices.Contains(operators, to) || w.now >= w.Storm {
			return false
		}
		segment := lane.ReadPacked(protocol.NewReader(message[1:]), w.genesis)
		return segment.Lane == slowLane && (w.trueTime()-segment.Frontier).Duration() < min((w.now-began)/2, most)
	}
}

// withASlowLane runs a script once so many voters of nine take in one lane a second late.
func withASlowLane(t *testing.T, voters int, script func(*world)) {
	t.Helper()
	s := story(9 * second)
	s.Operators = 9
	direct(t, s, func(w *world) {
		w.runUntil(2 * second)
		w.slowIntake(w.genesis.Leaders[2], w.genesis.Leaders[9-voters:], second)
		w.runUntil(4 * second)
		script(w)
	})
}

// The watermark can do without one lane, but every cut owes it and every vote needs it.
func TestVotersThatLagOnOneLaneDeposeNoLeader(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{3, 4} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			t.Parallel()
			withASlowLane(t, voters, func(w *world) {
				w.runUntil(w.Storm - ms)
				if changes := w.status(0).Consensus.ViewChanges; changes > 0 {
					t.Errorf("the view changed %d times", changes)
				}
			})
		})
	}
}

// staller is an author whose blocks take nothing new.
type staller struct{ replica.Faithful }

func (staller) Propose(lanes *lane.Lanes, parent []consensus.Tip) ([]consensus.Tip, bool) {
	return lanes.ProposeUpTo(parent, func(int) protocol.Stamp { return 0 })
}

func TestTrapVotersThatLagOnOneLaneExcuseNoLeaderThatStalls(t *testing.T) {
	t.Parallel()
	withASlowLane(t, 4, func(w *world) {
		leader := w.status(0).Consensus.Leader
		r := w.machines[leader].process.replica
		r.Author = staller{}
		w.runUntil(w.now + 1200*ms)
		if r.Author = (replica.Faithful{}); w.status(0).Consensus.Leader == leader {
			t.Error("it still leads")
		}
	})
}
