package ledger

import (
	"tidewater/internal/core/order"
	"tidewater/protocol"
)

// A lane's report of a bundle counts only after its report of the bundle's predecessor, or once that is decided:
// output by an earlier block, or below the horizon. No counted report then disputes the pair, so the order puts
// the predecessor first. The gate keeps no state: a predecessor leaves the order only by being decided.

// inTurn reports whether a lane may list a unit now. It also returns the unit's predecessor
// if that is pending, by which other lanes' reports are judged.
func (o *Orderer) inTurn(lane int, s *sight) (after order.Name, inTurn bool) {
	if !s.linked || protocol.ID(*s.after.name).UnitExpiry() < o.horizon {
		return noName, true
	}
	slot, pending := o.pending.find(&s.after)
	if !pending {
		return noName, o.ordered.has(&s.after.place)
	}
	return o.rule.Name(slot), o.rule.Reported(lane, slot)
}
