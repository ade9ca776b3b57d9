package ledger

import (
	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/rules"
	"tidewater/protocol"
)

// lookup is what it takes to find a name among the pending and the ordered.
type lookup struct {
	name  *protocol.Ref
	place place
	hash  uint32
}

func (l *lookup) set(name *protocol.Ref) {
	l.place.set((*[32]byte)(name))
	l.name, l.hash = name, hashRef(name, &l.place)
}

// admit applies the rules of admission to one entry of a lane. It returns the slot that the entry
// reports, or NoSlot if it does not count. If capped, it makes nothing new pending. The
// transaction's lookup may be nil.
func (o *Orderer) admit(lane int, tx *pool.Tx, at protocol.Stamp, l *lookup, capped bool, out *Ordered) order.Slot {
	if tx.Ledger == o.era|done {
		return order.NoSlot
	}
	expiry := tx.Expiry()
	if at <= o.frontiers[lane] || o.config.Genesis.Params.TooFar(expiry, at) || !takesFormat(&out.Rules, tx) {
		out.Skipped = append(out.Skipped, Skip{lane, tx})
		return order.NoSlot
	}
	if tx.Ledger&^done == o.era {
		return order.Slot(tx.Ledger & done)
	}
	if l == nil {
		l = new(lookup)
		l.set(o.naming.Of(tx))
	}
	slot, pending := o.pending.find(l)
	switch {
	case pending:
		if o.pending.held[slot].tx.Ref != tx.Ref {
			o.claims = append(o.claims, claim{Copy{tx, 1, lane}, slot, at})
		}
	case expiry < o.rule.Watermark() || o.ordered.has(&l.place):
		tx.Ledger = o.era | done
		out.Ignored = append(out.Ignored, tx)
		return order.NoSlot
	case capped:
		out.Skipped = append(out.Skipped, Skip{lane, tx})
		return order.NoSlot
	default:
		slot = o.rule.Add(*l.name)
		o.hold(slot, held{tx, lane, *l})
	}
	return slot
}

// takesFormat reports whether the block's rules count a unit's reports. The format bit is for bundles alone once the
// rules take them, since a format 1 stub could hide a bundle's header behind its ID. Before, it is just part of an expiry.
func takesFormat(r *rules.Rules, tx *pool.Tx) bool {
	return !protocol.ID(tx.Ref).InBundle() || tx.IsBundle() == r.Bundles
}
