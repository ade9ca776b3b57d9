package executor

import (
	"errors"

	"tidewater/executor/internal/flat"
	"tidewater/protocol"
)

// Cancel cancels the sender's order with a nonce, even if the call has expired. If a granted key has not used
// the nonce, it means the orders with that nonce of the owner's other keys, unless both count their nonces.
// A cancel can overtake its order, which it then stops.
func (o *Orders[T]) Cancel(call *Call, nonce uint64) {
	own, anyKeys := Name{call.Owner, call.Key, nonce}, Name{Owner: call.Owner, Nonce: nonce}
	if o.withdraw(&own, true) {
		return
	}
	used := o.x.checkSpent(&call.Key, nonce)
	// Counters of two keys overlap, and default nonces hardly ever do.
	others := call.Granted() && (used == nil || errors.Is(used, ErrNonceTooLow) && isDefault(nonce))
	if others && o.withNonce(&anyKeys) != 0 && o.mayBeOwnCounter(call, nonce) && o.x.NewRules() {
		others = false
	}
	if others && o.withdraw(&anyKeys, true) {
		return
	}
	early := others && o.x.nonces.isFresh(nonce) && o.early.add(anyKeys)
	// A nonce above the cancel's own may be another key's. Spent, it would push the sender's window past its next orders.
	if others && isDefault(nonce) && nonce > call.Nonce {
		early = early || o.early.add(own)
	} else if o.x.spend(call, nonce) == nil {
		early = true
	}
	o.miss(own, early)
}

// mayBeOwnCounter reports whether a nonce may be that of an order of the call's own key, which is late or was never ordered.
func (o *Orders[T]) mayBeOwnCounter(call *Call, nonce uint64) bool {
	return !isDefault(nonce) && (o.x.usesCounters(call) || !isDefault(call.Nonce) && nonce < call.Nonce)
}

// CancelOf is Cancel for only one key's order. That key must trade for the call's owner.
func (o *Orders[T]) CancelOf(call *Call, nonce uint64, key protocol.PublicKey) {
	name := Name{call.Owner, key, nonce}
	switch {
	case o.withdraw(&name, true):
	case key == call.Key:
		o.miss(name, o.x.spend(call, nonce) == nil)
	default:
		o.miss(name, call.Granted() && o.x.checkSpent(&key, nonce) == nil && o.early.add(name))
	}
}

// CancelAll cancels every open order of the call's owner, newest first, even if the call has expired. It stops none that is yet to come.
func (o *Orders[T]) CancelAll(call *Call) {
	if account := o.accounts.Find(&call.Owner); account != 0 {
		o.sweep(account)
	}
}

// sweep passes each held taker only once, so that repeating it costs nothing.
func (o *Orders[T]) sweep(account flat.Ref) {
	for ref := o.accounts.Peek(account).Value.Newest; ref != 0 && !o.open.Peek(ref).swept; {
		order := o.open.At(ref)
		if ref = order.older; !order.held {
			o.cancel(order)
		} else if order.swept = true; !order.doomed {
			o.doom(order)
		}
	}
}

// withdraw cancels the orders that a name means, and reports whether there were any. Besides each taker's
// first cancel it queues at most one, or a few calls that name many keys' takers could fill the queue.
func (o *Orders[T]) withdraw(name *Name, heldToo bool) (found bool) {
	mayRepeat := o.waiting.Len() < maxWaiting
	for ref := o.withNonce(name); ref != 0; {
		order := o.open.At(ref)
		if ref = order.twin; !name.means(&order.Name) || order.held && !heldToo {
			continue
		}
		if found = true; !order.held {
			o.cancel(order)
		} else if mayRepeat || !order.doomed {
			o.doom(order)
			mayRepeat = false
		}
	}
	return found
}

func (o *Orders[T]) cancel(order *Order[T]) {
	if o.config.Cancelled != nil {
		o.config.Cancelled(order)
	}
	o.Close(order)
}

func (o *Orders[T]) miss(name Name, inAdvance bool) {
	if o.config.Missed != nil {
		o.config.Missed(name, inAdvance)
	}
}
