package book

import (
	"encoding/hex"
	"strconv"

	"tidewater/executor"
	"tidewater/protocol"
)

// Report is an event in an owner's stream. Amounts and nonces take 64 bits, so they are strings in JSON.
type Report struct {
	Type string `json:"type"`
	// Nonce is that of the order, or else of the call. Key is the granted key that signed it.
	Nonce uint64             `json:"nonce,string"`
	Key   protocol.PublicKey `json:"key,omitzero"`
	// Order is set if the event is about an open order.
	*Order
	// A fill has a Quantity and a Role, which is "taker" or "maker".
	Quantity uint64 `json:"quantity,string,omitzero"`
	Role     string `json:"role,omitzero"`
	// WaitMs is what a dead man's switch was set to.
	WaitMs uint64 `json:"wait_ms,omitzero"`
	Reason string `json:"reason,omitzero"`
}

// Order is the part of a Report that describes an open order.
type Order struct {
	// Placed is the position of the call that placed it.
	Placed uint64 `json:"placed"`
	Market string `json:"market"`
	Side   string `json:"side"`
	// Price is a fill's, or else the order's own.
	Price uint64 `json:"price,string"`
	// Left is how much of it has not traded.
	Left uint64 `json:"left,string"`
}

var typeNames = [...]string{
	resting: "resting", took: "fill", made: "fill", cancelled: "cancelled", dropped: "dropped", rejected: "rejected",
	missed: "nothing_to_cancel", cancelledInAdvance: "cancelled_in_advance", granted: "granted", revoked: "revoked",
	cancellingAll: "cancelling_all", switchSet: "switch_set", switchTripped: "switch_tripped",
}

func (e *event) side() string {
	if e.sells {
		return "sell"
	}
	return "buy"
}

func decode(data []byte) any {
	var e event
	e.read(data)
	r := Report{Type: typeNames[e.kind], Nonce: e.nonce, Key: e.key, Reason: e.reason}
	if e.kind.hasOrder() {
		r.Order = &Order{e.position, string(e.market.append(nil)), e.side(), e.price, e.left}
	}
	switch e.kind {
	case took:
		r.Quantity, r.Role = e.quantity, "taker"
	case made:
		r.Quantity, r.Role = e.quantity, "maker"
	case switchSet:
		r.WaitMs = e.quantity
	}
	return r
}

// line builds a line of the log. Package fmt would take a core at a million lines a second.
type line []byte

func (l line) text(text string) line { return append(l, text...) }

func (l line) number(n uint64) line { return strconv.AppendUint(l, n, 10) }

func (l line) account(account []byte) line { return hex.AppendEncode(l, account[:4]) }

func (l line) name(account []byte, nonce uint64) line {
	return l.account(account).text("/").number(nonce)
}

func (l line) market(m Market) line {
	if m == 0 {
		return l
	}
	return m.append(l.text(" in "))
}

func appendLine(to []byte, told *executor.Event) []byte {
	var e event
	if e.read(told.Data); e.kind == made { // the taker's line tells of the trade
		return to
	}
	l, owner := line(to).number(told.Position), told.Owner[:]
	switch e.kind {
	case resting:
		l = l.text(" resting ").name(owner, e.nonce).text(": ").text(e.side()).text(" ").number(e.left).text(" at ").number(e.price).market(e.market)
	case took:
		l = l.text(" trade ").number(e.quantity).text(" at ").number(e.price).market(e.market).
			text(": ").name(owner, e.nonce).text(" takes from ").name(e.maker[:], e.makerNonce)
	case cancelled:
		l = l.text(" cancelled ").name(owner, e.nonce)
	case dropped:
		l = l.text(" dropped ").name(owner, e.nonce).text(": ").text(e.reason)
	case rejected:
		l = l.text(" ignored ").name(owner, e.nonce).text(": ").text(e.reason)
	case missed:
		l = l.text(" nothing to cancel at ").name(owner, e.nonce)
	case cancelledInAdvance:
		l = l.text(" cancelled ").name(owner, e.nonce).text(" in advance")
	case granted, revoked:
		l = l.text(" ").text(typeNames[e.kind]).text(" ").account(e.key[:]).text(" for ").account(owner)
	case cancellingAll:
		l = l.text(" cancelling all of ").account(owner)
	case switchSet:
		l = l.text(" set the switch of ").account(owner).text(" to ").number(e.quantity).text(" ms")
	case switchTripped:
		l = l.text(" tripped the switch of ").account(owner)
	}
	return l.text("\n")
}
