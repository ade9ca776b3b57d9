package executor

import (
	"tidewater/executor/internal/flat"
	"tidewater/protocol"
)

// A call follows about ten links through memory, and a large venue waits 100 to 300 ns for each. So calls pass through a
// short line, and each step in it fetches one more link while an earlier call executes. Nothing in this file changes a result.
const lineSteps = 5

// lineCall is a call in the line, with what it will probably touch.
type lineCall struct {
	Call
	owner               *protocol.PublicKey
	ownerHash, nameHash uint32
	key, account, order flat.Ref
}

// line has its calls by position. It is zero between pages.
type line [8]lineCall

func (l *line) at(position uint64) *lineCall { return &l[position%uint64(len(l))] }

// Prefetch starts to bring a value into the processor's cache. It is for [OrdersConfig.Ahead] and Near.
func Prefetch[T any](value *T) { flat.Prefetch(value) }

// fetchAhead takes each call in the line one step further, up to the newest.
func (x *Executor) fetchAhead(newest uint64) {
	signers := x.nonces.signers
	c := x.line.at(newest)
	c.owner, c.ownerHash, c.key, c.account, c.order = &c.Key, flat.HashWith(&c.Key, 0), 0, 0, 0
	signers.Index.Prefetch(c.ownerHash)

	c = x.line.at(newest - 1)
	if c.key = signers.Index.Guess(c.ownerHash); c.key != 0 {
		flat.Prefetch(signers.Peek(c.key))
	}
	if c = x.line.at(newest - 2); c.key != 0 {
		s := &signers.Peek(c.key).Value
		if x.nonces.prefetch(s); s.Until != 0 && !flat.Same(&s.Owner, &c.Key) {
			c.owner, c.ownerHash = &s.Owner, flat.HashWith(&s.Owner, 0)
		}
	}
	if x.orders != nil {
		x.orders.fetchAhead(&x.line, newest-2)
	}
}

func (n *nonces) prefetch(s *signer) {
	switch {
	case s.Count == nonceWindow:
		flat.Prefetch(&n.many.Peek(s.Block)[s.Oldest])
	case s.Count > someNonces:
		flat.Prefetch(&n.many.Peek(s.Block)[s.Count-1])
	case s.Count > fewNonces:
		flat.Prefetch(&n.some.Peek(s.Block)[s.Count-1])
	}
}

func (o *Orders[T]) fetchAhead(l *line, newest uint64) {
	if c := l.at(newest); c.Payload != nil {
		nonce := c.Nonce
		if o.config.Ahead != nil {
			nonce = o.config.Ahead(&c.Call)
		}
		if c.nameHash = nonceHash(c.owner, nonce); nonce == c.Nonce { // it may place an order
			o.accounts.Index.Prefetch(c.ownerHash)
		} else {
			c.ownerHash = 0
		}
		o.byNonce.Prefetch(c.nameHash)
	}
	if c := l.at(newest - 1); c.ownerHash == 0 {
		if c.order = o.byNonce.Guess(c.nameHash); c.order != 0 {
			flat.Prefetch(o.open.Peek(c.order))
		}
	} else if c.account = o.accounts.Index.Guess(c.ownerHash); c.account != 0 {
		flat.Prefetch(o.accounts.Peek(c.account))
	}
	if c := l.at(newest - 2); c.order != 0 {
		o.Prefetch(o.open.Peek(c.order))
	} else if c.account != 0 {
		if ref := o.accounts.Peek(c.account).Value.Newest; ref != 0 {
			flat.Prefetch(&o.open.Peek(ref).newer)
		}
	}
}

// Prefetch starts to fetch what closing an order touches, and calls Near. It only saves time.
func (o *Orders[T]) Prefetch(order *Order[T]) {
	if order.id == 0 {
		return
	}
	o.byNonce.Prefetch(nonceHash(&order.Owner, order.Nonce))
	if order.newer != 0 {
		flat.Prefetch(&o.open.Peek(order.newer).older)
	} else if flat.Prefetch(o.accounts.Peek(order.account)); order.older == 0 {
		o.accounts.Index.Prefetch(flat.Hash(&order.Owner))
	}
	if order.older != 0 {
		flat.Prefetch(&o.open.Peek(order.older).newer)
	}
	if o.config.Near != nil {
		o.config.Near(order)
	}
}

// PrefetchData starts to fetch an order's Data, unless the ID is zero. Unlike Get, it does not wait for the memory.
func (o *Orders[T]) PrefetchData(id OrderID) {
	if id != 0 {
		flat.Prefetch(&o.open.Peek(flat.Ref(id)).Data)
	}
}

// fetchTakers fetches the takers that are a few releases away.
func (o *Orders[T]) fetchTakers() {
	if w := o.waiting.Peek(12); w != nil {
		flat.Prefetch(w)
	}
	if w := o.waiting.Peek(6); w != nil && w.Taker != 0 && w.Taker != served {
		flat.Prefetch(o.open.Peek(w.Taker))
	}
	if w := o.waiting.Peek(2); w != nil && w.Taker != 0 && w.Taker != served {
		o.Prefetch(o.open.Peek(w.Taker))
	}
}
