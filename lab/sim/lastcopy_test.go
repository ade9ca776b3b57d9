package sim

import (
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// Only a liar and one other learn of a checkpoint before a blackout, and that one lacks the liar's last segments.
// The voters once dropped those as they joined, since the blackout had aged them, and no block could be ordered again.
func TestVotersThatReturnAfterABlackoutKeepWhatTheyVotedFor(t *testing.T) {
	t.Parallel()
	s := story(24 * second)
	s.Seed, s.Hasty = s.Seed+1, true
	direct(t, s, func(w *world) {
		liar, informed := w.genesis.Leaders[4], w.genesis.Leaders[3]
		checkpoint := protocol.StampOf(epoch.Add(10 * second))
		withheld := func(message []byte) bool {
			if message[0] != replica.TagSegment {
				return false
			}
			h := lane.ReadHeader(protocol.NewReader(message[1:]), w.genesis)
			return h.Lane == liar && h.Frontier > checkpoint+protocol.Second/2
		}
		w.runUntil(9900 * ms)
		w.network.loses = func(_, to int, message []byte) bool {
			commits := carries[*consensus.Commit](message) || carries[*consensus.Finalized](message)
			return to == informed && withheld(message) || to != informed && to != liar && commits
		}
		w.runUntil(11 * second)
		for _, m := range w.machines {
			m.end(Kill, 10*second)
		}
		w.network.loses = func(from, _ int, message []byte) bool { return from == liar && message[0] == replica.TagSegment }
		w.runUntil(w.Storm - 100*ms)
		w.machines[liar].lose()
		w.network.loses = nil
	})
}
