package ledger

import (
	"tidewater/internal/pool"
	"tidewater/protocol"
)

// Unordered returns those of the transactions' references that are not remembered
// as output. Unlike a position, that tells two signatures of one ID apart.
func (o *Orderer) Unordered(txs []*pool.Tx) map[protocol.Ref]bool {
	refs := map[protocol.Ref]bool{}
	for _, tx := range txs {
		if !o.wasOrdered(tx) {
			refs[tx.Ref] = true
		}
	}
	return refs
}
