package replica

import (
	"cmp"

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

// For each of its Rations a pass lists up to maxWoken held bundles, which take about 10 ms. Votes would wait for a longer chain.
const maxWoken = 4096

// A held bundle is stale after staleAfter. Until then it wakes at once, so that a chain that peers list soon needs no more relays.
const staleAfter = 2 * relayRetry

// gate is the state of that rule.
type gate struct {
	*common
	execution executionForListing
	window    *backlog.Window
	// These take a bundle whose turn has come: a client's, or one that was held on a lane's word.
	place   func(*Arrival, *pool.Run, *pool.Source)
	bringIn func(*pool.Run, protocol.Stamp, *pool.Source)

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
func (gt *gate) outOfTurn(run *pool.Run) bool {
	if !run.IsBundle() || !unlisted(run.Txs[0]) {
		return false
	}
	after, linked := run.Txs[0].After()
	return !gt.enabled || linked && !gt.mayFollow(after)
}

// mayFollow reports whether the own lane lists a bundle, or a final block has decided it.
func (gt *gate) mayFollow(id protocol.ID) bool {
	tx := gt.pool.Known(protocol.Ref(id))
	return tx != nil && (tx.Reached == pool.Output || tx.Listed && tx.IsBundle()) || gt.execution.decided(id)
}

// limit returns the bytes that may be held.
func (gt *gate) limit() int { return min(cmp.Or(gt.HeldBytes, maxHeldBytes), maxHeldBytes) }

// hold makes a bundle wait for its predecessor. The arrival is nil for one on a peer's word.
func (gt *gate) hold(run *pool.Run, source *pool.Source, arrival *Arrival) {
	limit, bytes := gt.limit(), heldBytes(run)
	if source == &gt.words[gt.Self] {
		bytes = 0 // the order needs it, so it is never evicted. The room of the honest lane that lists it bounds it.
	}
	if run = gt.pool.Revive(run); !gt.held.add(run, source, arrival, bytes) {
		return
	}
	if gt.pool.Hold(run); arrival == nil {
		run.Relay |= gated
	}
	gt.counts.OutOfTurn++
	for b := gt.held.takeExcess(limit); b != nil; b = gt.held.takeExcess(limit) {
		if b.arrival != nil {
			b.arrival.turnAway(b.run, protocol.CodeBusy)
		}
		gt.pool.Release(b.run) // it stays gated, or each later walk would hold and evict it again
	}
}

// noteDecided takes each block as it is published.
func (gt *gate) noteDecided(o *ledger.Ordered) {
	for i := 0; i < len(o.Txs) && gt.held.count > 0; i++ {
		pool.WarmAhead(o.Txs, i)
		if tx := o.Txs[i]; tx.IsBundle() {
			gt.held.open(tx.ID)
		}
	}
	gt.held.openDead(o.Horizon)
}

// reviewHeld looks at all that waits, when bundles have been listed or decided with no word of each.
func (gt *gate) reviewHeld() {
	for _, id := range gt.held.awaited() {
		if gt.mayFollow(id) {
			gt.held.open(id)
		}
	}
}

// listReady lists the bundles whose turn has come, and so gives those after them theirs. They have kept no place, so the
// stamp must be the present. One that has expired is listed too, or a chain that had fallen behind would go on expiring.
func (gt *gate) listReady(stamp protocol.Stamp) {
	for ; gt.woken < maxWoken*max(gt.rations, 1) && gt.held.hasOpened(); gt.woken++ {
		b := gt.held.takeReady(&gt.held.ready, &gt.held.ready)
		if b == nil && gt.mayWakeStale() {
			b = gt.held.takeStale()
		}
		if b == nil {
			return
		}
		gt.pool.Release(b.run)
		if b.arrival == nil {
			b.run.Relay &^= gated
			gt.bringIn(b.run, stamp, b.source)
		} else {
			b.arrival.Stamp = stamp
			if gt.trickle == 0 {
				gt.trickleFrom = stamp
			}
			gt.trickle += costOf(b.run)
			gt.place(b.arrival, gt.pool.Revive(b.run), b.source)
		}
		gt.held.overtaken = false
	}
}

// mayWakeStale paces the bundles that waited behind a hole, whose turns all come together. They leave most of the
// window to the doors, or every other chain would get a hole too. A trickle always goes, so that no chain is stuck.
func (gt *gate) mayWakeStale() bool {
	return gt.window.HasRoom() && (gt.trickle < backlog.Least/2 || gt.window.Shallow())
}

// predecessor returns the bundle that a run comes after, or nil if the pool has none.
func (gt *gate) predecessor(run *pool.Run) *pool.Run {
	after, _ := run.Txs[0].After()
	if tx := gt.pool.Known(protocol.Ref(after)); tx != nil && tx.IsBundle() {
		return gt.pool.Single(tx)
	}
	return nil
}

// passWindow tells the window of blocks that have been stored. Until then their clients still wait.
func (gt *gate) passWindow() {
	watermark := gt.execution.storedWatermark()
	if gt.window.Pass(watermark, gt.now.trueClock()); watermark > gt.trickleFrom {
		gt.trickle = 0
	}
}
