package replica

import (
	"tidewater/internal/core/pool"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// While the own lane's backlog.Window is full, it takes nothing that f or fewer other lanes list, from the gate, relays or
// the sweep. What f+1 list must be ordered anyway, and so needs no room. For clients' frames it is admission that
// keeps to the window, since that knows whom to refuse first.

// costOf returns what a run counts for in the window.
func costOf(run *pool.Run) (cost float64) {
	for _, tx := range run.Txs {
		cost += costOfUnit(tx)
	}
	return cost
}

func costOfUnit(tx *pool.Tx) float64 {
	if tx.Body != nil && tx.IsBundle() {
		return float64(advice.WeighBundle(tx.Body.Bundle().Header()))
	}
	return float64(advice.Weigh(protocol.Tx(tx.Body)))
}
