package replica

import (
	"encoding/binary"
	"slices"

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
	// Up to this many transactions go with their references, which saves the asker
	// a second round trip.
	maxSpelledTxs = 1024
	// A supply is sent once it is this long, and no run longer goes with its bodies.
	supplyBytes = 4 << 20
	// lookupCost is charged for each run that is asked for, held or not. They are looked up lookupSpan at a time.
	lookupCost = 128
	lookupSpan = 64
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
			form, cost = pool.Refs, s.Txs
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

func (r *Replica) serveRuns(to int, wanted []pool.Name, bodies bool) {
	var answer supply
	served := &r.served[to]
	for part := range slices.Chunk(wanted, lookupSpan) {
		if !served.Take(serveRate, r.now.Since, lookupCost*len(part)) {
			break
		}
		r.pool.WarmBodies(part)
		for _, name := range part {
			run := r.pool.Find(name)
			if run == nil {
				continue
			}
			r.asked(run, to)
			form, size := pool.Refs, len(run.Txs)*len(protocol.Ref{})
			if whole := run.BodyBytes(); bodies && whole <= supplyBytes && run.Whole() {
				form, size = pool.Bodies, whole
			}
			if answer.add(run, form, size); answer.size > supplyBytes {
				if r.supply(to, answer); !served.Left(r.now.Since) {
					return
				}
				answer = supply{}
			}
		}
	}
	if answer.size > 0 {
		r.supply(to, answer)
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

func (r *Replica) supply(to int, s supply) {
	r.served[to].Fine(serveRate, r.now.Since, s.size)
	r.Env.Go(Serve, func() Event {
		message := append(make([]byte, 0, 1+s.size), TagSupply)
		for i, run := range s.runs {
			message = run.Append(message, s.forms[i])
		}
		r.Env.Send(to, peer.Lane, message)
		return nil
	})
}
