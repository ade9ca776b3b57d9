package replica

import (
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/net/budget"
	"tidewater/internal/net/peer"
)

// detourRate bounds the bytes of the copies that an operator sends the leader.
var detourRate = budget.Rate{PerSecond: 1 << 19, Burst: 1 << 18}

// A leader whose link to a lane is cut must fetch that lane, and then trails by two and a half round trips. If that would
// cost it its seat, the lane takes a detour to it too, by way of the next operator. That cannot wait for the cut: news of it comes too late.
type detour struct {
	leader int
	needed bool
	sent   budget.Meter
}

func (xc *exchange) noteLeader(status consensus.Status) {
	d := &xc.detour
	d.leader, d.needed = status.Leader, status.Leader != xc.Self && xc.RoundTrip(status.Leader)*5/2 > status.Allowance
}

// passOn takes a segment from its author. Under a heavy load it passes nothing on, since copies would add to it.
func (xc *exchange) passOn(s *lane.Segment) {
	d, n := &xc.detour, xc.Genesis.N()
	next := (s.Lane + 1) % n
	if next == d.leader {
		next = (next + 1) % n
	}
	if !d.needed || next != xc.Self || s.Lane == d.leader || xc.state.leftBehind() {
		return
	}
	if s.Txs <= maxSpelledTxs && d.sent.Take(detourRate, xc.now.Since, 512+s.Txs*pool.StubSize) {
		xc.Env.Send(d.leader, peer.Lane, s.Pack([]byte{TagSegment}, func(int) pool.Form { return s.Spelling() }))
	}
}
