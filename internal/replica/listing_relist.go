package replica

import (
	"slices"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// stranded reports whether the final blocks passed the own lane long ago, so
// that it must restart. The restart normally waits for the ledger to catch up
// and show what need not be listed again. But peers accept no more of a
// stranded lane, so a short lane restarts at once if the watermark has stopped.
func (sg *signer) stranded() bool {
	watermark := sg.execution.result().Time
	if _, txs := sg.lanes.Open(); txs <= lane.MaxSegmentTxs && sg.finalLag() > maxLag {
		watermark = sg.lanes.Watermark()
	}
	return sg.lanes.Stranded(watermark - strandedAfter)
}

// restartLane begins a new chain. What the old one listed and the ledger still
// lacks is listed again first, in the same order and with the same stamps, so the
// lane's testimony on every pending pair stands. That leaves out what omit picks.
func (sg *signer) restartLane(omit func(protocol.ID) bool) {
	open, _ := sg.lanes.Open()
	for _, s := range open { // those of chains that were replaced before are not listed again
		for i, e := range s.Entries.All() {
			s.Entries.WarmAhead(i)
			markListed(e.Run, false)
		}
	}
	var ids []protocol.ID
	var positions []uint64
	var runs []*pool.Run
	var placed []*pool.Tx
	final := sg.execution.result().Size
	sg.own.writer.Relist(open, sg.lanes.Watermark(), sg.lanes.Taken().Frontier, func(e lane.Entry) {
		ids = ids[:0]
		for _, tx := range e.Run.Txs {
			tx.Listed, ids = false, append(ids, tx.ID)
		}
		positions = sg.execution.positions(positions[:0], ids)
		skip := func(i int) bool { return e.Run.Txs[i].Body == nil || omit(e.Run.Txs[i].ID) }
		// A position that is not final may be lost, and the testimony needed after all.
		sg.relist(e, func(i int) bool { return positions[i] < final || skip(i) })
		before := len(placed)
		for i, tx := range e.Run.Txs {
			if unlisted(tx) && !tx.IsBundle() && !skip(i) {
				placed = append(placed, tx)
			}
		}
		if len(placed) > before {
			runs = append(runs, e.Run)
		}
	})
	sg.relistOtherSignatures(runs, placed)
	sg.lanes.Abandon()
	sg.mustRestart, sg.rival.wholeLog, sg.strandedAt = false, false, 0
	sg.counts.LaneRestarts++
	sg.Logger.Info("restarting the lane", "relisted", sg.own.writer.Unsealed())
}

// relist lists an entry of an old chain with the stamp that it had, and with nothing new ahead of it. The old
// chain found it in turn. A ledger that has just started may not know why, and so is not asked again.
func (sg *signer) relist(e lane.Entry, skip func(int) bool) {
	sg.own.noteDeath(e.Run)
	sg.own.listInTurn(e.Run, e.Stamp, pool.Named, skip)
}

func markListed(run *pool.Run, listed bool) {
	run.SetListed(listed)
	for _, tx := range run.Txs {
		tx.Listed = listed
	}
}

// relistOtherSignatures takes transactions whose IDs have final positions, and lists
// those that are known by references which were not output: see ledger.Naming. A block may yet take the old chain and
// make them pending, and this may be the only copy of their bodies. After a join the
// others are a whole backlog, and only the order's stage can tell which is which.
func (sg *signer) relistOtherSignatures(runs []*pool.Run, placed []*pool.Tx) {
	if len(placed) == 0 {
		return
	}
	for _, run := range runs {
		sg.pool.Hold(run)
	}
	sg.execution.findUnordered(placed, func(unordered map[protocol.Ref]bool) {
		for _, run := range runs {
			if len(unordered) > 0 {
				sg.own.list(run, sg.now.Clock, pool.Named, func(i int) bool { return !unordered[run.Txs[i].Ref] })
			}
			sg.pool.Release(run)
		}
	})
}

// forgetSkipped lets a resend, a relay or the sweep list again what the ledger skipped in a block's own segments.
func (sg *signer) forgetSkipped(skipped []ledger.Skip, own []*lane.Segment) {
	found, outOfTurn := false, false
	for _, skip := range skipped {
		if skip.Lane != sg.Self {
			continue
		}
		if skip.Tx.Listed, found = false, true; skip.Why == ledger.OutOfTurn {
			outOfTurn = true
			// Its predecessor's report was skipped too, perhaps in a block that a join has passed over.
			if earlier := sg.gate.predecessor(sg.pool.Single(skip.Tx)); earlier != nil {
				markListed(earlier, false)
			}
		}
	}
	if !found {
		return
	}
	for _, s := range own {
		for _, e := range s.Entries.All() {
			e.Run.SetListed(!slices.ContainsFunc(e.Run.Txs, unlisted))
		}
	}
	if outOfTurn && len(own) > 0 && own[len(own)-1].Height > sg.gate.shutAt {
		sg.forgetSuccessors()
	}
}

// forgetSuccessors shuts the gate behind each own report that is on its way to being out of turn. A busy
// chain's next bundle comes before the ledger has read the last, so it would otherwise never count again.
func (sg *signer) forgetSuccessors() {
	open, _ := sg.lanes.Open()
	chain := sg.own.writer.Chain(open)
	for i, e := range chain {
		sg.expectEntries(chain, i)
		if after, linked := e.Run.Txs[0].After(); linked && !sg.gate.mayFollow(after) {
			markListed(e.Run, false)
		}
	}
	sg.gate.shutAt = sg.own.writer.Height() + 1
}
