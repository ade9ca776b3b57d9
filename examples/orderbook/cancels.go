package main

import (
	"errors"
	"maps"
	"slices"

	"tidewater/protocol"
)

// maxEarly bounds the early cancels of one account. The oldest gives way.
const maxEarly = 1024

// earlyCancel stops an order of another key, if that comes within guestTime. By then, at the default
// max_expiry_ms, any order from before the cancel has expired. It spends no nonce, so it cannot shut that key out.
type earlyCancel struct {
	// Key is zero if any of the account's keys is meant.
	Key   protocol.PublicKey `json:"key,omitzero"`
	Nonce uint64             `json:"nonce"`
	Until protocol.Stamp     `json:"until"`
}

// cancel executes "cancel NONCE". That means the sender's own order. If the sender has not
// used the nonce, it means the orders with that nonce of the account's other keys.
func (b *book) cancel(entry protocol.Entry, o order, ownNonce uint64, say func(string, ...any)) {
	if b.withdraw(entry, o.is, say) {
		return
	}
	used := b.nonces(o.signer()).check(o.Nonce)
	// Counters of two keys overlap, and default nonces hardly ever do.
	others := o.granted() && (used == nil || errors.Is(used, errNonceTooLow) && isDefault(o.Nonce))
	if others && b.withdraw(entry, o.sharesNonce, say) {
		return
	}
	early := others && b.isFresh(o.Nonce) && b.cancelEarly(order{Account: o.Account, Nonce: o.Nonce})
	// A nonce above the cancel's own may be another key's. Spent, it would push the sender's window past its next orders.
	if others && isDefault(o.Nonce) && o.Nonce > ownNonce {
		early = early || b.cancelEarly(o)
	} else if b.spend(o) == nil {
		early = true
	}
	if early { // a cancel can overtake its order
		say("cancelled %v in advance", o)
	} else {
		say("nothing to cancel at %v", o)
	}
}

// cancelOf executes "cancel NONCE of KEY", which means only that key's order for the sender's owner.
func (b *book) cancelOf(entry protocol.Entry, o order, key protocol.PublicKey, say func(string, ...any)) {
	sender := o.Key
	o.Key = key
	switch {
	case b.withdraw(entry, o.is, say):
	case key == sender && b.spend(o) == nil, key != sender && b.nonces(key).check(o.Nonce) == nil && b.cancelEarly(o):
		say("cancelled %v in advance", o)
	default:
		say("nothing to cancel at %v", o)
	}
}

// withdraw cancels the orders that match, and reports whether there were any. The cancel of a
// waiting taker waits behind it, so that a taker cannot back out.
func (b *book) withdraw(entry protocol.Entry, match func(order) bool, say func(string, ...any)) bool {
	found, cancelled := b.unrest(match, say), map[order]bool{}
	for _, held := range slices.Backward(b.Takers.Held) {
		switch a := held.Item; {
		case !match(a.Order):
		case a.Verb == "cancel":
			cancelled[a.Order] = true
		default:
			found = true
			if len(b.Takers.Held) < maxHeld || !cancelled[a.Order.name()] {
				b.Takers.Add(entry, action{Verb: "cancel", Order: a.Order.name()})
			}
		}
	}
	return found
}

// unrest removes the resting orders that match, and reports whether there were any.
func (b *book) unrest(match func(order) bool, say func(string, ...any)) (found bool) {
	for _, side := range []*[]order{&b.Bids, &b.Asks} {
		*side = slices.DeleteFunc(*side, func(o order) bool {
			matches := match(o)
			if matches {
				say("cancelled %v", o)
				found = true
			}
			return matches
		})
	}
	return found
}

// cancelEarly notes an early cancel, and reports whether there was room.
func (b *book) cancelEarly(o order) bool {
	cancels, known := b.Early[o.Account]
	if !known && len(b.Early) >= maxAccounts {
		return false
	}
	if b.Early == nil {
		b.Early = map[protocol.PublicKey][]earlyCancel{}
	}
	cancels = append(cancels, earlyCancel{o.Key, o.Nonce, b.Time + guestTime})
	b.Early[o.Account] = cancels[max(len(cancels)-maxEarly, 0):]
	return true
}

func (b *book) isCancelledEarly(o order) bool {
	return slices.ContainsFunc(b.Early[o.Account], func(c earlyCancel) bool {
		return c.Until >= b.Time && o.is(order{Account: o.Account, Key: c.Key, Nonce: c.Nonce})
	})
}

// forgetEarly drops the accounts whose early cancels have all lapsed.
func (b *book) forgetEarly(now protocol.Stamp) {
	maps.DeleteFunc(b.Early, func(_ protocol.PublicKey, cancels []earlyCancel) bool { return cancels[len(cancels)-1].Until < now })
}
