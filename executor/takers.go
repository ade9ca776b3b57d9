package executor

import (
	"errors"
	"math"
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

// waiter is a held taker or an order to revisit, or else a cancel of Name that waits behind a taker.
type waiter struct {
	Time     protocol.Stamp
	Position uint64
	Name     Name
	Taker    flat.Ref
}

// served is the Taker of a cancel that has taken effect before its turn.
const served flat.Ref = math.MaxUint32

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

// Revisit lets Release leave what is left of its taker open for one more delay, which covers every call so far. Then OrdersConfig.Revisited
// gets it, if it is still open. Its cancel waits for nothing meanwhile. Call it at most once in a Release, and only for that taker.
func (o *Orders[T]) Revisit(order *Order[T]) {
	o.waiting.Push(waiter{Time: o.x.state.Time, Position: order.Position, Taker: order.id}) // in the room that the taker has left
}

// doom makes the cancel of a held taker wait behind it, so that a taker cannot back out.
func (o *Orders[T]) doom(order *Order[T]) {
	if !order.doomed {
		order.doomed = true
		o.setFirstCancel(order.id, o.waiting.Len())
	}
	o.waiting.Push(waiter{Time: o.x.cause.time, Position: o.x.cause.position, Name: order.Name})
}

func (o *Orders[T]) setFirstCancel(taker flat.Ref, place int) {
	o.firstCancels = append(o.firstCancels, make([]uint32, max(int(taker)+1-len(o.firstCancels), 0))...)
	o.firstCancels[taker] = o.popped + uint32(place)
}

// findFirstCancels rebuilds firstCancels from the queue.
func (o *Orders[T]) findFirstCancels() {
	doomed := map[Name]flat.Ref{}
	for i := range o.waiting.Len() {
		if w := o.waiting.Peek(i); w.Taker == 0 {
			if taker := doomed[w.Name]; taker != 0 {
				o.setFirstCancel(taker, i)
				delete(doomed, w.Name)
			}
		} else if order := o.orderOf(w); order != nil && order.held && order.doomed {
			doomed[order.Name] = w.Taker
		}
	}
}

// orderOf returns a waiter's order for reading, unless it has been closed.
func (o *Orders[T]) orderOf(w *waiter) *Order[T] {
	if w.Taker == served {
		return nil
	}
	if order := o.open.Peek(w.Taker); order.id != 0 && order.Position == w.Position {
		return order
	}
	return nil
}

// settle executes what is due at a settled time. A deadline counts as a taker that is due just then. So the order
// of the steps depends only on the state, and a copy that learns the time in smaller steps takes the same ones.
// Copies get different certificates, so only an entry may show that the rules differ.
func (o *Orders[T]) settle(settled protocol.Stamp, atEntry bool) {
	delay := o.config.Delay
	for x := o.x; ; x.state.Released++ {
		first := o.waiting.Peek(0)
		owner, a := o.switches.first()
		switch {
		case a != nil && (first == nil || a.Deadline <= first.Time+protocol.SpanOf(delay)):
			if x.cause = (cause{a.SetAt, a.Deadline - protocol.SpanOf(delay)}); !protocol.Releases(settled, x.cause.time, delay) {
				return
			}
			if !o.hasPassed(settled, a.Deadline) && (!atEntry || x.NewRules()) {
				return
			}
			o.trip(owner)
		case first != nil && protocol.Releases(settled, first.Time, delay):
			x.cause = cause{first.Position, first.Time}
			o.fetchTakers()
			o.popped++
			o.release(o.waiting.Pop())
		default:
			return
		}
	}
}

// hasPassed reports whether a settled time vouches for a deadline. After a stall, it vouches only for a span past the last entry.
func (o *Orders[T]) hasPassed(settled, deadline protocol.Stamp) bool {
	last := o.x.state.Time
	return deadline <= last+protocol.SpanOf(o.config.Delay) || protocol.Releases(settled, last, (deadline-last).Duration())
}

func (o *Orders[T]) release(w waiter) {
	if w.Taker == 0 {
		if !o.withdraw(&w.Name, false) {
			o.miss(w.Name, false)
		}
		return
	}
	if o.orderOf(&w) == nil {
		return
	}
	order := o.open.At(w.Taker)
	if !order.held {
		if o.config.Revisited != nil {
			o.config.Revisited(order)
		}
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
	if order.doomed && !order.held {
		o.cancelRest(order)
	}
}

// cancelRest cancels what is left of a released taker. It is now a resting order, whose cancel goes before all the takers that still wait.
func (o *Orders[T]) cancelRest(order *Order[T]) {
	if o.x.NewRules() {
		first := o.waiting.At(int(o.firstCancels[order.id] - o.popped))
		first.Taker, o.x.cause = served, cause{first.Position, first.Time}
		o.cancel(order)
	}
}

func (o *Orders[T]) forget() { o.early.forget() }
