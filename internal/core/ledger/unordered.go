package ledger

import (
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// Unordered returns those of the transactions' references that are not remembered
// as output. Unlike a position, that tells two signatures of one ID apart.
func (o *Orderer) Unordered(txs []*pool.Tx) map[protocol.Ref]bool {
	refs := map[protocol.Ref]bool{}
	for _, tx := range txs {
		if place := placeOf((*[32]byte)(&tx.Ref)); !o.ordered.has(&place) {
			refs[tx.Ref] = true
		}
	}
	return refs
}
