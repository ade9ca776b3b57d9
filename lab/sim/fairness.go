package sim

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// stamps is one lane's first stamp of each ID, whatever the signature.
type stamps = map[protocol.ID]protocol.Stamp

// before reports whether a lane lists a, and lists b later or not at all.
func before(lane stamps, a, b protocol.ID) bool {
	first, listed := lane[a]
	second, both := lane[b]
	return listed && (!both || first < second)
}

// honestReports returns the reports of n-f or more operators, all those that were
// never faulty among them. Faults that came in turn can add up to more than f.
func (j *judge) honestReports() (reports []stamps) {
	for _, excused := range []func(int) bool{j.everFaulty, func(operator int) bool { return j.machines[operator].twin }} {
		reports = nil
		for operator, lane := range j.reports {
			if !excused(operator) {
				reports = append(reports, lane)
			}
		}
		if len(reports) >= j.Operators-j.genesis.F() {
			break
		}
	}
	return reports
}

// eachPair visits the units that are near each other two at a time, the lower position first.
func (j *judge) eachPair(visit func(low, high protocol.Entry)) {
	const reach = 200
	var entries []protocol.Entry
	for _, position := range slices.Sorted(maps.Keys(j.sequence)) {
		if entry := j.sequence[position]; entry.ID.InBundle() && entry.ID != protocol.ID(entry.Ref) {
			continue // a later call
		}
		for _, low := range entries[max(len(entries)-reach, 0):] {
			visit(low, j.sequence[position])
		}
		entries = append(entries, j.sequence[position])
	}
}

func (j *judge) checkBatches() {
	honest := j.honestReports()
	j.eachPair(func(low, high protocol.Entry) {
		if low.Batch == high.Batch {
			j.see("pairs in one batch")
		}
		if low.Batch > high.Batch {
			j.violate(RuleSequence, "the batch falls from position %d to %d", low.Position, high.Position)
		}
		if low.Batch < high.Batch && !slices.ContainsFunc(honest, func(lane stamps) bool { return !before(lane, high.ID, low.ID) }) {
			j.violate(RuleBatches, "position %d is %v\nposition %d is %v", low.Position, j.describe(low.ID, j.reports), high.Position, j.describe(high.ID, j.reports))
		}
		if ahead(honest, high.ID, low.ID) {
			j.violate(RuleAhead, "position %d is %v\nposition %d is %v", low.Position, j.describe(low.ID, j.reports), high.Position, j.describe(high.ID, j.reports))
		}
	})
}

// ahead reports whether every lane stamps a earlier than any stamps b.
func ahead(lanes []stamps, a, b protocol.ID) bool {
	var last protocol.Stamp
	for _, lane := range lanes {
		at, listed := lane[a]
		if last = max(last, at); !listed {
			return false
		}
	}
	return !slices.ContainsFunc(lanes, func(lane stamps) bool { at, listed := lane[b]; return listed && at <= last })
}

func (j *judge) checkPositions(final []stamps) {
	j.eachPair(func(low, high protocol.Entry) {
		if !slices.ContainsFunc(final, func(lane stamps) bool { return before(lane, low.ID, high.ID) }) {
			j.violate(RulePosition, "position %d is %v\nposition %d is %v", low.Position, j.describe(low.ID, final), high.Position, j.describe(high.ID, final))
		}
	})
}

// placed notes which final block gave each unit its position.
func (j *judge) placed(o *ledger.Ordered) {
	for _, tx := range o.Txs {
		j.placedBy[tx.ID] = o.Block
	}
}

// checkRelisting demands that no restart has made an honest lane count for an order that it did not see.
func (j *judge) checkRelisting(final []stamps) {
	var honest []int
	for lane := range j.Operators {
		if !j.everFaulty(lane) && !maps.Equal(final[lane], j.reports[lane]) {
			honest = append(honest, lane)
		}
	}
	j.eachPair(func(low, high protocol.Entry) {
		for _, lane := range honest {
			if !before(j.reports[lane], high.ID, low.ID) || !before(final[lane], low.ID, high.ID) {
				continue
			}
			// A report of what is already ordered does not count.
			if block := j.placedBy[low.ID]; block != nil && final[lane][low.ID] <= block.Cut[lane].Frontier {
				j.violate(RuleRelisted, "lane %d listed %v\nbefore %v\nbut counts for %v\nafter %v", lane,
					j.describe(high.ID, j.reports), j.describe(low.ID, j.reports), j.describe(high.ID, final), j.describe(low.ID, final))
			}
		}
	})
}

func (j *judge) describe(id protocol.ID, lanes []stamps) string {
	since := func(at protocol.Stamp) string { return fmt.Sprintf("%.4f", at.Time().Sub(epoch).Seconds()) }
	text := fmt.Sprintf("%x, expiring at %s, stamped", id[28:], since(id.UnitExpiry()))
	for _, lane := range lanes {
		if at, listed := lane[id]; listed {
			text += " " + since(at)
		} else {
			text += " never"
		}
	}
	return text
}

// readReports checks every honest operator's export, and returns the reports that
// the final blocks took if the exports together have all of those.
func (j *judge) readReports() (final []stamps, whole bool) {
	blocks := map[uint64]history.Block{}
	for _, m := range j.honest() {
		if err := j.export(m.process, blocks); err != nil && !m.damaged {
			j.violate(RuleExport, "%v: %v", m, err)
		}
	}
	frontiers := make([]protocol.Stamp, j.Operators)
	for range j.Operators {
		final = append(final, stamps{})
	}
	height := uint64(1)
	for ; blocks[height].Block != nil; height++ {
		for l, segments := range blocks[height].Segments {
			for _, s := range segments {
				for _, e := range s.Entries.All() {
					for i, tx := range e.Run.Txs {
						at := e.Stamp + protocol.Stamp(i)
						if _, listed := final[l][tx.ID]; !listed && s.ByID && at > frontiers[l] && tx.Expiry() <= at+j.genesis.Params.MaxExpiry && j.inTurn(tx, l, final[l], height) {
							final[l][tx.ID] = at
						}
					}
				}
				frontiers[l] = max(frontiers[l], s.Frontier)
			}
		}
	}
	return final, len(blocks) > 0 && height > uint64(len(blocks))
}

// inTurn is the ledger's gate: a lane's report of a bundle counts only after its report of the predecessor, or once that is decided.
func (j *judge) inTurn(tx *pool.Tx, lane int, counted stamps, height uint64) bool {
	if !tx.IsBundle() {
		return true
	}
	after, linked := tx.Header().After()
	_, reported := counted[after]
	passes := j.firstBundles > 0 && height >= j.firstBundles && (!linked || reported || j.decided(after, height))
	if !passes && !j.everFaulty(lane) && !j.decided(tx.ID, height) {
		j.violate(RuleCounted, "in block %d lane %d lists %s\nahead of %s", height, lane, j.describe(tx.ID, j.reports), j.describe(after, j.reports))
	}
	return passes
}

func (j *judge) export(p *process, blocks map[uint64]history.Block) error {
	var start wal.Loc
	if p.log.Pruned() || j.oneIn(2) && len(blocks) > 0 {
		var err error
		if _, start, err = p.archive.Checkpoint(j.head.Result.Height - j.random.Uint64N(j.head.Result.Height)); protocol.CodeOf(err) == protocol.CodePruned {
			return nil
		}
	}
	var data bytes.Buffer
	if err := history.Export(&data, p.log, j.genesis, start, 1, math.MaxUint64); err != nil {
		if p.log.Pruned() && protocol.CodeOf(err) == protocol.CodePruned && data.Len() == 0 {
			return nil
		}
		return err
	}
	return history.Read(&data, j.genesis, func(b history.Block) error {
		height := b.Block.Height
		if height >= uint64(len(j.chain)) || b.Block.Hash() != j.chain[height] {
			return fmt.Errorf("block %d is not the final one", height)
		}
		for l, segments := range b.Segments {
			var tip protocol.Hash
			if height > 1 {
				tip = j.blocks[b.Block.Parent].Cut[l].Hash
			}
			for _, s := range segments {
				if s.Parent != tip && !s.Restarts() || !s.Verify(j.genesis) {
					return fmt.Errorf("a segment of lane %d in block %d is out of place or badly signed", l, height)
				}
				tip = s.Hash
			}
			if tip != b.Block.Cut[l].Hash {
				return fmt.Errorf("lane %d stops short of block %d", l, height)
			}
		}
		blocks[height] = b
		return nil
	})
}
