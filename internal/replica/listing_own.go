package replica

import (
	"slices"
	"sync/atomic"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// ownLane is the state of this operator's reports.
type ownLane struct {
	writer      *lane.Writer
	mustRestart bool           // before the next segment
	strandedAt  uint64         // the last height of a stranded chain, until the next begins
	rejoined    bool           // the peers have confirmed that it is safe to sign
	stale       bool           // they proved the disk stale, and it has no vote yet
	lonely      int            // its pending IDs that f or fewer lanes list, as of the last block
	room        int            // how many more transactions it may list: see noteRoom
	granted     int            // the room that the last final block left it
	sealed      protocol.Stamp // the sealTime of the last segment
	lost        protocol.Stamp // its lane.Marks.Lost
	reopening   reopening
	synced      atomic.Uint64 // the height of the last that is durable, and so has been sent
	// rekey holds until the lane has moved to the seat's key. If unbroken, this process was writing it at the seam.
	rekey, unbroken bool
}

// reporting says whether the lane may grow.
func (ls *listing) reporting() bool { return ls.mayList() && ls.own.room > ls.reserve() }

func (ls *listing) mayList() bool {
	return ls.maySign() && ls.state != Joining && !ls.lanes.Full()
}

// maySign says whether the lane may have another segment. A stale node waits until
// it may vote again: if it was started on the wrong disk by mistake, the right one
// then still holds all that it has signed.
func (ls *listing) maySign() bool {
	return ls.seat.key != nil && ls.own.rejoined && !ls.own.stale && ls.now.InStep
}

// crowded reports whether the lane is so full of lonely IDs that it should
// keep its room for what the other operators have too.
func (ls *listing) crowded() bool { return ls.own.lonely > ledger.MaxLonely(ls.Genesis)/2 }

// noteDeath marks as done the units of a run that the final horizon has passed.
func (ls *listing) noteDeath(run *pool.Run) {
	horizon, crossover := ls.execution.horizon(), ls.execution.crossover()
	for _, tx := range run.Txs {
		if tx.Expiry() < horizon && crossover.ByHorizon(protocol.ID(tx.Ref)) {
			tx.Done = true
		}
	}
}

// list adds a run's unlisted transactions to the own lane, except those that
// skip picks, and returns their number. It stops bundles that are out of turn.
func (ls *listing) list(run *pool.Run, stamp protocol.Stamp, form pool.Form, skip func(int) bool) int {
	if ls.noteDeath(run); ls.outOfTurn(run) {
		return 0
	}
	return ls.listInTurn(run, stamp, form, skip)
}

// listInTurn is list for a run that is in turn.
//
// Every operator knows the run by one name, so it is listed whole even with a
// few repeats, which do not count. Otherwise each transaction is listed alone.
func (ls *listing) listInTurn(run *pool.Run, stamp protocol.Stamp, form pool.Form, skip func(int) bool) int {
	var room [32]*pool.Tx
	fresh, skipped := room[:0], false
	for i, tx := range run.Txs {
		switch {
		case tx.Listed || tx.Done:
		case skip(i):
			skipped = true
		default:
			tx.Listed = true // at once, since the run may have it again
			fresh = append(fresh, tx)
		}
	}
	if !skipped && len(fresh) < len(run.Txs) && 2*len(fresh) > len(run.Txs) && ls.harmless(run, stamp) {
		ls.enter(run, stamp, form)
	} else {
		ls.enterPart(run, fresh, stamp, form)
	}
	run.SetListed(!skipped)
	ls.counts.Listed += uint64(len(fresh))
	return len(fresh)
}

// enterPart enters some of a run's transactions.
func (ls *listing) enterPart(run *pool.Run, txs []*pool.Tx, stamp protocol.Stamp, form pool.Form) {
	if len(txs) == len(run.Txs) {
		ls.enter(run, stamp, form)
		return
	}
	for _, tx := range txs {
		ls.enter(ls.pool.Single(tx), stamp, form)
	}
}

// harmless reports whether this operator can answer for all of a run, even what it need not list.
func (ls *listing) harmless(run *pool.Run, stamp protocol.Stamp) bool {
	return !slices.ContainsFunc(run.Txs, func(tx *pool.Tx) bool {
		return tx.Body == nil || tx.Check.Verdict() != pool.Valid || ls.prospectOf(tx, run, stamp) != alive
	})
}

func (ls *listing) enter(run *pool.Run, stamp protocol.Stamp, form pool.Form) {
	if form == pool.Short && ls.pool.Clashes(run.Key()) {
		form = pool.Named
	}
	run.Form, ls.lastWork = form, ls.now.Since
	run.SetListed(true)
	ls.own.room -= len(run.Txs)
	ls.window.List(costOf(run), len(run.Txs))
	ls.chargeOwnEntry(run)
	ls.Author.List(ls.own.writer, run, stamp)
	// So other lanes' entries for it are routine, and a bundle's successors find it listed.
	if ls.pool.Keep(ls.pool.Revive(run)); run.IsBundle() {
		ls.gate.held.open(run.Txs[0].ID)
	}
}
