package audit

import (
	"iter"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// laneReport is one unit in one lane.
type laneReport struct {
	lane    int
	run     *pool.Run
	index   int // in run
	stamp   protocol.Stamp
	skipped ledger.Reason // zero unless the ledger skipped it
}

func (r laneReport) tx() *pool.Tx { return r.run.Txs[r.index] }

// reportsOf yields a block's reports, lane by lane. If a lane reported a unit
// several times, the earliest reports are the ones marked as skipped.
func reportsOf(lanes [][]*lane.Segment, skipped []ledger.Skip) iter.Seq[laneReport] {
	return func(yield func(laneReport) bool) {
		skips := map[ledger.Skip][]ledger.Reason{}
		var skipping set.Set
		for _, skip := range skipped {
			skipping.Add(skip.Lane)
			key := ledger.Skip{Lane: skip.Lane, Tx: skip.Tx}
			skips[key] = append(skips[key], skip.Why)
		}
		for i, segments := range lanes {
			for _, segment := range segments {
				for at, entry := range segment.Entries.All() {
					segment.Entries.WarmAhead(at)
					for j := range entry.Run.Len() {
						r := laneReport{lane: i, run: entry.Run, index: j, stamp: entry.Stamp + protocol.Stamp(j)}
						if skipping.Has(i) {
							if key := (ledger.Skip{Lane: i, Tx: r.tx()}); len(skips[key]) > 0 {
								r.skipped, skips[key] = skips[key][0], skips[key][1:]
							}
						}
						if !yield(r) {
							return
						}
					}
				}
			}
		}
	}
}
