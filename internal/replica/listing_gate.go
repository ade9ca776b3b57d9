package replica

import (
	"cmp"
	"slices"

	"tidewater/internal/core/backlog"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// The ledger counts a lane's report of a bundle only after that lane's report of its predecessor, or once the
// predecessor is decided. So list takes a bundle only in its turn, and no honest report is skipped.
//
// A bundle's Listed flag opens the gate for those after it, and so must be true only of a report that will
// count. To clear it is always safe: at worst the bundle is listed twice, or its successor waits for a block.
// journal/lane-gate.md has the reasons for this design.

// A pass lists up to maxWoken held bundles, which take about 10 ms. Votes would wait for a longer chain.
const maxWoken = 4096

// A held bundle is stale after staleAfter. Until then it wakes at once, so that a chain that peers list soon needs no more relays.
const staleAfter = 2 * relayRetry

// gate is the state of that rule.
type gate struct {
	// enabled says that a final block's rules take bundles.
	enabled bool
	held    held
	woken   int // held bundles, in this pass
	// trickle is the cost that has been woken since trickleFrom, which the watermark has yet to pass.
	trickle     float64
	trickleFrom protocol.Stamp
	// shutAt is the height of the own lane up to which forgetSuccessors has looked.
	shutAt uint64
	// words are the sources of what is held on each lane's word. The own lane's has what the order needs.
	words [protocol.MaxOperators]pool.Source
}

// outOfTurn reports whether a run is a bundle that the own lane lacks, and may not list yet.
func (ls *listing) outOfTurn(run *pool.Run) bool {
	if !run.IsBundle() || !unlisted(run.Txs[0]) {
		return false
	}
	after, linked := run.Txs[0].After()
	return !ls.gate.enabled || linked && !ls.mayFollow(after)
}

// mayFollow reports whether the own lane lists a bundle, or a final block has decided it.
func (ls *listing) mayFollow(id protocol.ID) bool {
	tx := ls.pool.Known(protocol.Ref(id))
	return tx != nil && (tx.Reached == pool.Output || tx.Listed && tx.IsBundle()) || ls.execution.decided(id)
}

// hold makes a bundle wait for its predecessor. The arrival is nil for one on a peer's word.
func (ls *listing) hold(run *pool.Run, source *pool.Source, arrival *Arrival) {
	limit, bytes := min(cmp.Or(ls.HeldBytes, maxHeldBytes), maxHeldBytes), heldBytes(run)
	if source == &ls.gate.words[ls.Self] {
		bytes = 0 // the order needs it, so it is never evicted. The room of the honest lane that lists it bounds it.
	}
	// An operator that trails relays nothing, so every chain waits for as long as it trails. To pass
	// them all through a full table would cost several times as much as to list them.
	if arrival != nil && ls.gate.held.bytes > limit/8 && ls.state.leftBehind() {
		ls.turnAway(arrival, run, protocol.CodeBusy)
		return
	}
	if run = ls.pool.Revive(run); !ls.gate.held.add(run, source, arrival, bytes) {
		return
	}
	if ls.pool.Hold(run); arrival == nil {
		run.Relay |= gated
	}
	ls.counts.OutOfTurn++
	for b := ls.gate.held.takeExcess(limit); b != nil; b = ls.gate.held.takeExcess(limit) {
		if b.arrival != nil {
			ls.turnAway(b.arrival, b.run, protocol.CodeBusy)
		}
		ls.pool.Release(b.run) // it stays gated, or each later walk would hold and evict it again
	}
}

// noteDecided takes each block as it is published.
func (ls *listing) noteDecided(o *ledger.Ordered) {
	g := &ls.gate
	for i := 0; i < len(o.Txs) && len(g.held.entries) > 0; i++ {
		if tx := o.Txs[i]; tx.IsBundle() {
			g.held.open(tx.ID)
		}
	}
	g.held.openDead(o.Horizon)
}

// reviewHeld looks at all that waits, when bundles have been listed or decided with no word of each.
func (ls *listing) reviewHeld() {
	for _, id := range ls.gate.held.awaited() {
		if ls.mayFollow(id) {
			ls.gate.held.open(id)
		}
	}
}

// listReady lists the bundles whose turn has come, and so gives those after them theirs. They have kept no place, so the
// stamp must be the present. One that has expired is listed too, or a chain that had fallen behind would go on expiring.
func (ls *listing) listReady(stamp protocol.Stamp) {
	for g := &ls.gate; g.woken < maxWoken && g.held.hasOpened(); g.woken++ {
		b := g.held.takeReady(&g.held.ready, &g.held.ready)
		if b == nil && ls.mayWakeStale() {
			b = g.held.takeStale()
		}
		if b == nil {
			return
		}
		ls.pool.Release(b.run)
		if b.arrival == nil {
			b.run.Relay &^= gated
			ls.bringIn(b.run, stamp, b.source)
		} else {
			b.arrival.Stamp = stamp
			if g.trickle == 0 {
				g.trickleFrom = stamp
			}
			g.trickle += costOf(b.run)
			ls.place(b.arrival, ls.pool.Revive(b.run), b.source)
		}
	}
}

// mayWakeStale paces the bundles that waited behind a hole, whose turns all come together. They leave most of the
// window to the doors, or every other chain would get a hole too. A trickle always goes, so that no chain is stuck.
func (ls *listing) mayWakeStale() bool {
	return ls.window.HasRoom() && (ls.gate.trickle < backlog.Least/2 || ls.window.Shallow())
}

// endPass lists what has had its turn since the pass's arrivals.
func (ls *listing) endPass() {
	ls.passWindow()
	ls.listReady(ls.now.Clock)
	ls.gate.woken, ls.gate.held.fresh = 0, ls.now.Clock-protocol.SpanOf(staleAfter)
	ls.window.Mark(ls.now.Clock)
}

// makeWay reports whether a run that another lane lists is in turn, once its unlisted predecessors have been brought in.
// If it is not, it is held on that lane's word. A predecessor with no body here is left to its own relay, or to the sweep.
//
// The word is the own lane's if an honest lane lists the run, and so vouches for the chain. Otherwise a lister must pay for each.
func (ls *listing) makeWay(run *pool.Run, stamp protocol.Stamp, word int) bool {
	var chain []*pool.Run // newest first
	for last := run; ls.outOfTurn(last); {
		// A walk ends at what an earlier one has left waiting, or a long chain would cost its square.
		last = ls.predecessor(last)
		if last == nil || !last.Whole() || last.Relay&gated != 0 || word != ls.Self && ls.prepare(last, ls.now.Clock) != prepared {
			break
		}
		chain = append(chain, last)
	}
	source := &ls.gate.words[word]
	for _, earlier := range slices.Backward(chain) {
		ls.bringIn(earlier, stamp, source)
	}
	return !ls.holdIfEarly(run, source)
}

// predecessor returns the bundle that a run comes after, or nil if the pool has none.
func (ls *listing) predecessor(run *pool.Run) *pool.Run {
	after, _ := run.Txs[0].After()
	if tx := ls.pool.Known(protocol.Ref(after)); tx != nil && tx.IsBundle() {
		return ls.pool.Single(tx)
	}
	return nil
}

func (ls *listing) holdIfEarly(run *pool.Run, word *pool.Source) bool {
	early := ls.outOfTurn(run)
	if early && ls.gate.enabled {
		ls.hold(run, word, nil)
	}
	return early
}

// bringIn lists a bundle on a lane's word, or holds it. If the own lane cannot take it now, the sweep will.
func (ls *listing) bringIn(run *pool.Run, stamp protocol.Stamp, word *pool.Source) {
	few := word != &ls.gate.words[ls.Self]
	if !ls.holdIfEarly(run, word) && ls.reporting() && ls.affordsEntry(1, few) {
		ls.listOnWord(run, stamp, few, func(int) bool { return ls.Genesis.Params.TooFar(run.Txs[0].Expiry(), stamp) })
	}
}

// trustOwnLane takes the peers' word that the log has the own lane as it is. Until then no bundle in it counts
// as listed, and nor does one in a chain that a restart has replaced.
func (ls *listing) trustOwnLane() {
	for _, e := range ls.own.writer.Chain(ls.lanes.Own()) {
		if e.Run.IsBundle() {
			markListed(e.Run, true)
		}
	}
	ls.reviewHeld()
}

// distrustOwnLane shuts the gate behind every bundle in the own lane, since another history of it may be the one that counts.
func (ls *listing) distrustOwnLane() {
	for _, s := range ls.lanes.Own() {
		for _, e := range s.Entries.All() {
			if e.Run.IsBundle() {
				markListed(e.Run, false)
			}
		}
	}
}
