package pass

import (
	"math"
	"slices"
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
	verdict := b.take(o, false)
	b.mu.Unlock()
	if o.Forwarded && verdict.Code == 0 {
		b.Share(o.Body)
	}
	return verdict
}

// Vouch is Take for a well-signed unit that f or fewer lanes list, on the word of one. It says yes if calls need no passes.
func (b *Book) Vouch(lane int, body protocol.Unit, ref protocol.Ref) bool {
	if !b.Enforced() {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.lanes[lane].Address = uint32(lane)
	return b.take(Offer{Body: body, Ref: ref, From: &b.lanes[lane]}, true).Code == 0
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
		if !b.free.take(b.now, o, classOf(relayed, known, urgent && o.Body.Calls() <= urgentCalls), &v) {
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

// Share gives Config.Tell the passes of a unit's accounts, unless it has lately had them. One that has expired still earns a class of the free part.
func (b *Book) Share(body protocol.Unit) {
	if len(b.Issuers().List) == 0 {
		return
	}
	var untold []protocol.Pass
	b.mu.Lock()
	b.findCharges(body, 0)
	for _, c := range b.charges {
		if h := c.holder; c.issuer != nil && (b.now-h.told).Abs() > retell {
			h.told, untold = b.now, append(untold, protocol.Pass{Network: [8]byte(b.config.Network[:]), Issuer: c.issuer.Key, Account: c.account,
				Quota: h.quota, Expiry: h.expiry, Signature: h.signature})
		}
	}
	b.mu.Unlock()
	for _, p := range untold {
		b.config.Tell(p)
	}
}

// pay charges all of a unit to b.charges, or none of it.
func (b *Book) pay(o Offer, ahead time.Duration) (code protocol.Code, cover float64) {
	_, code = b.divide(o.Body, func(m *meter, cost time.Duration) bool { return m.affords(b.now, cost, ahead) })
	if code != 0 {
		b.divide(o.Body, func(*meter, time.Duration) bool { return true }) // to count what it asks of them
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

// Ordered takes the units that the feed has gained, and the agreed time of the last.
func (b *Book) Ordered(at protocol.Stamp, units []protocol.Unit) {
	const locked = 256 // units at a time, so that nobody waits long
	if !b.Enforced() {
		return
	}
	for part := range slices.Chunk(units, locked) {
		b.mu.Lock()
		for _, body := range part {
			b.feed(at.Duration(), body)
		}
		b.mu.Unlock()
	}
}

// feed charges a unit's passes. What none has room for is a debt of the one that can repay it soonest, unless the free part has paid.
func (b *Book) feed(at time.Duration, body protocol.Unit) {
	if b.findCharges(body, at); len(b.charges) == 0 {
		return
	}
	from := at - lumps - b.stall
	if left, _ := b.divide(body, func(m *meter, cost time.Duration) bool { return m.fedBy(from, cost) <= at }); left > 0 {
		if _, ref := body.Names(b.config.Network); b.taken.has(freed(b.hash(ref))) {
			return
		}
		debtor, soonest := 0, time.Duration(math.MaxInt64)
		for i, c := range b.charges {
			repaid := c.holder.fedBy(from, costOf(c.holder.quota, c.calls+left, body))
			if c.issuer != nil {
				repaid = max(repaid, c.issuer.fedBy(from, c.issuer.due+costOf(c.issuer.Total, left, body)))
			}
			if repaid < soonest {
				debtor, soonest = i, repaid
			}
		}
		b.charges[debtor].calls += left
	}
	for c := range b.payers() {
		if c.holder.fed = c.holder.fedBy(from, costOf(c.holder.quota, c.calls, body)); c.issuer != nil {
			c.issuer.fed = c.issuer.fedBy(from, costOf(c.issuer.Total, c.calls, body))
		}
	}
}

// freed returns a unit's second name, under which it is kept if the free part took it in place of a pass.
func freed(name uint64) uint64 { return ^name }
