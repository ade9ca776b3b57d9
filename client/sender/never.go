package sender

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/protocol"
)

var (
	errExpiredUnsent = NotSent(errors.New("it expired before any node could be reached"))
	errNoProof       = protocol.Errorf(protocol.CodeTimeout, "the network has passed its expiry, but the nodes give neither a receipt nor a proof that it has none")
)

// quest is the search for the proofs of a flight that has expired.
type quest struct {
	statements map[protocol.ID][]*protocol.Never // one for each operator
	asked      time.Time                         // when nodes last were
	rounds     int                               // of asking, since there was a sign that they can answer
	passed     time.Time                         // since when the network has been seen past the expiry
}

// PrepareAwait returns a flight, for Start, that sends nothing and awaits the outcomes of IDs of either format:
// a receipt, a NeverError or an UnknownError. It is safe for concurrent use.
func (s *Sender) PrepareAwait(ids []protocol.ID, done func([]Outcome)) (*Flight, error) {
	if len(ids) == 0 || len(ids) > protocol.MaxFrameItems {
		return nil, fmt.Errorf("%d IDs are outside the limit of 1 to %d", len(ids), protocol.MaxFrameItems)
	}
	f := &Flight{awaiting: true, aside: true, done: done, items: make([]item, len(ids)), open: len(ids), firstExpiry: protocol.MaxStamp}
	for i, id := range ids {
		f.items[i] = item{flight: f, index: int32(i), id: id}
		f.firstExpiry, f.lastExpiry = min(f.firstExpiry, id.UnitExpiry()), max(f.lastExpiry, id.UnitExpiry())
	}
	return f, nil
}

// seekProof asks for statements once f has expired. While the network stands still nobody can sign one, and each node
// that is asked will send the receipts too. So it asks f+1, of whom one will tell, until there is a sign that it has moved on.
// Then it asks 2f+1, of whom f+1 will answer, and after that all, each second.
func (s *Sender) seekProof(f *Flight, now time.Time) {
	clock := s.Clock(now)
	switch {
	case clock <= f.firstExpiry || f.unasked:
		return
	case f.unsent() && f.lapsed(clock):
		s.failAll(f, errExpiredUnsent)
		return
	}
	q := f.seeking()
	if s.view.time <= f.lastExpiry {
		q.passed = time.Time{}
	} else if q.passed = cmp.Or(q.passed, now); s.giveUpProof(f, now.Sub(q.passed)) {
		return
	}
	nodes, again := len(s.links), now.Sub(q.asked) >= alarmAfter
	switch sign := len(q.statements) > 0 || s.view.time > f.firstExpiry; {
	case sign && q.rounds == 0:
		nodes, q.rounds = 2*s.Vouchers()-1, 1
	case sign && again:
		q.rounds++
	case !sign && again && (clock-f.firstExpiry).Duration() > alarmAfter && (q.asked.IsZero() || s.upset.After(q.asked)):
		nodes = s.Vouchers()
	default:
		return
	}
	q.asked = now
	for _, number := range s.Ranked(now)[:min(nodes, len(s.links))] {
		s.links[number].watch(f)
	}
}

func (f *Flight) seeking() *quest {
	if f.quest == nil {
		f.quest = new(quest)
	}
	return f.quest
}

// giveUpProof ends the wait for f, if the network passed its expiry long enough ago.
// The nodes have then pruned that part of the feed, or take no bundles, or are followers that pass on no statements.
func (s *Sender) giveUpProof(f *Flight, waited time.Duration) bool {
	disabled := f.bundle != nil && f.bundle.refusal == protocol.CodeNotEnabled
	if waited <= s.config.Patience && (!disabled || waited <= alarmAfter) {
		return false
	}
	for i := range f.items {
		var cause error = errNoProof
		it := &f.items[i]
		if disabled {
			cause = protocol.CodeNotEnabled.Err()
		} else if it.unsure != 0 {
			cause = fmt.Errorf("%w (a node that could not tell said %v)", errNoProof, it.unsure)
		}
		s.fail(it, &UnknownError{Cause: cause})
	}
	return true
}

// onNever takes a verified statement. For a transaction that was sent in format 1, it stands for the refusal that it replaces.
func (s *Sender) onNever(from *link, statement *protocol.Never, now time.Time) {
	var refusals []protocol.Refusal
	for _, id := range statement.IDs {
		s.state(s.awaited[id], statement, now)
		if it := s.pending[id]; it != nil && it.flight.bundle != nil {
			s.state(it, statement, now)
		} else if it != nil {
			refusals = append(refusals, protocol.Refusal{ID: id, Code: protocol.CodeExpired})
		}
	}
	s.onRefusals(from, refusals, now)
}

// state adds a statement to an item and its twins, and ends those that then have a proof.
func (s *Sender) state(it *item, statement *protocol.Never, now time.Time) {
	for ; it != nil; it = it.twin {
		f, q := it.flight, it.flight.seeking()
		if q.statements == nil {
			q.statements, f.due = map[protocol.ID][]*protocol.Never{}, now
		}
		known := q.statements[it.id]
		switch at := slices.IndexFunc(known, func(n *protocol.Never) bool { return n.Operator == statement.Operator }); {
		case at < 0:
			known = append(known, statement)
		case known[at].Epoch < statement.Epoch:
			known[at] = statement
		default:
			continue
		}
		if q.statements[it.id] = known; len(known) <= s.genesis.F() {
			continue
		}
		proof := &protocol.NeverProof{ID: it.id, Statements: slices.DeleteFunc(slices.Clone(known), func(n *protocol.Never) bool { return n.Epoch != statement.Epoch })}
		if proof.VerifyCount(s.genesis) != nil {
			continue
		}
		never := &NeverError{Proof: proof}
		if f.bundle != nil {
			never.Refusal = f.bundle.refusal
		}
		s.fail(it, never)
	}
}
