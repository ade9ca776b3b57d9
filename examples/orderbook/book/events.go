package book

import (
	"encoding/binary"

	"tidewater/executor"
	"tidewater/grant"
	"tidewater/protocol"
)

// The values of a kind are stored, so new ones go last.
type kind uint8

const (
	// These are about an open order.
	resting kind = iota
	took
	made
	cancelled
	dropped

	rejected
	missed
	cancelledInAdvance
	granted
	revoked
	cancellingAll
	switchSet
	switchTripped
)

func (k kind) hasOrder() bool { return k <= dropped }

// event is what the book tells an owner. It is stored as
//
//	kind:u8, nonce:u64, has a key:u8, [key[32]], quantity:uvarint, [order], [maker[4], its nonce:u64], reason
//	order = market:u16, sells:u8, position:uvarint, price:uvarint, left:uvarint
//
// It has the order if its kind does, and the maker if the order took.
type event struct {
	kind  kind
	nonce uint64
	key   protocol.PublicKey // zero unless it is a granted one
	// quantity is what traded, or a switch's milliseconds.
	quantity uint64

	market                Market
	sells                 bool
	position, price, left uint64

	maker      [4]byte
	makerNonce uint64
	reason     string
}

func (e *event) append(b []byte) []byte {
	hasKey := e.key != protocol.PublicKey{}
	if b = protocol.AppendFlag(binary.BigEndian.AppendUint64(append(b, byte(e.kind)), e.nonce), hasKey); hasKey {
		b = append(b, e.key[:]...)
	}
	if b = binary.AppendUvarint(b, e.quantity); e.kind.hasOrder() {
		b = protocol.AppendFlag(binary.BigEndian.AppendUint16(b, uint16(e.market)), e.sells)
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, e.position), e.price), e.left)
	}
	if e.kind == took {
		b = binary.BigEndian.AppendUint64(append(b, e.maker[:]...), e.makerNonce)
	}
	return append(b, e.reason...)
}

// read undoes append.
func (e *event) read(data []byte) {
	r := protocol.NewReader(data)
	if e.kind, e.nonce = kind(r.Uint8()), r.Uint64(); r.Flag() {
		e.key = protocol.PublicKey(r.Hash())
	}
	if e.quantity = r.Uvarint(); e.kind.hasOrder() {
		e.market, e.sells = Market(r.Uint16()), r.Flag()
		e.position, e.price, e.left = r.Uvarint(), r.Uvarint(), r.Uvarint()
	}
	if e.kind == took {
		copy(e.maker[:], r.Bytes(len(e.maker)))
		e.makerNonce = r.Uint64()
	}
	e.reason = string(r.Bytes(r.Len()))
}

func (b *Book) tell(name *executor.Name, e *event) {
	if e.nonce = name.Nonce; name.Key != name.Owner {
		e.key = name.Key
	}
	b.scratch = e.append(b.scratch[:0])
	b.Emit(name.Owner, b.scratch)
}

func (b *Book) tellOrder(o *order, e *event) {
	e.market, e.sells, e.position, e.left = o.Data.Market, o.Data.Sells, o.Position, o.Data.Quantity
	if e.kind != took {
		e.price = o.Data.Price
	}
	b.tell(&o.Name, e)
}

func (b *Book) tellTrade(taker, maker *order, quantity uint64) {
	b.tellOrder(taker, &event{kind: took, quantity: quantity, price: maker.Data.Price, maker: [4]byte(maker.Owner[:]), makerNonce: maker.Nonce})
	b.tellOrder(maker, &event{kind: made, quantity: quantity})
}

func (b *Book) reject(call *executor.Call, why error) {
	b.tell(nameOf(call), &event{kind: rejected, reason: why.Error()})
}

func (b *Book) tellMiss(name executor.Name, inAdvance bool) {
	if inAdvance {
		b.tell(&name, &event{kind: cancelledInAdvance})
	} else {
		b.tell(&name, &event{kind: missed})
	}
}

func (b *Book) tellGrant(call *executor.Call, m *grant.Message) {
	e := event{kind: granted}
	if m.Revokes() {
		e.kind = revoked
	}
	b.tell(&executor.Name{Owner: m.Owner, Key: m.Key, Nonce: call.Nonce}, &e)
}
