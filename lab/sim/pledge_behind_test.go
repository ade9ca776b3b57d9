package sim

import (
	"encoding/binary"
	"math"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/replica"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// A request for entries has its number, and then the two ends of its span.
const requestAt, spanAt = 3, 11

func asksForProof(message []byte) bool {
	return asksForEntries(message) && binary.BigEndian.Uint64(message[spanAt+8:])-binary.BigEndian.Uint64(message[spanAt:]) == 1
}

// refusalOf answers a request for entries.
func refusalOf(request []byte, lacks archive.Range, code protocol.Code) []byte {
	refusal := append([]byte{tagCatchup, request[1], kindRefusal}, request[requestAt:spanAt]...)
	refusal = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(refusal, lacks.From), lacks.To)
	return append(refusal, byte(code))
}

// certifiesUpTo reports whether a message is a commit, or the certificate of a block up to a height.
func certifiesUpTo(height uint64, message []byte) bool {
	if carries[*consensus.Finalized](message) {
		m, _ := consensus.Decode(message[1:])
		return m.(*consensus.Finalized).Certificate.Result.Height <= height
	}
	return carries[*consensus.Commit](message)
}

// Only a liar sees the certificates of some blocks, and it serves checkpoints but no proofs. The three other voters restart in turn.
// Each once gave the blocks up, since the rest had yet to archive them or had done the same. The liar then had the only copy.
func TestVotersDoNotGiveUpBlocksOnTheWordOfPeersThatAreBehind(t *testing.T) {
	t.Parallel()
	direct(t, busyStory(52*second), func(w *world) {
		leaders := w.genesis.Leaders
		liar, absent, voters := leaders[0], leaders[1], []int{leaders[4], leaders[3], leaders[2]}
		w.startsSafely = true
		w.runUntil(6500 * ms)
		w.machines[absent].end(Kill, 4500*ms)
		returned, committed := map[int]bool{absent: true}, uint64(0)
		w.network.loses = func(from, to int, message []byte) bool {
			switch {
			case to == liar && (asksForBodies(message) || asksForProof(message)):
				refusal := refusalOf(message, archive.Range{To: math.MaxUint64}, protocol.CodePruned)
				w.after(50*ms, func() { w.deliver(to, from, refusal) })
				return true
			case to == liar || w.machines[to].process == nil || w.status(to).Counts.Joins > 0:
				return false
			case returned[to]: // it must join, since it cannot order what it has missed
				return message[0] == replica.TagSegment || certifiesUpTo(committed, message)
			}
			return certifiesUpTo(math.MaxUint64, message)
		}
		w.runUntil(7 * second)
		w.clients.stopped = true
		w.runUntil(14 * second)
		receipted := archive.Range{To: w.machines[liar].process.archive.Size()}
		if w.machines[voters[0]].process.archive.Size() == receipted.To {
			t.Fatal("the voters should lack the last certificates")
		}
		for _, voter := range voters {
			committed, returned[voter] = w.status(voter).Consensus.Certified.Height+20, true
			w.machines[voter].end(Kill, 9*second)
			w.runUntil(w.now + 12*second)
		}
		w.runUntil(w.Storm - 100*ms)
		w.machines[liar].lose()
		w.network.loses = nil
		w.runUntil(w.Storm + 5*second)
		w.expectHeld(t, receipted, w.honest()...)
	})
}
