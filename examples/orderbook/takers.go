package main

import (
	"io"
	"math"
	"slices"
	"time"

	"tidewater/protocol"
)

// takerDelay is longer than a broadcast takes round the world. So a cancel that
// is sent before a taker is also applied before that taker.
const takerDelay = 200 * time.Millisecond

// maxHeld bounds the takers and cancels that wait. Past it, only each taker's first cancel is added.
const maxHeld = 10_000

// action is a parsed call. In a cancel, Order has only the name of the order to cancel.
type action struct {
	Verb  string `json:"verb"`
	Order order  `json:"order"`
}

// beats reports whether a offers more than o's price.
func (a action) beats(o order) bool {
	return a.Verb == "buy" && a.Order.Price > o.Price || a.Verb == "sell" && a.Order.Price < o.Price
}

func (a action) crosses(maker order) bool { return a.Order.Price == maker.Price || a.beats(maker) }

// take executes an order at once, unless it takes liquidity.
func (b *book) take(entry protocol.Entry, a action, say func(string, ...any)) {
	switch _, makers := b.sides(a); {
	case len(*makers) == 0 || !a.crosses((*makers)[0]):
		b.rest(a, say)
	case len(b.Takers.Held) >= maxHeld:
		say("dropped %v: too many takers wait", a.Order)
	default:
		b.Takers.Add(entry, a)
	}
}

// settle executes what is due at a settled time.
func (b *book) settle(settled protocol.Stamp, events io.Writer) {
	for entry, a := range b.Takers.Due(settled) {
		say := sayer(entry, events)
		if a.Verb == "cancel" {
			if found := b.unrest(a.Order.is, say); !found {
				say("nothing to cancel at %v", a.Order)
			}
			continue
		}
		// Makers that came later go last, or its trader could back out with a better offer of its own.
		b.trade(&a, entry.Position, say)
		if b.trade(&a, math.MaxUint64, say); a.Order.Quantity > 0 {
			b.rest(a, say)
		}
	}
}

// trade matches a taker with the makers up to a position, best first.
func (b *book) trade(a *action, upTo uint64, say func(string, ...any)) {
	_, makers := b.sides(*a)
	for i := 0; i < len(*makers) && a.Order.Quantity > 0 && a.crosses((*makers)[i]); i++ {
		if maker := &(*makers)[i]; maker.Position <= upTo {
			quantity := min(a.Order.Quantity, maker.Quantity)
			say("trade %d at %d: %v takes from %v", quantity, maker.Price, a.Order, *maker)
			a.Order.Quantity, maker.Quantity = a.Order.Quantity-quantity, maker.Quantity-quantity
		}
	}
	*makers = slices.DeleteFunc(*makers, func(o order) bool { return o.Quantity == 0 })
}
