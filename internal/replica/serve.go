package replica

import (
	"encoding/binary"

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
	var answer supply
	for _, m := range wanted {
		run := r.pool.Peek(m)
		if run == nil {
			continue
		}
		r.asked(run, to)
		form, size := pool.Refs, len(run.Txs)*len(protocol.Ref{})
		if bodies && r.pool.Complete(run) {
			if whole := bodyBytes(run); whole <= supplyBytes {
				form, size = pool.Bodies, whole
			}
		}
		if !r.served[to].take(serveAllowance, r.now.Since, size) {
			break
		}
		if answer.add(run, form, size); answer.size > supplyBytes {
			r.Env.Send(to, peer.Lane, answer.encode())
			answer = supply{}
		}
	}
	if answer.size > 0 {
		r.Env.Send(to, peer.Lane, answer.encode())
	}
}

// supply collects an answer, so that its message is allocated once.
type supply struct {
	runs  []*pool.Run
	forms []pool.Form
	size  int
}

func (s *supply) add(run *pool.Run, form pool.Form, size int) {
	s.runs, s.forms, s.size = append(s.runs, run), append(s.forms, form), s.size+binary.MaxVarintLen16+size
}

func (s *supply) encode() []byte {
	message := append(make([]byte, 0, 1+s.size), TagSupply)
	for i, run := range s.runs {
		message = run.Append(message, s.forms[i])
	}
	return message
}
