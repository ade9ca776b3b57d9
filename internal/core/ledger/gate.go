package ledger

import (
	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// A lane's report of a bundle counts only after its report of the bundle's predecessor, or once that is decided:
// output by an earlier block, or below the horizon. No counted report then disputes the pair, so the order puts
// the predecessor first. The gate keeps no state: a predecessor leaves the order only by being decided.

// link ties a bundle to its predecessor, if that was pending when it was looked up.
type link struct {
	after   order.Name
	follows bool
}

// inTurn reports whether a lane may list a unit now, and returns the link by which other lanes' reports are judged.
func (o *Orderer) inTurn(lane int, tx *pool.Tx) (link, bool) {
	if !tx.IsBundle() {
		return link{}, true
	}
	after, linked := tx.After()
	if !linked || after.UnitExpiry() < o.horizon {
		return link{}, true
	}
	o.predecessor = protocol.Ref(after)
	var l lookup
	l.set(&o.predecessor)
	slot, pending := o.pending.find(&l)
	if !pending {
		return link{}, o.ordered.has(&l.place)
	}
	return link{o.rule.Name(slot), true}, o.rule.Reported(lane, slot)
}
