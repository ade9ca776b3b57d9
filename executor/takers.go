package executor

import (
	"errors"
	"time"

	"tidewater/executor/internal/flat"
	"tidewater/protocol"
)

// defaultDelay is longer than a broadcast takes round the world. So a cancel that
// is sent before a taker is also applied before that taker.
const defaultDelay = 200 * time.Millisecond

// maxWaiting bounds the takers and cancels that wait. Past it, only each taker's first cancel is added.
const maxWaiting = 1 << 20

// ErrTooManyTakers is Hold's only error.
var ErrTooManyTakers = errors.New("too many takers wait")

// waiter is a held taker, or else a cancel of Name that waits behind one.
type waiter struct {
	Time     protocol.Stamp
	Position uint64
	Name     Name
	Taker    flat.Ref
}

// Hold delays an order that the current call has just placed, and that would take liquidity. Any cancel that
// every honest operator had received within the delay then goes first. If it fails, it closes the order.
func (o *Orders[T]) Hold(order *Order[T]) error {
	if o.waiting.Len() >= maxWaiting {
		o.Close(order)
		return ErrTooManyTakers
	}
	order.held = true
	o.waiting.Push(waiter{Time: o.x.cause.time, Position: order.Position, Taker: order.id})
	return nil
}

// doom makes the cancel of a held taker wait behind it, so that a taker cannot back out.
func (o *Orders[T]) doom(order *Order[T]) {
	order.doomed = true
	o.waiting.Push(waiter{Time: o.x.cause.time, Position: o.x.cause.position, Name: order.Name})
}

// settle executes what is due at a settled time. A deadline counts as a taker that is due just then. So the order
// of the steps depends only on the state, and a copy that learns the time in smaller steps takes the same ones.
func (o *Orders[T]) settle(settled protocol.Stamp) {
	delay := o.config.Delay
	for x := o.x; ; x.state.Released++ {
		first := o.waiting.Peek(0)
		owner, a := o.switches.first()
		switch {
		case a != nil && (first == nil || a.Deadline <= first.Time+protocol.SpanOf(delay)):
			if x.cause = (cause{a.SetAt, a.Deadline - protocol.SpanOf(delay)}); !protocol.Releases(settled, x.cause.time, delay) {
				return
			}
			o.trip(owner)
		case first != nil && protocol.Releases(settled, first.Time, delay):
			x.cause = cause{first.Position, first.Time}
			o.fetchTakers()
			o.release(o.waiting.Pop())
		default:
			return
		}
	}
}

func (o *Orders[T]) release(w waiter) {
	if w.Taker == 0 {
		if !o.withdraw(&w.Name, false) {
			o.miss(w.Name, false)
		}
		return
	}
	order := o.open.At(w.Taker)
	if !order.held || order.Position != w.Position { // the venue has closed it
		return
	}
	if order.held = false; order.swept {
		order.swept = false
		o.unlist(order)
		o.list(order)
	}
	if o.config.Release != nil {
		o.config.Release(order)
	}
}

func (o *Orders[T]) forget() { o.early.forget() }
