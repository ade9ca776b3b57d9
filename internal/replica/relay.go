package replica

import (
	"slices"
	"time"

	"tidewater/internal/lane"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

const (
	// A run that cannot be relayed yet is tried again every relayRetry, with
	// other peers each time, until relayTries have failed or another lane lists it.
	relayRetry = 150 * time.Millisecond
	relayTries = 12
	// maxRelays bounds the runs that wait on account of one lane.
	maxRelays = 1 << 16
	// maxSwept bounds the bodies asked for at one checkpoint.
	maxSwept = 8192
	// maxSweptLonely bounds how many of the references that f or fewer lanes list it looks at.
	maxSweptLonely = 1 << 16
)

// relayAllowance bounds the transactions that one lane's word alone can bring
// into this one, past every limit at the door. Any f lanes share 100,000 a second.
func (r *Replica) relayAllowance() allowance {
	perSecond := 100_000 / max(r.Genesis.F(), 3)
	return allowance{perSecond: perSecond, burst: 2 * perSecond}
}

// relay gets into the own lane whatever another lane lists: one honest receiver
// is then enough for a transaction to be ordered.
type relay struct {
	first, again []relayed // each in order of due time
	queued       []int     // by lane
	allowed      []bucket  // by lane
	sweeps       int
	// resumeUntil is the certified height up to which the node is resuming.
	resumeUntil uint64
}

type relayed struct {
	run         *pool.Run
	lane, tries int
	stamp       protocol.Stamp // in that lane
	due         time.Duration
	asked       pool.Set
	requests    int      // for its bodies so far
	suspects    pool.Set // who will be blamed next, if the bodies have not come
}

// forget empties the queues.
func (q *relay) forget() {
	for _, waiting := range slices.Concat(q.first, q.again) {
		waiting.run.Queued = false
	}
	q.first, q.again = nil, nil
	clear(q.queued)
}

func (r *Replica) noteListed(s *lane.Segment) {
	for _, e := range s.Entries {
		if !e.Run.Listed {
			r.noteEntry(s.Lane, e)
		}
	}
}

// noteEntry takes another lane's listing of a run that the own lane lacks.
func (r *Replica) noteEntry(lister int, e lane.Entry) {
	run := e.Run
	if run.Listers.Add(lister); run.Listers.Len() == 1 && r.pool.Complete(run) {
		r.inspect(run, lister)
	}
	if !r.tryRelay(run, e.Stamp) && !run.Queued && r.relay.queued[lister] < maxRelays && !r.joining.active() {
		run.Queued = true
		r.relay.queued[lister]++
		r.relay.first = append(r.relay.first, relayed{run: run, lane: lister, stamp: e.Stamp, due: r.now.Since + grace})
	}
}

// tryRelay lists a run if it can, and reports whether nothing is left to do.
func (r *Replica) tryRelay(run *pool.Run, stamp protocol.Stamp) bool {
	if run.Listed {
		return true
	}
	// An old run waits until the node is current, since it is most likely ordered, unless
	// the node has missed nothing. Then what an honest lane lists cannot wait for a block.
	timely := r.current() || r.now.Clock-stamp <= maxLag || r.resuming()
	needed := r.following() || r.resuming() && run.Listers.Len() > r.Genesis.F()
	if !timely || !needed || !r.reporting() {
		return false
	}
	open := 0
	for _, tx := range run.Txs {
		if tx.Listed || tx.Done {
			continue
		}
		if open++; tx.Body == nil {
			return false
		}
	}
	if open == 0 {
		run.Listed = true
		return true
	}
	form := pool.Short
	if run.Listers.Len() <= r.Genesis.F() {
		if r.crowded() || !r.charge(run.Listers, open) {
			return false
		}
		form = r.refsIfAffordable(run)
	}
	// An entry counts only once its expiry is within reach of its stamp.
	latest := r.now.Clock + r.Genesis.Params.MaxExpiry
	r.counts.Relayed += uint64(r.list(run, r.now.Clock, form, func(i int) bool { return run.Txs[i].Ref.Expiry() > latest }))
	return run.Listed
}

func (r *Replica) charge(listers pool.Set, txs int) bool {
	for l := range r.relay.allowed {
		if listers.Has(l) && !r.lanes.Muted(l) && r.relay.allowed[l].take(r.relayAllowance(), r.now.Since, txs) {
			return true
		}
	}
	return false
}

// supplied takes in a peer's answer to a want.
func (r *Replica) supplied(from int, runs []pool.Mention) {
	for _, m := range runs {
		known := r.pool.Peek(m)
		_, asked := r.asks.of(m.Key, r.now.Since)
		switch {
		case known == nil && !asked && len(r.inbox.waiting[from]) == 0: // a peer may not fill the pool at will
		case known == nil && m.HasBodies():
			doubt(r.pool.Shelve(m)) // the segments that wait for it may list only a part
		case known == nil:
			r.pool.Resolve(m)
		case !known.Shelved():
			r.refill(known, from, m)
		}
	}
}

func (r *Replica) refill(run *pool.Run, from int, m pool.Mention) {
	fresh := !run.Whole()
	if r.fromPeer(m); run.Listers.Len() > 0 {
		if fresh && run.Listers.Len() <= r.Genesis.F() && run.Whole() {
			// A peer that was asked only because it is near does not answer for what others list.
			r.inspect(run, r.nthLister(run.Listers, from, 0))
		}
		r.tryRelay(run, r.now.Clock)
	}
}

func (r *Replica) chaseRelays() {
	if !r.current() && !r.resuming() || !r.reporting() {
		return
	}
	wants := map[int][]pool.Mention{}
	for _, queue := range []*[]relayed{&r.relay.first, &r.relay.again} {
		for len(*queue) > 0 && (*queue)[0].due <= r.now.Since {
			next := (*queue)[0]
			(*queue)[0], *queue = relayed{}, (*queue)[1:]
			whole := next.run.Listed || r.pool.Complete(next.run)
			if r.tryRelay(next.run, next.stamp) || next.tries == relayTries {
				next.run.Queued = false
				r.relay.queued[next.lane]--
				continue
			}
			if !whole {
				r.askHolders(&next, wants)
			}
			next.tries, next.due = next.tries+1, r.now.Since+relayRetry
			r.relay.again = append(r.relay.again, next)
		}
	}
	for holder := range r.Genesis.N() {
		r.want(holder, wants[holder], true)
	}
}

// askHolders adds requests for a run's bodies to wants.
func (r *Replica) askHolders(next *relayed, wants map[int][]pool.Mention) {
	run := next.run
	if next.tries == 0 {
		if record, _ := r.asks.of(run.Key(), r.now.Since); record.bodies {
			next.requests++
		}
	}
	// The ration can put a request off, so there are two rounds, and each lister has four tries' time to answer.
	switch next.tries % (withheldAfter + 1) {
	case withheldAfter - 3:
		next.suspects = next.asked.Without(next.suspects)
	case withheldAfter:
		// After an outage the lister may not be up yet.
		if run.Listers.Len() <= r.Genesis.F() && !r.resuming() {
			r.blame(next.suspects, run)
		}
	}
	for _, holder := range r.holders(next, r.mayAsk(next)) {
		if next.requests++; next.requests > 1 {
			r.asks.repeats.take(repeatAllowance, r.now.Since, len(run.Txs))
		}
		wants[holder] = append(wants[holder], run.Name())
	}
}

// holders picks up to most peers to ask for a run's bodies. Liars could each list it and keep
// silent, and tilt grows with the wait. So after the first lister come all the
// others at once, up to the f+1 that must include an honest one.
func (r *Replica) holders(next *relayed, most int) (holders []int) {
	listers := next.run.Listers
	for nth := 0; nth < listers.Len() && next.asked.Len() <= r.Genesis.F() && (nth == 0 || next.tries > 0); nth++ {
		if holder := r.nthLister(listers, next.lane, nth); !next.asked.Has(holder) && len(holders) < most {
			next.asked.Add(holder)
			holders = append(holders, holder)
		}
	}
	if holders == nil && most > 0 {
		holders = append(holders, r.nthLister(listers, next.lane, next.tries))
	}
	return holders
}

// nthLister counts round the listers from first.
func (r *Replica) nthLister(listers pool.Set, first, nth int) int {
	nth %= listers.Len()
	for l := first; ; l = (l + 1) % r.Genesis.N() {
		if listers.Has(l) {
			if nth--; nth < 0 {
				return l
			}
		}
	}
}

// sweep lists the pending transactions that the own lane still lacks at a
// checkpoint. It catches what a restart, a limit or a silent peer let slip.
func (r *Replica) sweep(unreported, lonely []*pool.Tx) {
	if !r.current() || !r.mayList() {
		return
	}
	var missing []pool.Mention
	r.relay.sweeps++
	owed, forged := len(unreported), false
	for i, tx := range slices.Concat(r.inTurn(unreported, owed), r.inTurn(lonely, maxSweptLonely)) {
		tx = r.pool.Best(tx)
		switch {
		case r.own.room <= 0 || tx.Listed || tx.Done || tx.Ref.Expiry() > r.now.Clock+r.Genesis.Params.MaxExpiry:
		case i >= owed && tx.Body != nil && (forged || r.forgeries([]*pool.Tx{tx}) > 0):
			forged = true // the rest are likely to be no better
		case tx.Body != nil:
			r.counts.Relayed += uint64(r.list(tx.Single(), r.now.Clock, pool.Refs, func(int) bool { return false }))
		case len(missing) < maxSwept:
			missing = append(missing, tx.Single().Name())
		}
	}
	// A pending transaction's lister is not known here, so ask several.
	for i := range r.Genesis.F() + 1 {
		r.want(r.nthPeer(r.relay.sweeps*(r.Genesis.F()+1)+i), missing, true)
	}
}

// inTurn returns up to count of txs, from a place that moves on with every sweep.
func (r *Replica) inTurn(txs []*pool.Tx, count int) []*pool.Tx {
	part := make([]*pool.Tx, min(count, len(txs)))
	for i := range part {
		part[i] = txs[(i+r.relay.sweeps*maxSwept)%len(txs)]
	}
	return part
}

// nthPeer counts round the other operators.
func (r *Replica) nthPeer(nth int) int {
	return (r.Self + 1 + nth%(r.Genesis.N()-1)) % r.Genesis.N()
}
