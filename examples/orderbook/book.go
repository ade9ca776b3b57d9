package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"tidewater/client"
	"tidewater/grant"
	"tidewater/protocol"
)

// maxResting bounds each side of the book.
const maxResting = 10_000

// order is a resting limit order. Its account, key and nonce name it.
type order struct {
	Account protocol.PublicKey `json:"account"`
	// Key is the granted key that signed. It is zero for a plain key, and in what release 0.6.0 saved.
	Key      protocol.PublicKey `json:"key,omitzero"`
	Nonce    uint64             `json:"nonce"`
	Quantity uint64             `json:"quantity"`
	Price    uint64             `json:"price"`
	Position uint64             `json:"position"`
}

func (o order) String() string { return fmt.Sprintf("%x/%d", o.Account[:4], o.Nonce) }

func (o order) name() order { return order{Account: o.Account, Key: o.Key, Nonce: o.Nonce} }

func (o order) granted() bool { return o.Key != protocol.PublicKey{} }

// signer returns the key whose nonce the order has.
func (o order) signer() protocol.PublicKey { return cmp.Or(o.Key, o.Account) }

func (o order) sharesNonce(other order) bool {
	return o.Account == other.Account && o.Nonce == other.Nonce
}

// is reports whether two names may mean one order. A name with no key stands for any.
func (o order) is(other order) bool {
	return o.sharesNonce(other) && (o.Key == other.Key || !o.granted() || !other.granted())
}

// book matches by price, then by position. It depends on nothing but the feed,
// so every copy of it agrees.
type book struct {
	// Each side is sorted best first.
	Bids []order `json:"bids"`
	Asks []order `json:"asks"`
	// Spent has each key's nonces that can place no more orders.
	Spent spent `json:"spent,omitempty"`
	// Guests is like Spent, for the keys that it has no room for.
	Guests spent `json:"guests,omitempty"`
	// Early has each account's cancels that came before another key's order.
	Early map[protocol.PublicKey][]earlyCancel `json:"early,omitempty"`
	// Takers has the orders that would have traded as they came, and their cancels.
	Takers client.Delay[action] `json:"takers"`
	// Time is that of the last entry.
	Time protocol.Stamp `json:"time"`
	// Keys has the keys that trade for an Ethereum key or a passkey.
	Keys grant.Table `json:"keys"`
}

func newBook() book { return book{Takers: client.Delay[action]{Length: takerDelay}} }

func sayer(entry protocol.Entry, events io.Writer) func(string, ...any) {
	return func(format string, arguments ...any) {
		fmt.Fprintf(events, "%d %s\n", entry.Position, fmt.Sprintf(format, arguments...))
	}
}

// apply executes one call, and writes a line to events for each effect.
// The network orders any bytes, so a payload that makes no sense is an event,
// never an error.
func (b *book) apply(entry protocol.Entry, call protocol.Call, events io.Writer) {
	b.settle(entry.Settled(), events)
	b.advance(entry.Time)
	say, o := sayer(entry, events), order{Account: call.Account, Nonce: call.Nonce, Position: entry.Position}
	if !b.authorize(entry, call, &o, say) {
		return
	}
	var key protocol.PublicKey
	switch words := strings.Fields(string(call.Payload)); {
	case len(words) == 2 && words[0] == "cancel" && parse(words[1], &o.Nonce):
		b.cancel(entry, o, call.Nonce, say) // a cancel applies even after its expiry
	case o.granted() && len(words) == 4 && words[0] == "cancel" && words[2] == "of" &&
		parse(words[1], &o.Nonce) && key.UnmarshalText([]byte(words[3])) == nil:
		b.cancelOf(entry, o, key, say)
	case len(words) == 4 && (words[0] == "buy" || words[0] == "sell") && words[2] == "at" &&
		parse(words[1], &o.Quantity) && parse(words[3], &o.Price) && o.Quantity > 0:
		// After an outage, an order can get its position long after its expiry.
		// Ignore it then, and leave its nonce free for a replacement.
		if entry.Time > entry.ID.UnitExpiry() {
			say("ignored %v: it has expired", o)
		} else if err := b.spend(o); err != nil {
			say("ignored %v: %v", o, err)
		} else if b.isCancelledEarly(o) {
			say("ignored %v: it was cancelled in advance", o)
		} else {
			b.take(entry, action{Verb: words[0], Order: o}, say)
		}
	default:
		say("ignored %v: not an order", o)
	}
}

// authorize reports whether a call may trade, and gives its order to the key's owner if there
// is one. It applies grants and revocations itself.
func (b *book) authorize(entry protocol.Entry, call protocol.Call, o *order, say func(string, ...any)) bool {
	m, err := grant.Parse(call.Payload)
	if err == nil {
		err = b.applyGrant(entry, call.Account, m)
	}
	switch {
	case errors.Is(err, grant.ErrOtherPayload):
		owner, err := b.Keys.Owner(entry, call.Account)
		if err == nil {
			o.Account, o.Key = owner, call.Account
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

var errTraded = errors.New("the key has traded for itself, so grant a fresh one")

// applyGrant refuses to give an owner a key that has an account, since the key could then no longer cancel that account's orders.
func (b *book) applyGrant(entry protocol.Entry, sender protocol.PublicKey, m *grant.Message) error {
	if _, err := b.Keys.Owner(entry, m.Key); errors.Is(err, grant.ErrNoGrant) && !m.Revokes() && b.hasAccount(m.Key) {
		return errTraded
	}
	return b.Keys.Apply(entry, sender, m)
}

func parse(word string, into *uint64) bool {
	value, err := strconv.ParseUint(word, 10, 64)
	if err == nil {
		*into = value
	}
	return err == nil
}

// sides returns the side on which an order would rest, and the side that it would take from.
func (b *book) sides(a action) (own, other *[]order) {
	if a.Verb == "buy" {
		return &b.Bids, &b.Asks
	}
	return &b.Asks, &b.Bids
}

// rest puts an order that crosses no other on its side. A full side drops its worst order.
func (b *book) rest(a action, say func(string, ...any)) {
	own, _ := b.sides(a)
	at := slices.IndexFunc(*own, a.beats)
	if at < 0 {
		at = len(*own)
	}
	if *own = slices.Insert(*own, at, a.Order); at < maxResting {
		say("resting %v: %s %d at %d", a.Order, a.Verb, a.Order.Quantity, a.Order.Price)
	}
	if len(*own) > maxResting {
		say("dropped %v: the book is full", (*own)[maxResting])
		*own = (*own)[:maxResting]
	}
}
