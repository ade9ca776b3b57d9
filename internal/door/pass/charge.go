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

// divide shares a unit's calls among b.charges, as far as they have room for so many more. Each account pays for its own calls if it can.
// The first pass with room for the rest pays for those, since its key has signed them too. It returns how many calls are left.
func (b *Book) divide(body protocol.Unit, room func(c *charge, calls int) bool) (left int) {
	left = body.Calls()
	for _, book := range b.books {
		book.due = 0
	}
	pays := func(c *charge, calls int) bool {
		if !room(c, calls) {
			return false
		}
		if c.issuer != nil {
			c.issuer.due += costOf(c.issuer.Total, calls, body)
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
	for i := 0; left > 0 && i < len(b.charges); i++ {
		pays(&b.charges[i], left)
	}
	return left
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
	return usageOf(calls, body).cost(quota)
}

// accountsOf returns those that have signed a unit.
func accountsOf(body protocol.Unit) []protocol.PublicKey {
	if bundle := body.Bundle(); bundle != nil {
		return slices.Collect(bundle.Accounts())
	}
	return []protocol.PublicKey{body.Tx().Account()}
}
