package client

import (
	"context"
	"errors"
	"slices"
	"sync"

	"tidewater/protocol"
)

// Ticket stands for the calls of one Send. It is safe for concurrent use.
type Ticket struct {
	stream *Stream
	parts  []*part // one for each bundle
	done   func([]Outcome)
	ended  chan struct{}

	mu       sync.Mutex
	outcomes []Outcome // those with no ID are open
	open     int
}

// part is the count calls of a Ticket that share one bundle. They start at
// index first in the ticket, and at index offset in the bundle.
type part struct {
	ticket               *Ticket
	first, count, offset int
	bundle               protocol.ID // set under the stream's lock
}

func newTicket(s *Stream, calls int, done func([]Outcome)) *Ticket {
	return &Ticket{stream: s, done: done, ended: make(chan struct{}), outcomes: make([]Outcome, calls), open: calls}
}

func (t *Ticket) addPart(first, count, offset int) *part {
	p := &part{ticket: t, first: first, count: count, offset: offset}
	t.parts = append(t.parts, p)
	return p
}

// end picks p's outcomes out of the whole bundle's. The last part to end also
// ends the ticket.
func (p *part) end(outcomes []Outcome) {
	t := p.ticket
	t.mu.Lock()
	for i, outcome := range outcomes[p.offset:][:p.count] {
		outcome.Index = p.first + i
		t.outcomes[outcome.Index] = outcome
	}
	t.open -= p.count
	last := t.open == 0
	t.mu.Unlock()
	if !last {
		return
	}
	if close(t.ended); t.done != nil {
		t.done(t.outcomes)
	}
}

// link sends any of t's calls that are still gathering, so that all have IDs.
func (t *Ticket) link() {
	s := t.stream
	if s.mu.Lock(); t.parts[len(t.parts)-1].bundle == (protocol.ID{}) {
		s.release(s.pack(nil))
	} else {
		s.mu.Unlock()
	}
}

// IDs returns the ID of each call. An ID depends on the whole bundle, so calls that are still gathering leave now.
func (t *Ticket) IDs() []protocol.ID {
	t.link()
	ids := make([]protocol.ID, 0, len(t.outcomes))
	for _, p := range t.parts {
		for i := range p.count {
			ids = append(ids, p.bundle.Call(p.offset+i))
		}
	}
	return ids
}

// Wait returns the outcome of each call, and the first of their errors. Ending ctx recalls nothing:
// each call that is still open then has an *UnknownError, and a later Wait may know more.
func (t *Ticket) Wait(ctx context.Context) ([]Outcome, error) {
	var ids []protocol.ID
	select {
	case <-t.ended:
	case <-ctx.Done():
		ids = t.IDs()
	}
	t.mu.Lock()
	outcomes := slices.Clone(t.outcomes)
	t.mu.Unlock()
	var first error
	for i := range outcomes {
		if outcomes[i].ID == (protocol.ID{}) {
			outcomes[i] = Outcome{Index: i, ID: ids[i], Err: &UnknownError{ID: ids[i], Cause: ctx.Err()}}
		}
		if first == nil {
			first = outcomes[i].Err
		}
	}
	return outcomes, first
}

// undecided returns the predecessor that a bundle must name to come after all
// of t's calls. It returns zero if their outcomes are already final.
func (t *Ticket) undecided() protocol.ID {
	if t == nil {
		return protocol.ID{}
	}
	t.link()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range slices.Backward(t.parts) {
		switch outcome := &t.outcomes[p.first]; {
		case outcome.ID == protocol.ID{} || errors.Is(outcome.Err, ErrUnknown):
			return p.bundle
		case !errors.Is(outcome.Err, ErrNotSent):
			return protocol.ID{}
		}
	}
	return protocol.ID{}
}
