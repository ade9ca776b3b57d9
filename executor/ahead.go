package executor

import (
	"tidewater/executor/internal/flat"
	"tidewater/protocol"
)

// A call follows about ten links through memory, and a large venue waits 100 to 300 ns for each. So the executor takes
// calls in groups, and fetches one link of each at a time, which overlaps the waits. Nothing in this file changes a result.
const groupCalls = 64

// Prefetch starts to bring a value into the processor's cache. It is for [OrdersConfig.Ahead] and Near.
func Prefetch[T any](value *T) { flat.Prefetch(value) }

// guess is what a call will probably touch.
type guess struct {
	owner                  *protocol.PublicKey
	hash                   uint32
	signer, account, order flat.Ref
	nonce                  uint64
}

func (x *Executor) fetchAhead(calls []Call) {
	guesses, signers := x.guesses[:len(calls)], x.nonces.signers
	for i := range calls {
		guesses[i] = guess{owner: &calls[i].Key, hash: flat.Hash(&calls[i].Key)}
		signers.Index.Prefetch(guesses[i].hash)
	}
	for i := range calls {
		g := &guesses[i]
		if g.signer = signers.Index.Guess(g.hash); g.signer != 0 {
			flat.Prefetch(signers.Peek(g.signer))
		}
	}
	for i := range calls {
		if g := &guesses[i]; g.signer != 0 {
			s := &signers.Peek(g.signer).Value
			if x.nonces.prefetch(s); !flat.Same(&s.Owner, &calls[i].Key) && s.Owner != (protocol.PublicKey{}) {
				g.owner, g.hash = &s.Owner, flat.Hash(&s.Owner)
			}
		}
	}
	if x.orders != nil {
		x.orders.fetchAhead(calls, guesses)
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

func (o *Orders[T]) fetchAhead(calls []Call, guesses []guess) {
	for i := range guesses {
		o.accounts.Index.Prefetch(guesses[i].hash)
		if guesses[i].nonce = calls[i].Nonce; o.config.Ahead != nil {
			guesses[i].nonce = o.config.Ahead(&calls[i])
		}
	}
	for i := range guesses {
		g := &guesses[i]
		if g.account = o.accounts.Index.Guess(g.hash); g.account != 0 {
			flat.Prefetch(o.accounts.Peek(g.account))
		}
		g.hash = nonceHash(g.owner, g.nonce)
		o.byNonce.Prefetch(g.hash)
	}
	for i := range guesses {
		if g := &guesses[i]; g.account != 0 {
			if g.order = o.byNonce.Guess(g.hash); g.order != 0 {
				flat.Prefetch(o.open.Peek(g.order))
			} else if newest := o.accounts.Peek(g.account).Value.Newest; newest != 0 {
				flat.Prefetch(&o.open.Peek(newest).newer)
			}
		}
	}
	for i := range guesses {
		if ref := guesses[i].order; ref != 0 {
			o.Prefetch(o.open.Peek(ref))
		}
	}
	o.open.PrefetchFree(len(calls) / 8)
	o.accounts.PrefetchFree(len(calls) / 16)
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

// fetchTakers fetches the takers that are a few releases away.
func (o *Orders[T]) fetchTakers() {
	if w := o.waiting.Peek(24); w != nil {
		flat.Prefetch(w)
	}
	if w := o.waiting.Peek(12); w != nil && w.Taker != 0 {
		flat.Prefetch(o.open.Peek(w.Taker))
	}
	if w := o.waiting.Peek(4); w != nil && w.Taker != 0 {
		o.Prefetch(o.open.Peek(w.Taker))
	}
}
