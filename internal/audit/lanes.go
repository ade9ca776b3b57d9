package audit

import (
	"iter"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// laneReport is one unit in one lane.
type laneReport struct {
	lane    int
	tx      *pool.Tx
	stamp   protocol.Stamp
	skipped ledger.Reason // zero unless the ledger skipped it
}

// reportsOf yields a block's reports, lane by lane. Of a lane's reports of one unit, the skipped ones are the first.
func reportsOf(lanes [][]*lane.Segment, skipped []ledger.Skip) iter.Seq[laneReport] {
	return func(yield func(laneReport) bool) {
		skips := map[ledger.Skip][]ledger.Reason{}
		for _, skip := range skipped {
			key := ledger.Skip{Lane: skip.Lane, Tx: skip.Tx}
			skips[key] = append(skips[key], skip.Why)
		}
		for i, segments := range lanes {
			for _, segment := range segments {
				for _, entry := range segment.Entries {
					for j, tx := range entry.Run.Txs {
						r := laneReport{lane: i, tx: tx, stamp: entry.Stamp + protocol.Stamp(j)}
						if key := (ledger.Skip{Lane: i, Tx: tx}); len(skipped) > 0 && len(skips[key]) > 0 {
							r.skipped, skips[key] = skips[key][0], skips[key][1:]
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
