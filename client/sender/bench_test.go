package sender

import (
	"testing"
	"time"

	"tidewater/protocol"
)

// BenchmarkBundle is all that a Sender does for a bundle of two calls among 21 nodes, but for signing it.
// Each of its clients has 500 ms of bundles open.
func BenchmarkBundle(b *testing.B) {
	const nodes, gap, open = 21, 2 * time.Millisecond, 250
	s, chain, size := newStage(b, nodes, Config{}), new(Chain), uint64(0)
	calls := []protocol.UnsignedCall{{Key: trader, Payload: make([]byte, 72)}, {Key: trader, Payload: make([]byte, 72)}}
	var w Load
	var signed protocol.Bundle
	b.ReportAllocs()
	for turn := 1; b.Loop(); turn++ {
		s.now, calls[0].Nonce = s.now.Add(gap), uint64(turn)
		if err := s.Admit(chain, calls, s.now); err != nil {
			b.Fatal(err)
		}
		f, _ := s.PrepareBundle(Bundle{Chain: chain, Calls: calls, Done: func([]Outcome) {}})
		if s.Link(f, s.now); signed == nil {
			signed = f.Sign()
		}
		f.bundle.encode(signed, false)
		s.Signed(f, s.now)
		for node := range nodes {
			if s.Take(node, &w, s.now); turn%int(protocol.Heartbeat/gap) == node {
				s.Hear(node, s.head(), s.now)
			}
			if turn%int(SweepEvery/gap) == 0 {
				s.Hear(node, &protocol.Tally{Submits: uint64(max(turn-open/4, 0))}, s.now)
				s.Spoke(node, s.now)
			}
		}
		if turn%int(SweepEvery/gap) == 0 {
			s.Sweep(s.now)
		}
		if turn > open {
			s.Hear(0, receipts(protocol.Placement{Position: size, Time: protocol.StampOf(s.now), Bundle: s.queue.oldest.items[0].id, Calls: len(calls)}), s.now)
			size += uint64(len(calls))
		}
		ended := s.Ended()
		ended.Deliver()
	}
}
