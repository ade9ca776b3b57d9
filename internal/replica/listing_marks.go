package replica

import (
	"slices"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
)

// notePublished renews the own lane's marks, once a final block is executed.
func (ls *listing) notePublished(o *ledger.Ordered) {
	ls.relay.published = ls.now.Clock
	if o.Rules.Marks {
		ls.own.writer.Mark(lane.Marks{Lost: ls.own.lost, Seen: o.Watermark}, ls.now.trueClock())
	}
}

// withdrawBodiless raises the lane's mark over each report of which this operator has no valid body. It asks
// only the ledger and the pool, so it covers any loss of a disk, and a seat's earlier holder too.
func (ls *listing) withdrawBodiless(reports []ownReport, pending *ledger.Frozen) {
	answerable := func(c ledger.Copy) bool {
		tx := ls.pool.Best(c.Tx)
		if tx.Body != nil && tx.Check.Verdict() == pool.Unknown && !ls.checks.full() {
			ls.checks.add(tx) // it may be a liar's forgery, which the next checkpoint will know
		}
		return tx.Body != nil && tx.Check.Verdict() != pool.Invalid || tx.Done
	}
	var copies []ledger.Copy
	for _, r := range reports {
		if copies = pending.Copies(r.unit, copies); r.stamp > ls.own.lost && !slices.ContainsFunc(copies, answerable) {
			ls.own.lost = r.stamp
		}
	}
}
