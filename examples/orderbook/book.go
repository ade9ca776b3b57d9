package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/client"
	"tidewater/grant"
	"tidewater/protocol"
)

// maxResting bounds each side of the book.
const maxResting = 10_000

// order is a resting limit order. Its account and nonce name it.
type order struct {
	Account  protocol.PublicKey `json:"account"`
	Nonce    uint64             `json:"nonce"`
	Quantity uint64             `json:"quantity"`
	Price    uint64             `json:"price"`
}

func (o order) String() string { return fmt.Sprintf("%x/%d", o.Account[:4], o.Nonce) }

func (o order) is(other order) bool { return other.Account == o.Account && other.Nonce == o.Nonce }

// takerDelay is longer than a broadcast takes round the world. So a cancel that
// is sent before a taker is also applied before that taker.
const takerDelay = 200 * time.Millisecond

// action is a parsed call. In a cancel, Order has only the account and nonce of
// the order to cancel.
type action struct {
	Verb  string `json:"verb"`
	Order order  `json:"order"`
}

// book matches by price, then by position. It depends on nothing but the feed,
// so every copy of it agrees.
type book struct {
	// Each side is sorted best first.
	Bids []order `json:"bids"`
	Asks []order `json:"asks"`
	// Spent has the nonces that can place no more orders.
	Spent spent `json:"spent,omitempty"`
	// Takers has the orders that would have traded as they came, and their cancels.
	Takers client.Delay[action] `json:"takers"`
	// Keys has the keys that trade for an Ethereum key or a passkey.
	Keys grant.Table `json:"keys"`
}

func newBook() book { return book{Takers: client.Delay[action]{Length: takerDelay}} }

func sayer(entry protocol.Entry, events io.Writer) func(string, ...any) {
	return func(format string, arguments ...any) {
		fmt.Fprintf(events, "%d %s\n", entry.Position, fmt.Sprintf(format, arguments...))
	}
}

// settle executes the takers that are due at a settled time.
func (b *book) settle(settled protocol.Stamp, events io.Writer) {
	for entry, taker := range b.Takers.Due(settled) {
		b.execute(taker, sayer(entry, events))
	}
}

// apply executes one call, and writes a line to events for each effect.
// The network orders any bytes, so a payload that makes no sense is an event,
// never an error.
func (b *book) apply(entry protocol.Entry, call protocol.Call, events io.Writer) {
	b.settle(entry.Settled(), events)
	say, o := sayer(entry, events), order{Account: call.Account, Nonce: call.Nonce}
	if !b.authorize(entry, call, &o, say) {
		return
	}
	switch words := strings.Fields(string(call.Payload)); {
	case len(words) == 2 && words[0] == "cancel" && parse(words[1], &o.Nonce):
		b.take(entry, action{words[0], o}, say) // a cancel applies even after its expiry
	case len(words) == 4 && (words[0] == "buy" || words[0] == "sell") && words[2] == "at" &&
		parse(words[1], &o.Quantity) && parse(words[3], &o.Price) && o.Quantity > 0:
		// After an outage, an order can get its position long after its expiry.
		// Ignore it then, and leave its nonce free for a replacement.
		if entry.Time > entry.ID.UnitExpiry() {
			say("ignored %v: it has expired", o)
		} else if err := b.Spent.add(o.Account, o.Nonce); err != nil {
			say("ignored %v: %v", o, err)
		} else {
			b.take(entry, action{words[0], o}, say)
		}
	default:
		say("ignored %v: not an order", o)
	}
}

// authorize reports whether a call may trade, and gives its order to the key's owner if there
// is one. All of an owner's keys thus share its nonces. It applies grants and revocations itself.
func (b *book) authorize(entry protocol.Entry, call protocol.Call, o *order, say func(string, ...any)) bool {
	m, err := grant.Parse(call.Payload)
	if err == nil {
		err = b.Keys.Apply(entry, call.Account, m)
	}
	switch {
	case errors.Is(err, grant.ErrOtherPayload):
		owner, err := b.Keys.Owner(entry, call.Account)
		if err == nil {
			o.Account = owner
		} else if !errors.Is(err, grant.ErrNoGrant) { // a plain key trades for itself
			say("ignored %v: %v", o, err)
			return false
		}
		return true
	case err != nil:
		say("ignored %v: %v", o, err)
	case m.Revokes():
		say("revoked %x for %x", m.Key[:4], m.Owner[:4])
	default:
		say("granted %x for %x", m.Key[:4], m.Owner[:4])
	}
	return false
}

// take executes an action at once, unless it takes liquidity. The cancel of a
// waiting taker waits behind it, so that a taker cannot back out.
func (b *book) take(entry protocol.Entry, a action, say func(string, ...any)) {
	var waits bool
	switch a.Verb {
	case "buy":
		waits = len(b.Asks) > 0 && b.Asks[0].Price <= a.Order.Price
	case "sell":
		waits = len(b.Bids) > 0 && b.Bids[0].Price >= a.Order.Price
	default:
		waits = slices.ContainsFunc(b.Takers.Held, func(held client.Delayed[action]) bool { return a.Order.is(held.Item.Order) })
	}
	if waits {
		b.Takers.Add(entry, a)
	} else {
		b.execute(a, say)
	}
}

func (b *book) execute(a action, say func(string, ...any)) {
	if a.Verb == "cancel" {
		b.cancel(a.Order, say)
	} else {
		b.place(a.Order, a.Verb, say)
	}
}

func parse(word string, into *uint64) bool {
	value, err := strconv.ParseUint(word, 10, 64)
	if err == nil {
		*into = value
	}
	return err == nil
}

func (b *book) find(o order) (*[]order, int) {
	if i := slices.IndexFunc(b.Bids, o.is); i >= 0 {
		return &b.Bids, i
	}
	return &b.Asks, slices.IndexFunc(b.Asks, o.is)
}

// cancel removes a resting order. A cancel can overtake its order, so if the
// order has not come yet, cancel spends its nonce instead.
func (b *book) cancel(o order, say func(string, ...any)) {
	if side, i := b.find(o); i >= 0 {
		*side = slices.Delete(*side, i, i+1)
		say("cancelled %v", o)
	} else if b.Spent.add(o.Account, o.Nonce) == nil {
		say("cancelled %v in advance", o)
	} else {
		say("nothing to cancel at %v", o)
	}
}

func (b *book) place(o order, verb string, say func(string, ...any)) {
	own, other, beats := &b.Bids, &b.Asks, func(price uint64) bool { return o.Price > price }
	if verb == "sell" {
		own, other, beats = other, own, func(price uint64) bool { return o.Price < price }
	}
	for o.Quantity > 0 && len(*other) > 0 {
		maker := &(*other)[0]
		if maker.Price != o.Price && !beats(maker.Price) {
			break
		}
		quantity := min(o.Quantity, maker.Quantity)
		say("trade %d at %d: %v takes from %v", quantity, maker.Price, o, *maker)
		o.Quantity -= quantity
		if maker.Quantity -= quantity; maker.Quantity == 0 {
			*other = (*other)[1:]
		}
	}
	switch {
	case o.Quantity == 0:
	case len(*own) >= maxResting:
		say("dropped %v: the book is full", o)
	default:
		at := slices.IndexFunc(*own, func(resting order) bool { return beats(resting.Price) })
		if at < 0 {
			at = len(*own)
		}
		*own = slices.Insert(*own, at, o)
		say("resting %v: %s %d at %d", o, verb, o.Quantity, o.Price)
	}
}
