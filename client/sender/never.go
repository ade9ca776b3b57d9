package sender

import (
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
	asked      time.Time                         // when nodes were last asked
	polled     time.Time                         // when they were last asked for Heads
	rounds     int                               // rounds of asking since the first sign that nodes can answer
	// The network's agreed time has been at least reached ever since since.
	reached protocol.Stamp
	since   time.Time
	patient bool // it asked f+1 in an overload, and has no statement yet
}

// PrepareAwait returns a flight, for Start, that sends nothing and awaits the outcomes of IDs of either format:
// a receipt, a NeverError or an UnknownError. It is safe for concurrent use.
func (s *Sender) PrepareAwait(ids []protocol.ID, done func([]Outcome)) (*Flight, error) {
	if len(ids) == 0 || len(ids) > protocol.MaxFrameItems {
		return nil, fmt.Errorf("%d IDs are outside the limit of 1 to %d", len(ids), protocol.MaxFrameItems)
	}
	f := &Flight{awaiting: true, done: done, items: make([]item, len(ids)), open: len(ids), firstExpiry: protocol.MaxStamp}
	for i, id := range ids {
		f.items[i] = item{flight: f, index: int32(i), id: id}
		f.firstExpiry, f.lastExpiry = min(f.firstExpiry, id.UnitExpiry()), max(f.lastExpiry, id.UnitExpiry())
	}
	return f, nil
}

// dropFarIDs ends the wait for IDs that no operator would admit, even a little later. Only Heads from after
// the call can show that, since the stopwatch may have stood still.
func (s *Sender) dropFarIDs(f *Flight, now time.Time) {
	furthest := s.furthest(s.Clock(now.Add(defaultPatience)))
	if !f.awaiting || f.lastExpiry <= furthest || s.AskTheTime(f.created, now) || s.up == (set{}) || !s.clock.compared {
		return
	}
	for i := range f.items {
		if it := &f.items[i]; it.id.UnitExpiry() > furthest {
			s.fail(it, &UnknownError{Cause: protocol.CodeExpiryTooFar.Err()})
		}
	}
}

// seekProof asks nodes for statements once f has expired. While the network is
// stalled nobody can sign one, so it asks only f+1 nodes, one of which is
// honest. At the first sign that the network has moved on it asks 2f+1, of
// which f+1 will answer. After that it asks all nodes, once a second. It starts
// small because every node that is asked also sends the receipts. In an
// overload it always asks f+1 first, and backs off.
func (s *Sender) seekProof(f *Flight, now time.Time) {
	clock, expiry := s.Clock(now), f.nextExpiry()
	switch {
	case clock <= expiry || f.unasked:
		return
	case f.unsent() && f.lapsed(clock):
		s.failAll(f, errExpiredUnsent)
		return
	}
	q, passed := f.seeking(), s.view.time > expiry
	// A node that has answered a watch sends no more heartbeats, even if that gave no proof. Only those show that the network runs.
	if now.Sub(q.polled) >= alarmAfter && (q.rounds > 1 || slices.ContainsFunc(f.items, func(it item) bool { return it.unsure != 0 })) {
		q.polled = now
		s.Refresh(now)
	}
	if trails := clock-s.view.time > protocol.MaxLag; !passed || q.reached <= expiry || trails {
		q.reached, q.since = s.view.time, now
	} else if now.Sub(q.since) > s.config.Patience {
		if s.giveUpProof(f, now); f.open == 0 {
			return
		}
	}
	nodes, again, upset := len(s.links), now.Sub(q.asked) >= alarmAfter, s.upset.After(q.asked)
	sparing := s.shedding(now) && (!f.urgent() || s.config.ForStrangers)
	switch sign := passed || len(q.statements) > 0; {
	case now.Sub(q.asked) < 2*protocol.Heartbeat, now.Sub(q.asked) < 2*blindWait<<min(q.rounds, 1) && sparing:
		return // the answers may be on their way
	case passed && q.asked.IsZero() && sparing:
		nodes, q.patient = s.Vouchers(), true
	case q.patient && f != s.queue.oldest && now.Sub(q.asked) < 4*blindWait:
		return // the horizon has not come, or the honest one would have answered
	case sign && q.rounds == 0:
		nodes, q.rounds = 2*s.genesis.F()+1, 1 // relays too, since they may be operators
	case sign && again && (passed || upset || q.rounds == 1): // a statement may be a liar's
		q.rounds++
	case !sign && again && (clock-expiry).Duration() > alarmAfter && (q.asked.IsZero() || upset):
		nodes = s.Vouchers()
	default:
		return
	}
	q.asked = now
	for _, number := range s.Ranked(now)[:min(nodes, len(s.links))] {
		s.links[number].watchSoon(f, now)
	}
}

// runningFor returns how long the network has been seen to run since it passed an item's expiry. For a turn, none
// of that counts while operators can still answer, since slow blocks can hold the horizon for longer than LanePatience.
func (s *Sender) runningFor(it *item, now time.Time) time.Duration {
	running := now.Sub(it.flight.quest.since)
	switch {
	case !it.hasTurn():
		return running
	case !s.config.Relayed && it.turn.pruned.count() >= s.Vouchers():
		return running
	case s.config.Relayed && !it.turn.certified.IsZero():
		return min(running, now.Sub(it.turn.certified))
	}
	return 0
}

// patienceForProof returns how long to wait for a proof. It adds the time for which a dead lane
// can hold up the horizon, unless no proof can come. A turn always lasts that long, whatever nodes say.
func (s *Sender) patienceForProof(it *item) time.Duration {
	b, q, held := it.flight.bundle, it.flight.quest, protocol.Stamp(0)
	switch {
	case it.hasTurn():
		held = protocol.LanePatience
	case s.config.Relayed && len(q.statements[it.id]) > 0: // followers give whole proofs, so these are too few operators
	case b != nil && b.pruned.count() < s.Vouchers():
		held = protocol.LanePatience
	case b == nil && it.unsure != protocol.CodePruned:
		held = max(it.id.UnitExpiry()+protocol.LanePatience-q.reached, 0)
	}
	return s.config.Patience + held.Duration()
}

// nextExpiry returns the first expiry of its open items.
func (f *Flight) nextExpiry() protocol.Stamp {
	first := f.lastExpiry
	for i := range f.items {
		if !f.items[i].ended {
			first = min(first, f.items[i].id.UnitExpiry())
		}
	}
	return first
}

func (f *Flight) seeking() *quest {
	if f.quest == nil {
		f.quest = new(quest)
	}
	return f.quest
}

// giveUpProof ends the wait for what expired before a time that the network passed long ago.
// The nodes have then pruned that part of the feed, or are followers that pass on no statements.
func (s *Sender) giveUpProof(f *Flight, now time.Time) {
	for i := range f.items {
		var cause error = errNoProof
		switch it := &f.items[i]; {
		case it.ended, it.id.UnitExpiry() >= f.quest.reached, s.runningFor(it, now) <= s.patienceForProof(it):
			continue
		case f.bundle != nil && f.bundle.refusal != 0:
			cause = fmt.Errorf("%w (they refused it as %v)", errNoProof, f.bundle.refusal)
		case it.unsure != 0:
			cause = fmt.Errorf("%w (a node that could not tell said %w)", errNoProof, it.unsure.Err())
		}
		s.fail(&f.items[i], &UnknownError{Cause: cause})
	}
}

// onNever takes a verified statement. For a transaction that was sent in format 1, it stands for the refusal that it replaces.
func (s *Sender) onNever(from *link, statement *protocol.Never, now time.Time) {
	from.watchPaid -= watchCost * time.Duration(len(statement.IDs))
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
		if f.due = now; q.statements == nil {
			q.statements = map[protocol.ID][]*protocol.Never{}
		}
		if s.Clock(now) < it.id.UnitExpiry() {
			s.Refresh(now) // the client's clock is behind
		}
		if q.patient { // the others get their time to answer too
			q.patient, q.asked = false, now
		}
		known := q.statements[it.id]
		if len(known) == 0 && s.config.Relayed {
			q.since = now // the rest of the proof comes in further frames
		}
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
		useless := func(n *protocol.Never) bool { return n.Epoch != statement.Epoch || n.Retired(s.genesis) }
		proof := &protocol.NeverProof{ID: it.id, Statements: slices.DeleteFunc(slices.Clone(known), useless)}
		if proof.VerifyCount(s.genesis) != nil {
			continue
		}
		never := &NeverError{Proof: proof}
		if refused, ok := errors.AsType[*RefusedError](it.refusal()); ok {
			never.Refusal = refused.Code
		}
		if f.bundle != nil {
			never.Refusal = f.bundle.refusal
		}
		delete(q.statements, it.id)
		s.fail(it, never)
	}
}
