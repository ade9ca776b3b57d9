package sim

import (
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

// report is one lane's listing of an ID.
type report struct {
	lane int
	id   protocol.ID
}

// skips counts the honest reports that the ledger has skipped in the final blocks up to a height.
type skips struct {
	height uint64
	counts map[report]int
}

// skipped demands that what a final block skips of an honest lane only repeats a report that counted.
func (j *judge) skipped(block *consensus.Block, all []ledger.Skip) {
	if block.Height <= j.skips.height {
		return // another operator has published it
	}
	j.skips.height = block.Height
	for _, skip := range all {
		r := report{skip.Lane, skip.Tx.ID}
		if _, placed := j.positions[r.id]; placed || j.everFaulty(r.lane) {
			continue
		}
		j.skips.counts[r]++
		if j.skips.counts[r] >= j.timesTaken(r, block) {
			j.violate(RuleCounted, "block %d skips lane %d's report of %s", block.Height, r.lane, j.describe(r.id, j.reports))
		}
	}
}

// timesTaken returns how often the blocks up to one have taken a report.
func (j *judge) timesTaken(r report, block *consensus.Block) (times int) {
	for ; block != nil; block = j.blocks[block.Parent] {
		var tip protocol.Hash
		if parent := j.blocks[block.Parent]; parent != nil {
			tip = parent.Cut[r.lane].Hash
		}
		for s := j.segments[block.Cut[r.lane].Hash]; s != nil && s.Hash != tip; s = j.segments[s.Parent] {
			for _, e := range s.Entries.All() {
				for _, tx := range e.Run.Txs {
					if tx.ID == r.id {
						times++
					}
				}
			}
		}
	}
	return times
}
