package replica

import (
	"encoding/binary"
	"math"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/fifo"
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
	// maxUnread bounds the segments on their way to one peer.
	maxUnread = 16 * maxServedSegments
)

// answers are the segments that a peer has been served and may not have read. It asks again for whatever is late,
// and on a slow link the repeats would make all else late for good. So each answer ends with its number,
// a request states the last that was read, and nothing goes twice at once.
type answers struct {
	number uint64
	order  fifo.Queue[protocol.Hash]
	unread map[protocol.Hash]uint64 // by the number of the answer
}

// read forgets the answers up to a number.
func (a *answers) read(number uint64) {
	for a.order.First() != nil && a.unread[*a.order.First()] <= number {
		delete(a.unread, a.order.Pop())
	}
}

func (a *answers) add(hash protocol.Hash) {
	if a.unread == nil {
		a.unread = map[protocol.Hash]uint64{}
	}
	a.unread[hash] = a.number
	a.order.Push(hash)
}

// chargeAnswer takes bytes from a peer's serveRate, and reports whether it had them.
func (xc *exchange) chargeAnswer(to, bytes int) bool {
	return xc.served[to].Take(serveRate, xc.now.Since, bytes)
}

// endAnswer tells a peer the number of the answer that has just gone. A later one makes up for any that is lost.
func (xc *exchange) endAnswer(to int) {
	if a := &xc.outlets[to].answers; len(a.unread) > 0 {
		message := binary.BigEndian.AppendUint64([]byte{tagAnswered}, a.number)
		xc.Env.Go(Serve, func() Event { xc.Env.Send(to, peer.Lane, message); return nil })
	}
}

func (xc *exchange) serveSegments(q lane.Request) {
	if q.Blocking {
		xc.lanes.Stalled(q.Lane, q.Peer)
	}
	a := &xc.outlets[q.Peer].answers
	a.number++
	defer xc.endAnswer(q.Peer)
	segments, txs := 0, 0
	for s := range xc.lanes.Answer(q) {
		// Such a chain is about to be replaced. The peer would refuse it as too old, and ask again.
		if q.Lane == xc.Self && !q.Blocking && s.Height > xc.lanes.Taken().Height && s.Frontier < xc.head.Time-strandedAfter {
			continue
		}
		if segments++; segments > maxServedSegments || txs > maxServedTxs || len(a.unread) >= maxUnread {
			return
		}
		form, cost := pool.Named, s.Entries.Len()
		if txs += s.Txs; txs <= maxSpelledTxs {
			form, cost = s.Spelling(), s.Txs*pool.StubSize/len(protocol.Ref{})
		}
		if _, coming := a.unread[s.Hash]; coming {
			continue
		}
		if !xc.chargeAnswer(q.Peer, 4096+cost*len(protocol.Ref{})) {
			return
		}
		a.add(s.Hash)
		xc.Env.Go(Serve, func() Event {
			message := s.Pack([]byte{TagSegment}, func(int) pool.Form { return form })
			if q.Lane == xc.Self {
				xc.sendSynced(q.Peer, peer.Lane, message)
			} else {
				xc.Env.Send(q.Peer, peer.Lane, message)
			}
			return nil
		})
	}
}

// resendOpen sends a peer the own segments that it has not acknowledged. It would
// not know to ask for them until both had heard from a quorum.
func (xc *exchange) resendOpen(to int) {
	open, _ := xc.lanes.Open()
	if latest := xc.lanes.Latest(to); latest != nil && len(open) > 0 {
		xc.serveSegments(lane.Request{Peer: to, Lane: xc.Self, From: max(latest.Acks[xc.Self]+1, open[0].Height), To: math.MaxUint64})
	}
}
