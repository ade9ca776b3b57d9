package client

import (
	"context"
	"errors"
	"slices"

	"tidewater/protocol"
)

// Ticket stands for the calls of one Send, which share a bundle. It is safe for concurrent use.
type Ticket struct {
	stream *Stream
	nonces []uint64    // one for each call
	offset int         // of its first call in the bundle
	bundle protocol.ID // set under the stream's lock
	done   func([]Outcome)

	ended    chan struct{}
	outcomes []Outcome // set before ended is closed
}

func newTicket(s *Stream, done func([]Outcome)) *Ticket {
	return &Ticket{stream: s, done: done, ended: make(chan struct{})}
}

// carry notes t's calls, which have their nonces by now.
func (t *Ticket) carry(calls []Call) {
	t.nonces = make([]uint64, len(calls))
	for i, call := range calls {
		t.nonces[i] = call.Nonce
	}
}

// Nonces returns the nonce of each call, by which a venue may name an order.
func (t *Ticket) Nonces() []uint64 { return slices.Clone(t.nonces) }

// end picks t's outcomes out of the whole bundle's.
func (t *Ticket) end(outcomes []Outcome) {
	t.outcomes = slices.Clone(outcomes[t.offset:][:len(t.nonces)])
	for i := range t.outcomes {
		t.outcomes[i].Index = i
	}
	close(t.ended)
	if t.done != nil {
		t.done(t.outcomes)
	}
}

func (t *Ticket) hasEnded() bool {
	select {
	case <-t.ended:
		return true
	default:
		return false
	}
}

// link sends t's calls if they are still gathering, so that they have IDs.
func (t *Ticket) link() {
	s := t.stream
	s.mu.Lock()
	if t.bundle == (protocol.ID{}) {
		s.release(s.pack(nil))
	} else {
		s.mu.Unlock()
	}
}

// IDs returns the ID of each call. An ID depends on the whole bundle, so calls that are still gathering leave now.
func (t *Ticket) IDs() []protocol.ID {
	t.link()
	ids := make([]protocol.ID, len(t.nonces))
	for i := range ids {
		ids[i] = t.bundle.Call(t.offset + i)
	}
	return ids
}

// Wait returns the outcome of each call, and the first of their errors. Ending ctx recalls nothing:
// each call then has an *UnknownError, and a later Wait may know more.
func (t *Ticket) Wait(ctx context.Context) ([]Outcome, error) {
	select {
	case <-t.ended:
	case <-ctx.Done():
	}
	if t.hasEnded() {
		return slices.Clone(t.outcomes), t.outcomes[0].Err
	}
	outcomes := make([]Outcome, len(t.nonces))
	for i, id := range t.IDs() {
		outcomes[i] = Outcome{Index: i, ID: id, Err: &UnknownError{ID: id, Cause: ctx.Err()}}
	}
	return outcomes, outcomes[0].Err
}

// undecided returns the predecessor that a bundle must name to come after
// t's calls. It returns zero if their outcomes are already final.
func (t *Ticket) undecided() protocol.ID {
	if t == nil || t.hasEnded() && !errors.Is(t.outcomes[0].Err, ErrUnknown) {
		return protocol.ID{}
	}
	t.link()
	return t.bundle
}
