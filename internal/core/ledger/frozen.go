package ledger

import (
	"slices"

	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/protocol/prefetch"
)

// Frozen is a copy of what is pending after a block. It never changes, and any goroutine may read it.
// To make it loads no transaction, so a checkpoint costs the Orderer little, and the Sealer does the rest.
type Frozen struct {
	*order.Frozen
	txs    []*pool.Tx // the held copy of each
	others map[order.Slot][]Copy
}

// Freeze returns what is pending after the block last ordered or restored.
func (o *Orderer) Freeze() *Frozen {
	z := &Frozen{Frozen: o.rule.Freeze(), others: make(map[order.Slot][]Copy, len(o.others))}
	z.txs = make([]*pool.Tx, len(z.Slots))
	for i, slot := range z.Slots {
		z.txs[i] = o.pending.held[slot].tx
	}
	for slot, others := range o.others {
		z.others[slot] = slices.Clone(others)
	}
	return z
}

// Txs returns every copy of all that is pending, in a new slice.
func (z *Frozen) Txs() []*pool.Tx {
	txs := slices.Clone(z.txs)
	for i := 0; i < len(z.Slots) && len(z.others) > 0; i++ {
		for _, other := range z.others[z.Slots[i]] {
			txs = append(txs, other.Tx)
		}
	}
	return txs
}

// Copies returns those of a pending transaction, the most listed first and then by reference. It overwrites room.
func (z *Frozen) Copies(i int, room []Copy) []Copy {
	return rankCopies(room, Copy{z.txs[i], z.Listers(i), unknownLane}, z.others[z.Slots[i]])
}

// warmHeaders loads those of the bundles among some units that are loaded.
func warmHeaders(txs []*pool.Tx) {
	for _, tx := range txs {
		if header := tx.Header(); header != nil {
			prefetch.Value(header)
		}
	}
}

// noCopies, in place of the number of an ID's copies, says that a bundle's header follows.
const noCopies = 0

// encode returns the rule's snapshot, and the copies of each ID in it.
func (z *Frozen) encode(naming Naming) (snapshot, signatures []byte) {
	snapshot, listed := z.AppendSnapshot(nil)
	signatures = make([]byte, 0, len(listed)*(1+pool.StubSize))
	var copies []Copy
	var txs [warmSpan]*pool.Tx
	for part := range slices.Chunk(listed, warmSpan) {
		for at, i := range part {
			txs[at] = z.txs[i]
			prefetch.FarLine(&z.Refs[i])
		}
		pool.WarmTxs(txs[:len(part)])
		warmHeaders(txs[:len(part)])
		for at, i := range part {
			switch tx := txs[at]; {
			case !naming.ByID(z.Refs[i]):
			case tx.IsBundle():
				signatures = tx.AppendStub(append(signatures, noCopies))
			default:
				copies = z.Copies(int(i), copies)
				signatures = append(signatures, byte(len(copies)))
				for _, c := range copies {
					signature := c.Tx.Signature()
					signatures = append(append(signatures, byte(c.Listers)), signature[:]...)
				}
			}
		}
	}
	return snapshot, signatures
}
