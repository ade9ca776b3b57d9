package pass

import (
	"cmp"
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

// charge is what one pass pays of a unit.
type charge struct {
	account protocol.PublicKey
	holder  *holder
	issuer  *issuer // nil for a reserved rate
	calls   int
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
	}
	v.Code = 0
	b.taken.add(name)
	return v
}

// Share gives Config.Tell the passes that pay for a unit, unless it has lately had them.
func (b *Book) Share(body protocol.Unit) {
	if len(b.Issuers().List) == 0 {
		return
	}
	var untold []protocol.Pass
	b.mu.Lock()
	b.findCharges(body, b.now)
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

// findCharges sets b.charges, and reports whether any of the unit's accounts has ever had a pass. Each account pays for its own calls.
// The first that has a pass also pays for those with none, since it has signed them too.
func (b *Book) findCharges(body protocol.Unit, at time.Duration) (known bool) {
	b.charges = b.charges[:0]
	unpaid, callBytes := 0, float64(len(body))/float64(body.Calls())
	add := func(account protocol.PublicKey, calls int) {
		c, had := b.passOf(account, at, callBytes)
		if known = known || had; c.holder == nil {
			unpaid += calls
			return
		}
		c.calls = calls
		b.charges = append(b.charges, c)
	}
	if bundle := body.Bundle(); bundle == nil {
		add(body.Tx().Account(), 1)
	} else {
		calls := b.calls[:bundle.Header().AccountCount()]
		clear(calls)
		bundle.CountCalls(calls)
		for account := range bundle.Accounts() {
			add(account, int(calls[0]))
			calls = calls[1:]
		}
	}
	if len(b.charges) > 0 {
		b.charges[0].calls += unpaid
	}
	return known
}

// passOf returns an account's best pass for calls of some size. Anybody can show one, so a pass whose issuer is at its total
// must not displace another, and nor must a smaller one.
func (b *Book) passOf(account protocol.PublicKey, at time.Duration, callBytes float64) (best charge, known bool) {
	name := b.hash(account)
	best = charge{account: account, holder: b.reserved[name]}
	for _, book := range b.books {
		h := book.holders.get(name)
		if known = known || h != nil; h == nil || h.expiry.Duration() < at {
			continue
		}
		if c := (charge{account: account, holder: h, issuer: book}); best.holder == nil || b.rank(c, best, callBytes) > 0 {
			best = c
		}
	}
	return best, known || best.holder != nil
}

func (b *Book) rank(c, other charge, callBytes float64) int {
	room := func(c charge) int {
		if c.issuer == nil || c.issuer.affords(b.now, burst/2, burst) {
			return 1
		}
		return 0
	}
	return cmp.Or(room(c)-room(other), cmp.Compare(other.holder.quota.Cost(1, callBytes), c.holder.quota.Cost(1, callBytes)))
}

// cost shares a unit's bytes among its calls.
func (c *charge) cost(quota protocol.Quota, body protocol.Unit) time.Duration {
	return quota.Cost(float64(c.calls), float64(len(body)*c.calls)/float64(body.Calls()))
}

// pay charges all of b.charges, or none.
func (b *Book) pay(o Offer, ahead time.Duration) (code protocol.Code, cover float64) {
	cover = math.Inf(1)
	for _, book := range b.books {
		book.due = 0
	}
	for i := range b.charges {
		c := &b.charges[i]
		cost, offered := c.cost(c.holder.quota, o.Body), 0.0
		if !o.Repeat {
			offered = cost.Seconds()
		}
		if cover = min(cover, 1/max(c.holder.offered.add(b.now, offered), cost.Seconds(), 1e-9)); !c.holder.affords(b.now, cost, ahead) {
			code = protocol.CodeOverPass
		}
		if c.issuer != nil {
			c.issuer.due += c.cost(c.issuer.Total, o.Body)
		}
	}
	if code == 0 && slices.ContainsFunc(b.books, func(book *issuer) bool { return book.due > 0 && !book.affords(b.now, book.due, ahead) }) {
		code = protocol.CodeOverIssuer
	}
	if code != 0 {
		return code, cover
	}
	for _, c := range b.charges {
		c.holder.taken += c.cost(c.holder.quota, o.Body)
	}
	for _, book := range b.books {
		book.taken += book.due
	}
	return 0, cover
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
			b.findCharges(body, at.Duration())
			for _, c := range b.charges {
				if c.holder.feed(at.Duration(), c.cost(c.holder.quota, body)); c.issuer != nil {
					c.issuer.feed(at.Duration(), c.cost(c.issuer.Total, body))
				}
			}
		}
		b.mu.Unlock()
	}
}
