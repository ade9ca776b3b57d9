package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/net/budget"
	"tidewater/internal/net/fetch"
	"tidewater/internal/net/peer"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// lack names what the node wants: a run that a segment names, or the bodies of one that it has.
type lack struct {
	pool.Name
	bodies bool
}

// A segment needs only stubs. Bodies are asked for with them, to save the relay a round
// trip, unless most of the peer's have lately been of no use: the frames were only late, or a client
// sends each operator the same transactions in other frames.
var wasteRate = budget.Rate{PerSecond: 1 << 11, Burst: 1 << 13}

// A peer drops what is asked past its serveRate, and a backlog would then stall. So long segments
// turn to other peers at half of that, reckoning usualBytes for a transaction.
var askRate = budget.Rate{PerSecond: serveRate.PerSecond / 2, Burst: serveRate.Burst / 2}

const usualBytes = 256

// maxOwed bounds the transactions that a peer may supply without being asked for more.
const maxOwed = 1 << 20

// wants is all that the node is asking its peers for, but for segments and blocks.
type wants struct {
	*fetch.Fetcher[lack]
	waste, asked [protocol.MaxOperators]budget.Meter
	// owed counts the transactions that each peer was asked for and has not sent. Its
	// link drops any more unread, so answers cannot cost more than was asked for.
	owed [protocol.MaxOperators]atomic.Int64
}

func (xc *exchange) wantBodies(name pool.Name, txs, word int, holders set.Set) bool {
	return xc.wants.Want(xc.now.Since, lack{name, true}, txs, word, holders)
}

func (xc *exchange) askedForBodies(name pool.Name, before time.Duration) set.Set {
	return xc.wants.AskedBefore(lack{name, true}, before)
}

func (xc *exchange) lacks(l lack) bool {
	run := xc.pool.Find(l.Name)
	if l.bodies {
		return run != nil && !run.Whole()
	}
	return run == nil || run.Bare
}

// ask sends the requests that are due.
func (xc *exchange) ask() {
	for to, lacks := range xc.wants.Tick(xc.now.Since, xc.unread(), xc.lacks) {
		need := preferBodies
		if !xc.wants.waste[to].Left(xc.now.Since) {
			need = needRefs
		}
		xc.sendWants(to, slices.DeleteFunc(slices.Clone(lacks), func(l lack) bool { return l.bodies }), need)
		xc.sendWants(to, slices.DeleteFunc(lacks, func(l lack) bool { return !l.bodies }), needBodies)
	}
}

func (xc *exchange) sendWants(to int, lacks []lack, need need) {
	xc.counts.Wanted += uint64(len(lacks))
	for part := range slices.Chunk(lacks, maxMentions) {
		message, txs := []byte{tagWant, byte(need)}, int64(0)
		for _, l := range part {
			message, txs = l.Append(message), txs+int64(l.Key.Count())
		}
		xc.wants.asked[to].Fine(askRate, xc.now.Since, lookupCost*len(part)+usualBytes*int(txs))
		owed := &xc.wants.owed[to]
		owed.Add(min(txs, maxOwed-owed.Load()))
		xc.Env.Send(to, peer.Lane, message)
	}
}

// supplied takes in a peer's answer.
func (xc *exchange) supplied(from int, drafts []*pool.Run) {
	offered, bytes, long, known := 0, 0, 0, xc.pool.Bodies()
	for i, draft := range drafts {
		if i%expectSpan == 0 {
			xc.pool.Expect(drafts[i:min(i+expectSpan, len(drafts))]...)
		}
		name, bodies := draft.Name(), draft.Whole()
		// A bare run ends no want, since most segments cannot use it.
		if xc.wants.Answered(xc.now.Since, lack{Name: pool.Name{Key: name.Key}}, from, !draft.Bare) ||
			xc.wants.Answered(xc.now.Since, lack{Name: name}, from, !draft.Bare) ||
			xc.wants.Answered(xc.now.Since, lack{name, true}, from, bodies) || bodies && xc.lacks(lack{name, true}) {
			xc.listing.noteSupplied(xc.pool.Adopt(draft))
		}
		if bodies {
			offered, bytes = offered+len(draft.Txs), bytes+draft.MentionBytes(pool.Bodies)
		}
		if draft.IsBundle() {
			long += max(draft.BodyBytes()-usualBytes, 0)
		}
	}
	if long > 0 { // a bundle was asked for as one transaction
		xc.wants.asked[from].Fine(askRate, xc.now.Since, long)
	}
	learnt := int(xc.pool.Bodies() - known)
	xc.wants.waste[from].Fine(wasteRate, xc.now.Since, max(offered-2*learnt, 0))
	xc.listing.creditBodies(from, learnt, bytes)
}
