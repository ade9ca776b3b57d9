package replica

import (
	"slices"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
)

// marks returns what the next own segment says of this operator.
func (ls *listing) marks() lane.Marks {
	if !ls.finalRules.Marks {
		return lane.Marks{}
	}
	return lane.Marks{Lost: ls.own.lost}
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
