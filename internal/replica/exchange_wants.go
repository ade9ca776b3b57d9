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

// A peer drops what is asked past its serveRate, and a backlog would then stall. So requests in bulk
// turn to other peers at half of that, reckoning usualBytes for a transaction.
var askRate = budget.Rate{PerSecond: serveRate.PerSecond / 2, Burst: serveRate.Burst / 2}

const usualBytes = 256

// maxOwed bounds the transactions that a peer may supply without being asked for more.
const maxOwed = 1 << 20

// maxAnswersInHand bounds the bytes of a peer's answers that are checked away from its link.
const maxAnswersInHand = mostRoom

// wants is all that the node is asking its peers for, but for segments and blocks.
type wants struct {
	*fetch.Fetcher[lack]
	bulk         *fetch.Bulk   // belongs to the Serve stage, and lasts while any segment waits
	outputs      fetch.Bulk    // of bodies that blocks output
	outputsUntil time.Duration // when it has nothing left to remember
	doorsDue     time.Duration // when the doors should have read their backlog
	suppliers    [protocol.MaxOperators]supplier
}

// supplier is what one peer has been asked for.
type supplier struct {
	waste, asked budget.Meter
	stated       budget.Ration
	looking      int           // runs, that the Serve stage may be about to ask it for
	bulkUntil    time.Duration // its answers need no wants until then
	// owed counts the transactions that it was asked for and has not sent. Its
	// link drops any more unread, so answers cannot cost more than was asked for.
	owed     atomic.Int64
	checking atomic.Int64 // bytes of its answers that the Find stage has
}

// need returns what to ask it for with a segment's runs, at most.
func (s *supplier) need(now time.Duration, most need) need {
	if s.waste.Left(now) {
		return most
	}
	return needRefs
}

func (xc *exchange) wantBodies(name pool.Name, txs, word int, holders set.Set) bool {
	return xc.wants.Want(xc.now.Since, lack{name, true}, txs, word, holders)
}

func (xc *exchange) wantOutput(names []pool.Name) (again time.Duration) {
	now := xc.now.Since
	if !xc.wants.mayState(xc.Self, now, len(names)) {
		return xc.askAnybody(names)
	}
	for _, name := range names {
		calls := name.Key.Count()
		if run := xc.pool.Find(name); run != nil {
			calls = run.Calls()
		}
		if !xc.wantBodies(name, calls, xc.Self, set.Set{}) {
			return now + grace // the table is full
		}
	}
	return now + waitAgain
}

func (xc *exchange) noteWaste(from, bodies int) {
	xc.wants.suppliers[from].waste.Fine(wasteRate, xc.now.Since, bodies)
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
	if xc.now.Since > xc.wants.outputsUntil {
		xc.wants.outputs = fetch.Bulk{}
	}
	for to, lacks := range xc.wants.Tick(xc.now.Since, xc.unread(), xc.lacks) {
		var runs, bodies []pool.Name
		for _, l := range lacks {
			if l.bodies {
				bodies = append(bodies, l.Name)
			} else {
				runs = append(runs, l.Name)
			}
		}
		txs := xc.sendWants(to, runs, xc.wants.suppliers[to].need(xc.now.Since, preferBodies))
		xc.noteAsked(to, len(lacks), txs+xc.sendWants(to, bodies, needBodies))
	}
}

// sendWants returns how many transactions it has asked for. It is safe from any goroutine.
func (xc *exchange) sendWants(to int, names []pool.Name, need need) (all int) {
	for part := range slices.Chunk(names, maxMentions) {
		message, txs := []byte{tagWant, byte(need)}, 0
		for _, name := range part {
			message, txs = name.Append(message), txs+name.Key.Count()
		}
		owed := &xc.wants.suppliers[to].owed
		owed.Add(min(int64(txs), maxOwed-owed.Load()))
		xc.Env.Send(to, peer.Lane, message)
		all += txs
	}
	return all
}

func (xc *exchange) noteAsked(to, runs, txs int) {
	if runs > 0 {
		xc.counts.Wanted += uint64(runs)
		xc.wants.suppliers[to].asked.Fine(askRate, xc.now.Since, lookupCost*runs+usualBytes*txs)
	}
}

// checkSupply verifies a peer's answer, and returns the Event that takes it in, unless a stage is to. It is called on the link.
//
// A flood is asked of the nearest peer. Its link alone could check only a part of the load, and would hold up its lane meanwhile.
func (xc *exchange) checkSupply(from int, drafts []*pool.Run, bytes int) Event {
	check := func() Event {
		forged := xc.checker.TakeBundles(xc.pool, slices.Values(drafts))
		if bytes > shortSupply {
			xc.forecast.logSupplied(drafts)
		}
		return func() { xc.blameForger(from, forged); xc.supplied(from, drafts) }
	}
	checking := &xc.wants.suppliers[from].checking
	if bytes <= shortSupply || !drafts[0].IsBundle() || checking.Load()+int64(bytes) > maxAnswersInHand {
		return check()
	}
	checking.Add(int64(bytes))
	xc.Env.Go(Find, func() Event {
		event := check()
		return func() { checking.Add(-int64(bytes)); event() }
	})
	return nil
}

// supplied takes in a peer's answer.
func (xc *exchange) supplied(from int, drafts []*pool.Run) {
	s := &xc.wants.suppliers[from]
	offered, bytes, long, known := 0, 0, 0, xc.pool.Bodies()
	for i, draft := range drafts {
		if i%expectSpan == 0 {
			xc.pool.Expect(drafts[i:min(i+expectSpan, len(drafts))]...)
		}
		name, bodies := draft.Name(), draft.Whole()
		// A bare run ends no want, since most segments cannot use it.
		if xc.now.Since < s.bulkUntil ||
			xc.wants.Answered(xc.now.Since, lack{Name: pool.Name{Key: name.Key}}, from, !draft.Bare) ||
			xc.wants.Answered(xc.now.Since, lack{Name: name}, from, !draft.Bare) ||
			xc.wants.Answered(xc.now.Since, lack{name, true}, from, bodies) || bodies && xc.lacks(lack{name, true}) {
			xc.listing.noteSupplied(xc.adopt(draft))
		}
		if bodies {
			offered, bytes = offered+len(draft.Txs), bytes+draft.MentionBytes(pool.Bodies)
		}
		if draft.IsBundle() {
			long += max(draft.BodyBytes()-usualBytes, 0)
		}
	}
	if long > 0 { // a bundle was asked for as one transaction
		s.asked.Fine(askRate, xc.now.Since, long)
	}
	learnt := int(xc.pool.Bodies() - known)
	s.waste.Fine(wasteRate, xc.now.Since, max(offered-2*learnt, 0))
	xc.listing.creditBodies(from, learnt, bytes)
}
