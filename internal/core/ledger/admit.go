package ledger

import (
	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// lookup is what it takes to find a reference among the pending and the ordered.
type lookup struct {
	place place
	hash  uint32
}

func (l *lookup) set(ref *protocol.Ref) {
	l.place.set((*[32]byte)(ref))
	l.hash = hashRef(ref, &l.place)
}

// admit applies the rules of admission to one entry of a lane. It returns the slot that the entry
// reports, or NoSlot if it does not count. If capped, it makes no new reference pending. The
// reference's lookup may be nil.
func (o *Orderer) admit(lane int, tx *pool.Tx, at protocol.Stamp, l *lookup, capped bool, out *Ordered) order.Slot {
	if tx.Ledger == o.era|done {
		return order.NoSlot
	}
	expiry := tx.Ref.Expiry()
	if at <= o.frontiers[lane] || expiry-o.config.Genesis.Params.MaxExpiry > at {
		out.Skipped = append(out.Skipped, Skip{lane, tx})
		return order.NoSlot
	}
	if tx.Ledger&^done == o.era {
		return order.Slot(tx.Ledger & done)
	}
	if l == nil {
		l = new(lookup)
		l.set(&tx.Ref)
	}
	slot, pending := o.pending.find(&tx.Ref, l.hash)
	switch {
	case pending:
	case expiry < o.rule.Watermark() || o.ordered.has(&l.place):
		tx.Ledger = o.era | done
		out.Ignored = append(out.Ignored, tx)
		return order.NoSlot
	case capped:
		out.Skipped = append(out.Skipped, Skip{lane, tx})
		return order.NoSlot
	default:
		slot = o.rule.Add(tx.Ref)
		o.hold(slot, tx, l)
	}
	return slot
}
