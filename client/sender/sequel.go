package sender

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/protocol"
)

// Any operator that has a transaction's bytes can list them until the expiry. So refusals end only the sending. The caller
// then waits in a sequel: a flight that awaits the receipt, or the proof that there will be none. A sequel is not in the
// queue, and asks nothing of the nodes before the expiry. It keeps no body.

// sequelItems is how many transactions of one flight share a sequel.
const sequelItems = 64

// sequel is a Flight's state for transactions that are no longer being sent.
type sequel struct {
	origin uint64 // the call that sent them
	// floor was the oldest open call as it began. The positions from there on are kept, to tell whether its own are in order.
	floor uint64
	// forAll means that they were meant for all operators.
	forAll bool
	causes map[int32]error // by index
}

// unansweredError ends the sending of an item that has expired. It holds the outcome to give if no proof comes.
type unansweredError struct{ error }

// provableAfter returns when an unanswered item of f is worth a sequel, counted from its expiry. If it was sent,
// its receipt is probably only late, and every node that is asked would send one. But a node may have said that it has
// expired, or others may wait for its turn to end.
func (f *Flight) provableAfter() protocol.Stamp {
	if f.wrote == nil || slices.Contains(f.refusals, protocol.CodeExpired) || slices.ContainsFunc(f.items, func(it item) bool { return it.hasTurn() && len(it.turn.line.waiting) > 0 }) {
		return 0
	}
	return protocol.SpanOf(defaultPatience / 2)
}

// undecided reports whether err ends the sending of an item whose caller is still owed its true outcome.
func (s *Sender) undecided(it *item, err error) bool {
	f := it.flight
	if _, ok := errors.AsType[unansweredError](err); ok {
		return true
	}
	if err == nil || s.config.EndOnRefusal || f.needsProof() || f.unasked || f.wrote == nil || it.id.Expiry() > s.furthest(f.born) {
		return false
	}
	refused, _ := errors.AsType[*RefusedError](err)
	return refused != nil && refused.Count > 0
}

// furthest returns the last expiry that is worth waiting for at a time.
func (s *Sender) furthest(clock protocol.Stamp) protocol.Stamp {
	return clock + s.genesis.Params.MaxExpiry + protocol.SpanOf(MaxSkew-s.clock.skew)
}

// awaitInSequel returns the item that takes over the caller and the turn of one that is ending.
func (s *Sender) awaitInSequel(it *item, cause error) *item {
	f, next := it.flight, it.flight.lastSequel
	if next == nil || next.open == 0 || len(next.items) == cap(next.items) {
		next = &Flight{
			awaiting: true, done: f.done, base: f.base, items: make([]item, 0, min(f.open, sequelItems)), firstExpiry: f.firstExpiry, lastExpiry: f.lastExpiry,
			sequel: &sequel{origin: f.call, floor: s.queue.oldest.call, forAll: f.forAll(), causes: map[int32]error{}},
		}
		next.begin(f.created, f.born)
		f.lastSequel, s.sequels = next, append(s.sequels, next)
	}
	for _, l := range s.links {
		it.noteReach(l)
	}
	next.items = append(next.items, item{flight: next, index: it.index, id: it.id, ranked: it.ranked, hearers: it.hearers})
	next.sequel.causes[it.index] = cause
	next.open++
	s.count(next, 1)
	heir := &next.items[len(next.items)-1]
	if it.hasTurn() && it.turn.exposed {
		it.turn.attach(heir)
	}
	s.await(heir)
	return heir
}

// sweepSequels seeks the proofs of those that have expired, and reports whether any is open.
func (s *Sender) sweepSequels(now time.Time) bool {
	if len(s.sequels) > 0 && now.Sub(s.sequelsSwept) >= protocol.Heartbeat {
		s.sequelsSwept = now
		cutoff := s.Clock(now.Add(-s.config.Patience))
		for _, f := range s.sequels {
			for i := 0; i < len(f.items) && f.firstExpiry < cutoff && now.Sub(f.created) > s.config.Patience; i++ {
				if it := &f.items[i]; !it.ended && !it.callerless && it.id.Expiry() < cutoff {
					s.disappoint(it)
				}
			}
			if f.open > 0 {
				s.seekProof(f, now)
			}
		}
		s.sequels = slices.DeleteFunc(s.sequels, func(f *Flight) bool { return f.open == 0 })
	}
	return len(s.sequels) > 0
}

// disappoint tells the caller of an item in a sequel that its outcome is not known. The item stays open if it has the turn.
func (s *Sender) disappoint(it *item) {
	var err error = &UnknownError{Cause: fmt.Errorf("%w: %w", it.refusal(), ErrNoReceipt)}
	if silence, ok := errors.AsType[unansweredError](it.refusal()); ok {
		err = silence.error
	}
	if !it.hasTurn() {
		s.fail(it, err)
		return
	}
	s.ended.add(it, Outcome{Err: err})
	s.dropCaller(it)
}

// oldestCall returns a call that no open item comes before. Some item must be open.
func (s *Sender) oldestCall() uint64 {
	if len(s.sequels) > 0 {
		return s.sequels[0].sequel.floor
	}
	return s.queue.oldest.call
}

// refusal returns why the item is no longer being sent, or nil if it is not of a sequel.
func (it *item) refusal() error {
	if it.flight.sequel == nil {
		return nil
	}
	return it.flight.sequel.causes[it.index]
}
