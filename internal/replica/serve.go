package replica

import (
	"tidewater/internal/lane"
	"tidewater/internal/peer"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

// serveAllowance bounds the bytes of answers to each peer.
var serveAllowance = allowance{perSecond: 48 << 20, burst: 16 << 20}

const (
	// One request gets at most this much.
	maxServedSegments = 256
	maxServedTxs      = 4 * lane.MaxSegmentTxs
	// Up to this many transactions go with their references, which saves the asker
	// a second round trip.
	maxSpelledTxs = 1024
	// A supply is sent once it is this long, and no run longer goes with its bodies.
	supplyBytes = 4 << 20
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
		form, cost := pool.Named, len(s.Entries)
		if txs += s.Txs; txs <= maxSpelledTxs {
			form, cost = pool.Refs, s.Txs
		}
		if !r.served[q.Peer].take(serveAllowance, r.now.Since, 4096+cost*len(protocol.Ref{})) {
			return
		}
		message := s.Pack([]byte{TagSegment}, func(int) pool.Form { return form })
		if q.Lane == r.Self {
			r.sendSynced(q.Peer, peer.Lane, message)
		} else {
			r.Env.Send(q.Peer, peer.Lane, message)
		}
	}
}

func (r *Replica) serveRuns(to int, wanted []pool.Mention, bodies bool) {
	message, count := []byte{TagSupply}, 0
	for _, m := range wanted {
		run := r.pool.Find(m)
		if run == nil {
			continue
		}
		r.asked(run, to)
		form, size := pool.Refs, len(run.Txs)*len(protocol.Ref{})
		if whole := bodyBytes(run); bodies && whole <= supplyBytes && run.Whole() {
			form, size = pool.Bodies, whole
		}
		if !r.served[to].take(serveAllowance, r.now.Since, size) {
			break
		}
		if message, count = run.Append(message, form), count+1; len(message) > supplyBytes {
			r.Env.Send(to, peer.Lane, message)
			message, count = []byte{TagSupply}, 0
		}
	}
	if count > 0 {
		r.Env.Send(to, peer.Lane, message)
	}
}
