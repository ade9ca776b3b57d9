package replica

import (
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// strandedAfter is how far the final watermark may pass an own segment that no
// cut has taken before the lane restarts without it.
const strandedAfter = 3 * protocol.Second

// stranded reports whether the final blocks have long passed the lane by. The ledger
// tells what need not be listed again, so it catches up first. But peers take no more
// of such a lane, so a short one does not wait while the watermark stands still.
func (r *Replica) stranded() bool {
	watermark := r.chain.result.Time
	if _, txs := r.lanes.Open(); txs <= lane.MaxSegmentTxs && !r.following() {
		watermark = r.lanes.Watermark()
	}
	return r.lanes.Stranded(watermark - strandedAfter)
}

// dead returns a test for IDs that no block after the last final checkpoint
// can order. Expiry alone does not tell, since what is pending never expires.
func (r *Replica) dead() func(protocol.ID) bool {
	last := r.chain.retained[len(r.chain.retained)-1]
	pending, bare := map[protocol.ID]bool{}, map[protocol.Stamp]bool{}
	for _, tx := range last.pending {
		switch expiry := tx.Ref.Expiry(); {
		case expiry >= last.checkpoint.Time:
		case tx.Bare():
			bare[expiry] = true
		default:
			pending[tx.ID] = true
		}
	}
	return func(id protocol.ID) bool {
		return id.Expiry() < last.checkpoint.Time && !pending[id] && !bare[id.Expiry()]
	}
}

// restartLane begins a new chain. What the old one listed and the ledger still
// lacks is listed again first, in the same order and with the same stamps, so the
// lane's testimony on every pending pair stands. That leaves out what omit picks.
func (r *Replica) restartLane(omit func(protocol.ID) bool) {
	open, _ := r.lanes.Open()
	for _, s := range open { // those of chains that were replaced before are not listed again
		for _, e := range s.Entries {
			markListed(e.Run, false)
		}
	}
	var ids []protocol.ID
	var positions []uint64
	var runs []*pool.Run
	var placed []*pool.Tx
	r.own.writer.Relist(open, r.lanes.Watermark(), r.lanes.Taken().Frontier, func(e lane.Entry) {
		ids = ids[:0]
		for _, tx := range e.Run.Txs {
			tx.Listed, ids = false, append(ids, tx.ID)
		}
		positions = r.Positions(positions[:0], ids)
		skip := func(i int) bool { return e.Run.Txs[i].Body == nil || omit(e.Run.Txs[i].ID) }
		// A position that is not final may be lost, and the testimony needed after all.
		r.list(e.Run, e.Stamp, pool.Named, func(i int) bool { return positions[i] < r.chain.result.Size || skip(i) })
		before := len(placed)
		for i, tx := range e.Run.Txs {
			if !tx.Listed && !tx.Done && !skip(i) {
				placed = append(placed, tx)
			}
		}
		if len(placed) > before {
			runs = append(runs, e.Run)
		}
	})
	r.relistOtherSignatures(runs, placed)
	r.lanes.Abandon()
	r.own.mustRestart, r.own.strandedAt = false, 0
	r.counts.LaneRestarts++
	r.Logger.Info("restarting the lane", "relisted", r.own.writer.Unsealed())
}

func markListed(run *pool.Run, listed bool) {
	run.Listed = listed
	for _, tx := range run.Txs {
		tx.Listed = listed
	}
}

// relistOtherSignatures takes transactions whose IDs have final positions, and lists
// those that are known by references which were not output: see ledger.Naming. A block may yet take the old chain and
// make them pending, and this may be the only copy of their bodies. After a join the
// others are a whole backlog, and only the order's stage can tell which is which.
func (r *Replica) relistOtherSignatures(runs []*pool.Run, placed []*pool.Tx) {
	if len(placed) == 0 {
		return
	}
	for _, run := range runs {
		r.pool.Hold(run)
	}
	orderer := r.chain.orderer
	r.Env.Go(Order, func() Event {
		unordered := orderer.Unordered(placed)
		return func() {
			for _, run := range runs {
				if len(unordered) > 0 {
					r.list(run, r.now.Clock, pool.Named, func(i int) bool { return !unordered[run.Txs[i].Ref] })
				}
				r.pool.Release(run)
			}
		}
	})
}
