package replica

import (
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/net/budget"
	"tidewater/internal/net/peer"
	"tidewater/protocol"
)

// The replica only picks what to answer a peer with. The Serve stage copies the bytes.

// serveRate bounds the bytes of answers to each peer.
var serveRate = budget.Rate{PerSecond: 48 << 20, Burst: 16 << 20}

const (
	// One request gets at most this much.
	maxServedSegments = 256
	maxServedTxs      = 4 * lane.MaxSegmentTxs
	// Up to this many transactions go with their stubs, which saves the asker
	// a second round trip.
	maxSpelledTxs = 1024
)

func (r *Replica) serveSegments(q lane.Request) {
	if q.Blocking {
		r.lanes.Stalled(q.Lane, q.Peer)
	}
	segments, txs := 0, 0
	for s := range r.lanes.Answer(q) {
		if segments++; segments > maxServedSegments || txs > maxServedTxs {
			return
		}
		form, cost := pool.Short, len(s.Entries)
		if r.now.Since < r.forms.namedUntil[q.Peer] {
			form = pool.Named
		}
		if txs += s.Txs; txs <= maxSpelledTxs {
			form, cost = s.Spelling(), s.Txs*pool.StubSize/len(protocol.Ref{})
		}
		if !r.served[q.Peer].Take(serveRate, r.now.Since, 4096+cost*len(protocol.Ref{})) {
			return
		}
		r.Env.Go(Serve, func() Event {
			message := s.Pack([]byte{TagSegment}, func(int) pool.Form { return form })
			if q.Lane == r.Self {
				r.sendSynced(q.Peer, peer.Lane, message)
			} else {
				r.Env.Send(q.Peer, peer.Lane, message)
			}
			return nil
		})
	}
}
