package pass

import (
	"math"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// Offer is a well-signed unit that asks to be listed.
type Offer struct {
	Body protocol.Unit
	Ref  protocol.Ref
	From *Source
	// Forwarded says that its client has not shown its pass to the other nodes.
	Forwarded bool
	// Repeat says that it has been offered before, perhaps by a stranger.
	Repeat bool
	// Paid says that it is a cancel for which its account's orders have earned room.
	Paid bool
}

func (o *Offer) expiry() protocol.Stamp { return protocol.ID(o.Ref).UnitExpiry() }

// Verdict is what a Book says of an Offer.
type Verdict struct {
	// Code is zero if the unit is taken, and otherwise names the limit that it met.
	Code protocol.Code
	// Cover is the quota of its passes over what they are being asked to pay for. It is zero if it has none.
	Cover float64
	// The rest is set if it came to the free part, in seconds of this node's. Load and Share are what its source offers and may have in a second.
	Cost, Load, Share float64
}

// Take decides on a client's unit, and charges for it if it is taken.
func (b *Book) Take(o Offer) Verdict {
	b.mu.Lock()
	defer b.mu.Unlock()
	verdict := b.take(o, false)
	if o.Forwarded && verdict.Code == 0 {
		b.share(o.Body)
	}
	return verdict
}

// Vouched reports whether a unit has been taken, or calls need no passes.
func (b *Book) Vouched(ref protocol.Ref) bool {
	if !b.Enforced() {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.taken.has(b.hash(ref))
}

func (b *Book) take(o Offer, relayed bool) (v Verdict) {
	name := b.hash(o.Ref)
	if len(b.books) == 0 || b.taken.has(name) {
		return v
	}
	urgent, ahead := o.Body.Bundle() != nil && advice.Urgent(o.expiry()), burst
	if urgent {
		ahead = urgentBurst
	}
	known := b.findCharges(o.Body, b.now)
	if v.Code = protocol.CodeNoPass; len(b.charges) > 0 {
		v.Code, v.Cover = b.pay(o, ahead)
	}
	if v.Code != 0 {
		if o.Paid && v.Code != protocol.CodeOverPass {
			if !b.free.takePaid(b.now, o.Body) {
				return v
			}
		} else if !b.free.take(b.now, o, classOf(relayed, known, urgent && o.Body.Calls() <= urgentCalls), &v) {
			return v
		}
		if known {
			b.taken.add(freed(name))
		}
	}
	v.Code = 0
	b.taken.add(name)
	return v
}

// pay charges all of a unit to b.charges, or none of it.
func (b *Book) pay(o Offer, ahead time.Duration) (code protocol.Code, cover float64) {
	limit := protocol.CodeOverPass
	left := b.divide(o.Body, func(c *charge, calls int) bool {
		if !c.holder.affords(b.now, costOf(c.holder.quota, c.calls+calls, o.Body), ahead) {
			return false
		}
		if c.issuer != nil && !c.issuer.affords(b.now, c.issuer.due+costOf(c.issuer.Total, calls, o.Body), ahead) {
			limit = protocol.CodeOverIssuer
			return false
		}
		return true
	})
	if left > 0 {
		code = limit
		b.divide(o.Body, func(*charge, int) bool { return true }) // to count what it asks of them
	}
	cover = math.Inf(1)
	for c := range b.payers() {
		cost, offered := costOf(c.holder.quota, c.calls, o.Body), 0.0
		if !o.Repeat {
			offered = cost.Seconds()
		}
		if cover = min(cover, 1/max(c.holder.offered.add(b.now, offered), cost.Seconds(), 1e-9)); code == 0 {
			c.holder.taken += cost
			if c.issuer != nil {
				c.issuer.taken += costOf(c.issuer.Total, c.calls, o.Body)
			}
		}
	}
	return code, cover
}

// freed returns a unit's second name, under which it is kept if the free part took it in place of a pass.
func freed(name uint64) uint64 { return ^name }
