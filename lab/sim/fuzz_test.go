package sim

import (
	"math/bits"
	"slices"
	"testing"

	"tidewater/internal/core/lane"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// FuzzDecode gives an operator in a running network one message from a peer, who
// signs it if it is a segment. The network must go on, and the judge be content.
func FuzzDecode(f *testing.F) {
	const culprit, victim, at = 1, 0, 900 * ms
	s := story(at)
	s.Tick, s.Delay, s.Gap, s.Twins = 100*ms, 10*ms, 50*ms, []int{culprit}
	// A run with the same start, and then faults, shows every kind of message.
	sample := newWorld(s, nil)
	sample.begin()
	kinds := map[[2]int]bool{}
	sample.network.loses = func(_, _ int, message []byte) bool {
		// Later votes are left out: with them the fuzzer could sign for honest operators.
		tag, kind := message[0], [2]int{int(message[0]), bits.Len(uint(len(message)))}
		if tag != replica.TagClock && !kinds[kind] && sample.now > at-200*ms && (tag != replica.TagConsensus || sample.now < at) {
			f.Add(message)
			kinds[kind] = true
		}
		return false
	}
	sample.runUntil(at)
	sample.Storm = 12 * second
	sample.schedule(Fault{Kind: Partition, Who: []int{2}, At: 0, For: 9 * second})
	sample.runUntil(sample.Storm)
	f.Add([]byte{7})

	f.Fuzz(func(t *testing.T, message []byte) {
		in := protocol.NewReader(message)
		if in.Uint8() == replica.TagSegment {
			if h := lane.ReadHeader(in, sample.genesis); in.Err() == nil {
				h.Lane = culprit
				hash := h.Sum()
				h.Signature = sample.genesis.Sign(sample.keys[culprit], protocol.PurposeSegment, hash[:])
				message = slices.Concat(h.Append([]byte{replica.TagSegment}), in.Bytes(in.Len()))
			}
		}
		if _, err := sample.machines[victim].process.replica.Decode(culprit, message); err != nil {
			return
		}
		w := newWorld(s, nil)
		outcome := w.guard(func() {
			w.begin()
			w.runUntil(at)
			w.machines[culprit].liar = &liar{machine: w.machines[culprit]} // so that the judge expects no sense of its lane
			p := w.machines[victim].process
			event, _ := p.replica.Decode(culprit, message)
			p.post(event)
			w.await(RuleProgress, resumeWithin, func(*machine) string {
				if w.judge.finalTime() < protocol.StampOf(epoch.Add(at+200*ms)) {
					return "sees nothing new become final"
				}
				return ""
			})
		})
		// A peer may bring transactions that the judge has not seen made.
		if v := outcome.Violation; v != nil && v.Rule != RuleContent {
			t.Fatal(v)
		}
	})
}
