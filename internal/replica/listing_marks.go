package replica

import (
	"slices"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
)

// notePublished renews the own lane's marks, once a final block is executed.
func (ls *listing) notePublished(o *ledger.Ordered) {
	if o.Rules.Marks {
		ls.own.writer.Mark(lane.Marks{Lost: ls.own.lost, Seen: o.Watermark}, ls.now.trueClock())
	}
}

// withdrawBodiless raises the lane's mark over each report whose body this operator lacks. It asks
// only the ledger and the pool, so it covers any loss of a disk, and a seat's earlier holder too.
func (ls *listing) withdrawBodiless(reports []ownReport, pending *ledger.Frozen) {
	answerable := func(c ledger.Copy) bool {
		tx := ls.pool.Best(c.Tx)
		return tx.Body != nil || tx.Done
	}
	var copies []ledger.Copy
	for _, r := range reports {
		if copies = pending.Copies(r.unit, copies); r.stamp > ls.own.lost && !slices.ContainsFunc(copies, answerable) {
			ls.own.lost = r.stamp
		}
	}
}
