package main

import (
	"errors"
	"maps"
	"slices"

	"tidewater/client"
	"tidewater/protocol"
)

// The first keys may use any nonces, so the book can never forget them. Keys cost nothing, so those
// places can run out. Later keys are guests, whose nonces must name a time within guestTime of their
// entry's. Their old nonces are refused anyway, so the book forgets them, and a flood ends when it stops.
const guestTime = 60 * protocol.Second

var errGuestNonce = errors.New("the book has so many keys that this one must use fresh default nonces")

// timeOf returns the time that a default nonce names: see client.NextNonce.
func timeOf(nonce uint64) protocol.Stamp { return protocol.Stamp(nonce>>22) * protocol.Millisecond }

// isDefault reports whether a nonce is too high for a counter. It then names a time after 2004.
func isDefault(nonce uint64) bool { return nonce >= 1<<62 }

func (b *book) isFresh(nonce uint64) bool {
	return timeOf(nonce) >= b.Time-guestTime && timeOf(nonce) <= b.Time+guestTime
}

func (b *book) nonces(key protocol.PublicKey) window {
	if nonces := b.Spent[key]; nonces != nil {
		return nonces
	}
	return b.Guests[key]
}

// spend spends an order's nonce for its key alone, or says why it cannot.
func (b *book) spend(o order) error {
	if err := b.checkShared(o); err != nil {
		return err
	}
	key := o.signer()
	if b.Spent[key] != nil || len(b.Spent) < maxAccounts {
		return b.Spent.add(key, o.Nonce)
	}
	if !b.isFresh(o.Nonce) {
		return errGuestNonce
	}
	return b.Guests.add(key, o.Nonce)
}

// checkShared refuses what an owner's keys spent together, in a state that release 0.6.0 saved. Such
// a window no longer moves. If one key pushed it into the future, only its own nonces count.
func (b *book) checkShared(o order) error {
	if !o.granted() {
		return nil
	}
	shared := b.nonces(o.Account)
	if err := shared.check(o.Nonce); !errors.Is(err, errNonceTooLow) || timeOf(shared[0]) <= b.Time {
		return err
	}
	return nil
}

// advance sets the book's time. Once a second it forgets the guests whose nonces are all too old, and lapsed cancels.
func (b *book) advance(now protocol.Stamp) {
	if now/protocol.Second > b.Time/protocol.Second {
		maps.DeleteFunc(b.Guests, func(_ protocol.PublicKey, nonces window) bool { return timeOf(slices.Max(nonces)) < now-guestTime })
		b.forgetEarly(now)
	}
	b.Time = max(b.Time, now)
}

// hasAccount reports whether a key has nonces or orders of its own.
func (b *book) hasAccount(key protocol.PublicKey) bool {
	owns := func(o order) bool { return o.Account == key }
	return b.nonces(key) != nil || slices.ContainsFunc(b.Bids, owns) || slices.ContainsFunc(b.Asks, owns) ||
		slices.ContainsFunc(b.Takers.Held, func(held client.Delayed[action]) bool { return owns(held.Item.Order) })
}
