package main

import (
	"io"
	"slices"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// takerDelay is longer than a broadcast takes round the world. So a cancel that
// is sent before a taker is also applied before that taker.
const takerDelay = 200 * time.Millisecond

// maxHeld bounds the takers that wait.
const maxHeld = 10_000

// action is a parsed call. In a cancel, Order has only the account and nonce of
// the order to cancel.
type action struct {
	Verb  string `json:"verb"`
	Order order  `json:"order"`
	// Claims are the makers that a held taker may trade with, and how much. They are
	// fixed as its wait begins, or its trader could steer it with other orders.
	Claims []order `json:"claims,omitempty"`
}

// beats reports whether a offers more than o's price.
func (a action) beats(o order) bool {
	return a.Verb == "buy" && a.Order.Price > o.Price || a.Verb == "sell" && a.Order.Price < o.Price
}

func (a action) crosses(maker order) bool { return a.Order.Price == maker.Price || a.beats(maker) }

func (o order) isHeldAs(held client.Delayed[action]) bool {
	return held.Item.Verb != "cancel" && o.is(held.Item.Order)
}

// take executes an action at once, unless it takes liquidity. The cancel of a
// waiting taker waits behind it, so that a taker cannot back out.
func (b *book) take(entry protocol.Entry, a action, say func(string, ...any)) {
	switch _, makers := b.sides(a); {
	case a.Verb == "cancel" && slices.ContainsFunc(b.Takers.Held, a.Order.isHeldAs):
		b.Takers.Add(entry, a)
	case a.Verb == "cancel":
		b.cancel(a.Order, say)
	case len(*makers) == 0 || !a.crosses((*makers)[0]):
		b.rest(a, say)
	case len(b.Takers.Held) >= maxHeld:
		say("dropped %v: too many takers wait", a.Order)
	default:
		a.Claims = b.claim(a, *makers)
		b.Takers.Add(entry, a)
	}
}

// claim returns what a would trade if the takers before it traded now.
func (b *book) claim(a action, makers []order) (claims []order) {
	claimed := map[order]uint64{}
	for _, held := range b.Takers.Held {
		for _, claim := range held.Item.Claims {
			claimed[claim.name()] += claim.Quantity
		}
	}
	for _, maker := range makers {
		if a.Order.Quantity == 0 || !a.crosses(maker) {
			break
		}
		if maker.Quantity = min(a.Order.Quantity, maker.Quantity-claimed[maker.name()]); maker.Quantity > 0 {
			a.Order.Quantity -= maker.Quantity
			claims = append(claims, maker)
		}
	}
	return claims
}

// settle executes what is due at a settled time. What is left of a taker then counts as a new
// order, so it waits again before it takes from any other maker.
func (b *book) settle(settled protocol.Stamp, events io.Writer) {
	for entry, a := range b.Takers.Due(settled) {
		if say := sayer(entry, events); a.Verb == "cancel" {
			b.cancel(a.Order, say)
		} else if a.Order.Quantity -= b.trade(a, say); a.Order.Quantity > 0 {
			entry.Time = max(entry.Time+protocol.SpanOf(takerDelay), b.Time)
			b.take(entry, a, say)
		}
	}
}

// trade executes a taker's claims on the makers that still rest, and returns their quantity.
func (b *book) trade(a action, say func(string, ...any)) (traded uint64) {
	_, makers := b.sides(a)
	for _, claim := range a.Claims {
		if i := slices.IndexFunc(*makers, claim.is); i >= 0 {
			say("trade %d at %d: %v takes from %v", claim.Quantity, claim.Price, a.Order, claim)
			traded += claim.Quantity
			if (*makers)[i].Quantity -= claim.Quantity; (*makers)[i].Quantity == 0 {
				*makers = slices.Delete(*makers, i, i+1)
			}
		}
	}
	return traded
}
