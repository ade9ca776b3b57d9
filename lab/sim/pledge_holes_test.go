package sim

import (
	"encoding/binary"
	"math"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/net/peer"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// claimHole has the peers answer as release 0.7.0 does once it has jumped over some positions. It reports whether it answered a message.
func (w *world) claimHole(hole archive.Range, from, to int, message []byte) bool {
	if !asksForEntries(message) {
		return false
	}
	if first := binary.BigEndian.Uint64(message[spanAt:]); first < hole.From || first >= hole.To {
		return false
	}
	refusal := refusalOf(message, hole, protocol.CodeNotHeld)
	w.after(50*ms, func() { w.deliver(to, from, refusal) })
	return true
}

// It has the last copy of some calls with receipts, and once jumped over them. A proof of any later point is all that it needs.
func TestAVoterKeepsBlocksThatAllItsPeersHaveJumpedOver(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ quiet, behind bool }{
		"calls follow":         {},
		"no call follows":      {quiet: true},
		"two peers are behind": {behind: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			direct(t, busyStory(25*second), func(w *world) {
				voter, hole := w.machines[w.genesis.Leaders[4]], archive.Range{}
				w.startsSafely = true
				w.runUntil(5 * second)
				w.clients.stopped = c.quiet
				w.network.loses = func(from, to int, message []byte) bool {
					if m, _ := consensus.Decode(message[1:]); carries[*consensus.Commit](message) && from == voter.index {
						hole.To = m.(*consensus.Commit).Result.Size
					}
					return to == voter.index && certifiesUpTo(math.MaxUint64, message)
				}
				w.runUntil(6 * second)
				hole.From = voter.process.archive.Size()
				voter.end(Kill, 15*second)
				if hole.From >= hole.To {
					t.Fatal("the voter should lack the last certificates")
				}
				w.network.loses = func(from, to int, message []byte) bool {
					behind := c.behind && (to == w.genesis.Leaders[0] || to == w.genesis.Leaders[1])
					if behind && asksForProof(message) && binary.BigEndian.Uint64(message[spanAt:]) < hole.To {
						w.after(50*ms, func() {
							w.deliver(to, from, refusalOf(message, archive.Range{From: hole.From, To: math.MaxUint64}, protocol.CodeNotHeld))
						})
						return true
					}
					return from == voter.index && w.claimHole(hole, from, to, message)
				}
				w.runUntil(w.Storm - 100*ms)
				if w.expectHeld(t, hole, voter); w.status(voter.index).Counts.Joins == 0 {
					t.Error("it has not joined")
				}
				w.network.loses = nil
			})
		})
	}
}

func TestTheJudgeSeesAnOperatorDenyWhatItCommittedTo(t *testing.T) {
	t.Parallel()
	mustBreak(t, RuleDenied, busyStory(6*second), func(w *world) {
		w.runUntil(5 * second)
		w.machines[1].process.Send(0, peer.Bulk, refusalOf(make([]byte, spanAt), archive.Range{To: 10}, protocol.CodeNotHeld))
	})
}
