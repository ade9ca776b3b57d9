package replica

import (
	"slices"

	"tidewater/internal/core/backlog"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// ownLane takes this operator's reports, and says whether it may have more.
type ownLane struct {
	*common
	execution executionForListing
	conduct   *conduct
	gate      *gate

	writer   *lane.Writer
	window   backlog.Window
	forwards forwards
	rejoined bool // the peers have confirmed that it is safe to sign
	stale    bool // they proved the disk stale, and it has no vote yet
	lonely   int  // its pending IDs that f or fewer lanes list, as of the last block
	room     int  // how many more transactions it may list: see noteRoom
	granted  int  // the room that the last final block left it
	// passed is how far the lane has gone without waiting for the doors, or zero.
	passed protocol.Stamp
}

// reporting says whether the lane may grow.
func (ol *ownLane) reporting() bool { return ol.mayList() && ol.room > ol.reserve() }

func (ol *ownLane) mayList() bool {
	return ol.maySign() && ol.state != Joining && !ol.lanes.Full()
}

// maySign says whether the lane may have another segment. A stale node waits until
// it may vote again: if it was started on the wrong disk by mistake, the right one
// then still holds all that it has signed.
func (ol *ownLane) maySign() bool {
	return ol.seat.key != nil && ol.rejoined && !ol.stale && ol.now.InStep
}

// hasPassed reports whether the lane went on without what a door read at a stamp, which is then late.
func (ol *ownLane) hasPassed(stamp protocol.Stamp) bool { return ol.passed != 0 && stamp < ol.passed }

// crowded reports whether the lane is so full of lonely IDs that it should
// keep its room for what the other operators have too.
func (ol *ownLane) crowded() bool { return ol.lonely > ol.mostLonely() }

func (ol *ownLane) mostLonely() int { return ledger.MaxLonely(ol.Genesis) / 2 }

// backlog returns what admission goes by.
func (ol *ownLane) backlog() backlog.State {
	s := ol.window.State()
	s.Forwards = ol.forwards.Forwards
	return s
}

// noteDeath marks as done the units of a run that the final horizon has passed.
func (ol *ownLane) noteDeath(run *pool.Run) {
	horizon, crossover := ol.execution.horizon(), ol.execution.crossover()
	for _, tx := range run.Txs {
		if tx.Expiry() < horizon && crossover.ByHorizon(protocol.ID(tx.Ref)) {
			tx.Done = true
		}
	}
}

// list adds a run's unlisted transactions to the own lane, except those that
// skip picks, and returns their number. It stops bundles that are out of turn.
func (ol *ownLane) list(run *pool.Run, stamp protocol.Stamp, form pool.Form, skip func(int) bool) int {
	if ol.noteDeath(run); ol.gate.outOfTurn(run) {
		return 0
	}
	return ol.listInTurn(run, stamp, form, skip)
}

// listInTurn is list for a run that is in turn.
//
// Every operator knows the run by one name, so it is listed whole even with a
// few repeats, which do not count. Otherwise each transaction is listed alone.
func (ol *ownLane) listInTurn(run *pool.Run, stamp protocol.Stamp, form pool.Form, skip func(int) bool) int {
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
	if !skipped && ol.listsWhole(run, len(fresh), stamp) {
		ol.enter(run, stamp, form)
	} else {
		ol.enterPart(run, fresh, stamp, form)
	}
	run.SetListed(!skipped)
	ol.counts.Listed += uint64(len(fresh))
	return len(fresh)
}

// listsWhole reports whether a run of which only so many transactions need listing goes in one entry all the same.
func (ol *ownLane) listsWhole(run *pool.Run, fresh int, stamp protocol.Stamp) bool {
	return fresh < len(run.Txs) && 2*fresh > len(run.Txs) && ol.harmless(run, stamp)
}

// enterPart enters some of a run's transactions.
func (ol *ownLane) enterPart(run *pool.Run, txs []*pool.Tx, stamp protocol.Stamp, form pool.Form) {
	if len(txs) == len(run.Txs) {
		ol.enter(run, stamp, form)
		return
	}
	for _, tx := range txs {
		ol.enter(ol.pool.Single(tx), stamp, form)
	}
}

// harmless reports whether this operator can answer for all of a run, even what it need not list.
func (ol *ownLane) harmless(run *pool.Run, stamp protocol.Stamp) bool {
	return !slices.ContainsFunc(run.Txs, func(tx *pool.Tx) bool {
		return tx.Body == nil || tx.Check.Verdict() != pool.Valid || ol.prospectOf(tx, run, stamp) != alive
	})
}

func (ol *ownLane) enter(run *pool.Run, stamp protocol.Stamp, form pool.Form) {
	if form == pool.Short && ol.pool.Clashes(run.Key()) {
		form = pool.Named
	}
	run.SetListed(true)
	ol.conduct.chargeOwnEntry(run)
	ol.write(run, stamp, form, costOf(run))
	// So other lanes' entries for it are routine, and a bundle's successors find it listed.
	if ol.pool.Keep(ol.pool.Revive(run)); run.IsBundle() {
		ol.gate.held.open(run.Txs[0].ID)
	}
}

// write gives the writer an entry, and takes the room for it.
func (ol *ownLane) write(run *pool.Run, stamp protocol.Stamp, form pool.Form, cost float64) {
	run.Form, ol.lastWork = form, ol.now.Since
	ol.room -= len(run.Txs)
	ol.window.List(cost, len(run.Txs))
	ol.Author.List(ol.writer, run, stamp)
}
