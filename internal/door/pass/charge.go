package pass

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"tidewater/protocol"
)

// Anybody can show a pass, and a thief can make one for any account. So a pass only ever adds to what a unit's accounts may
// send: what one has no room for falls to another.

// charge is a pass of one of a unit's accounts.
type charge struct {
	account protocol.PublicKey
	holder  *holder
	issuer  *issuer // nil for a reserved rate
	// own is how many calls its account has in the unit, and calls how many it pays for.
	own, calls int
}

// findCharges sets b.charges to the passes that a unit's accounts have at a time, with each account's largest first.
// It reports whether any account has ever had one.
func (b *Book) findCharges(body protocol.Unit, at time.Duration) (known bool) {
	b.charges = b.charges[:0]
	callBytes := float64(len(body)) / float64(body.Calls())
	add := func(account protocol.PublicKey, calls int) {
		name, first := b.hash(account), len(b.charges)
		if h := b.reserved[name]; h != nil {
			b.charges, known = append(b.charges, charge{account: account, holder: h, own: calls}), true
		}
		for _, book := range b.books {
			h := book.holders.get(name)
			if known = known || h != nil; h != nil && h.expiry.Duration() >= at {
				b.charges = append(b.charges, charge{account: account, holder: h, issuer: book, own: calls})
			}
		}
		slices.SortFunc(b.charges[first:], func(x, y charge) int {
			return cmp.Compare(x.holder.quota.Cost(1, callBytes), y.holder.quota.Cost(1, callBytes))
		})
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
	return known
}

// divide shares a unit's calls among b.charges, as far as their meters have room. Each account pays for its own calls if it can.
// The first pass with room for the rest pays for those, since its key has signed them too. It returns how many calls are left, and why.
func (b *Book) divide(body protocol.Unit, room func(m *meter, cost time.Duration) bool) (left int, code protocol.Code) {
	left, code = body.Calls(), protocol.CodeOverPass
	for _, book := range b.books {
		book.due = 0
	}
	pays := func(c *charge, calls int) bool {
		if !room(&c.holder.meter, costOf(c.holder.quota, c.calls+calls, body)) {
			return false
		}
		if book := c.issuer; book != nil {
			due := book.due + costOf(book.Total, calls, body)
			if !room(&book.meter, due) {
				code = protocol.CodeOverIssuer
				return false
			}
			book.due = due
		}
		c.calls, left = c.calls+calls, left-calls
		return true
	}
	var paid *protocol.PublicKey
	for i := range b.charges {
		c := &b.charges[i]
		if c.calls = 0; (paid == nil || *paid != c.account) && pays(c, c.own) {
			paid = &c.account
		}
	}
	for i := 0; left > 0; i++ {
		if i == len(b.charges) {
			return left, code
		}
		pays(&b.charges[i], left)
	}
	return 0, 0
}

// payers yields the charges that have calls.
func (b *Book) payers() iter.Seq[*charge] {
	return func(yield func(*charge) bool) {
		for i := range b.charges {
			if c := &b.charges[i]; c.calls > 0 && !yield(c) {
				return
			}
		}
	}
}

// costOf returns the cost of some of a unit's calls, which share its bytes equally.
func costOf(quota protocol.Quota, calls int, body protocol.Unit) time.Duration {
	return quota.Cost(float64(calls), float64(len(body)*calls)/float64(body.Calls()))
}
