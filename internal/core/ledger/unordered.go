package ledger

import (
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// Unordered returns those of the transactions' references that are not remembered as output.
// Unlike a position, that tells apart two signatures of an ID that is known by its references.
func (o *Orderer) Unordered(txs []*pool.Tx) map[protocol.Ref]bool {
	refs := map[protocol.Ref]bool{}
	for _, tx := range txs {
		if place := placeOf((*[32]byte)(o.naming.Of(tx))); !o.ordered.has(&place) {
			refs[tx.Ref] = true
		}
	}
	return refs
}
