package main

import (
	"errors"
	"maps"
	"slices"

	"tidewater/client"
	"tidewater/protocol"
)

// The first accounts may use any nonces, so the book can never forget them. Keys cost nothing, so those
// places can run out. Later accounts are guests, whose nonces must name a time within guestTime of their
// entry's. Their old nonces are refused anyway, so the book forgets them, and a flood ends when it stops.
const guestTime = 60 * protocol.Second

var errGuestNonce = errors.New("the book has so many accounts that this one must use fresh default nonces")

// timeOf returns the time that a default nonce names: see client.NextNonce.
func timeOf(nonce uint64) protocol.Stamp { return protocol.Stamp(nonce>>22) * protocol.Millisecond }

// spend spends an order's nonce, or says why it cannot.
func (b *book) spend(o order) error {
	if b.Spent[o.Account] != nil || len(b.Spent) < maxAccounts {
		return b.Spent.add(o.Account, o.Nonce)
	}
	if signed := timeOf(o.Nonce); signed < b.Time-guestTime || signed > b.Time+guestTime {
		return errGuestNonce
	}
	return b.Guests.add(o.Account, o.Nonce)
}

// advance sets the book's time. Once a second it forgets the guests whose nonces are all too old.
func (b *book) advance(now protocol.Stamp) {
	if now/protocol.Second > b.Time/protocol.Second {
		maps.DeleteFunc(b.Guests, func(_ protocol.PublicKey, nonces []uint64) bool { return timeOf(slices.Max(nonces)) < now-guestTime })
	}
	b.Time = max(b.Time, now)
}

// hasAccount reports whether a key has nonces or orders of its own.
func (b *book) hasAccount(key protocol.PublicKey) bool {
	owns := func(o order) bool { return o.Account == key }
	return b.Spent[key] != nil || b.Guests[key] != nil || slices.ContainsFunc(b.Bids, owns) || slices.ContainsFunc(b.Asks, owns) ||
		slices.ContainsFunc(b.Takers.Held, func(held client.Delayed[action]) bool { return owns(held.Item.Order) })
}
