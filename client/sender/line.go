package sender

import (
	"errors"
	"slices"
	"time"

	"tidewater/protocol"
)

// Nodes keep no order for format 1. But what is sent after a position is final comes after that position, whatever
// liars do. So each account has a line. One ID has the turn, and no byte of the next call leaves until that ID has a
// position or can get none. An error that proves neither ends the caller's wait, but not the turn.

const (
	// A line holds at most maxWaitingCalls and maxWaitingBytes, besides the call that has the turn.
	maxWaitingCalls = 1024
	maxWaitingBytes = 1 << 20
	// No turn counts as longer than longestTurn toward the pace, so that an outage leaves little trace in it.
	longestTurn = time.Second
)

// line is an account's format 1 calls that are undecided.
type line struct {
	account protocol.PublicKey
	turn    *turn // nil between two
	waiting []waiter
	bytes   int  // of the waiters, each counted once
	crowded bool // it is in lines.crowded
}

// turn is an ID's right to be sent. It is over once the ID is decided, or no item has it.
type turn struct {
	line   *line
	id     protocol.ID
	began  time.Time
	copies int // the open items that have it
	// exposed means that a copy has left, and has ended without proving anything.
	exposed bool
	// refused is a copy that operators may admit later.
	refused *Flight
	urged   time.Time // when the ID was last sent or asked about
	pruned  set       // the nodes that no longer keep its part of the feed
	// certified is when a certificate first showed that the feed is LanePatience past the ID's expiry.
	certified time.Time
}

func (t *turn) attach(it *item) {
	it.turn = t
	t.copies++
}

func (it *item) hasTurn() bool { return it.turn != nil && it.turn.line.turn == it.turn }

// waiter is a call in a line. It has a flight of one item for each time that it was given.
type waiter struct {
	id      protocol.ID
	flights []*Flight
}

// lines is the line of each account that has one.
type lines struct {
	byAccount map[protocol.PublicKey]*line
	vacant    []*line // those whose turn is over
	crowded   []*line // those that had waiters when they were last swept, or since
	swept     time.Time
	// certificateWanted is when WantsCertificate last looked at the turns.
	certificateWanted time.Time
	// pace is how long a turn has lately taken.
	pace time.Duration
	// bytes counts the transactions that are kept here.
	bytes int
}

// takesTurn reports whether an item keeps its account's order. One that expired long ago only asks what became of it.
func (s *Sender) takesTurn(it *item) bool {
	f := it.flight
	return !s.config.Unordered && f.ordinary() && it.id.Expiry() >= s.earliest(f)-protocol.SpanOf(MaxSkew)
}

// ordinary reports whether f is of format 1, and goes to the nodes that the client chooses, for its receipts.
func (f *Flight) ordinary() bool { return !f.named && !f.unasked && !f.needsProof() }

// lineUp takes out of a new flight the items that must wait for their turn.
func (s *Sender) lineUp(f *Flight, now time.Time) {
	for i := range f.items {
		it := &f.items[i]
		if !s.takesTurn(it) {
			continue
		}
		account := it.tx.Account()
		l := s.lines.byAccount[account]
		if l == nil {
			l = &line{account: account}
			s.lines.byAccount[account] = l
		}
		if l.turn == nil && len(l.waiting) == 0 {
			l.turn = &turn{line: l, id: it.id, began: now}
		}
		if l.turn != nil && l.turn.id == it.id {
			l.turn.attach(it)
		} else {
			s.wait(l, it)
		}
	}
}

// wait moves an item into a line, or ends it if it would wait for too long. Half of its life is left for its own turn.
func (s *Sender) wait(l *line, it *item) {
	at := slices.IndexFunc(l.waiting, func(w waiter) bool { return w.id == it.id })
	if at < 0 {
		at = len(l.waiting)
		life := (it.id.Expiry() - it.flight.born).Duration()
		if at == maxWaitingCalls || l.bytes+len(it.tx) > maxWaitingBytes || s.lines.delay(at) > life/2 {
			s.end(it, Outcome{Err: errTooFast})
			return
		}
		l.waiting, l.bytes = append(l.waiting, waiter{id: it.id}), l.bytes+len(it.tx)
	}
	alone := s.copyOf(it)
	alone.done, alone.written, alone.base = it.flight.done, it.flight.written, it.place()
	l.waiting[at].flights = append(l.waiting[at].flights, alone)
	s.count(alone, 1)
	s.lines.bytes += alone.bytes
	s.retire(it, ErrNotSent) // in this flight
	if !l.crowded {
		l.crowded, s.lines.crowded = true, append(s.lines.crowded, l)
	}
}

// delay is how long a call will wait behind so many other waiters.
func (ls *lines) delay(waiters int) time.Duration { return time.Duration(waiters+1) * ls.pace }

// copyOf returns a flight that has only an item's transaction, and no caller.
func (s *Sender) copyOf(it *item) *Flight {
	f, _ := s.newFlight(Call{Forward: it.flight.forward}, 1) // it names no node
	s.pack(f, []protocol.Tx{it.tx}, []protocol.ID{it.id})
	return f
}

// noteFailure notes the error that ends an item. It reports whether its turn needs a sequel, to await the ID.
func (s *Sender) noteFailure(it *item, err error) (undecided bool) {
	if !it.hasTurn() {
		return false
	}
	f, t := it.flight, it.turn
	switch refused, _ := errors.AsType[*RefusedError](err); {
	case f.sequel != nil: // it has its proof, or the feed has passed the last time at which it could be ordered
		s.endTurn(t)
		return false
	case f.wrote == nil, protocol.CodeOf(err) == protocol.CodeBadSignature:
	case s.beyondCap(it): // it could hold the line for hours
	case refused != nil && passing(refused.Code) && !s.config.EndOnRefusal:
		s.keepRefused(t, s.copyOf(it))
		t.exposed, t.urged = true, f.sent
	default:
		t.exposed, t.urged = true, f.sent
	}
	return t.exposed && t.copies == 1
}

// beyondCap reports whether an item's expiry is too far both by the client's clock and by the feed's time. A relay cannot make it so.
func (s *Sender) beyondCap(it *item) bool {
	return it.id.Expiry() > max(it.flight.born, s.view.time)+s.genesis.Params.MaxExpiry+protocol.SpanOf(MaxSkew)
}

// passing reports whether a refusal is for a state of the node that soon passes.
func passing(code protocol.Code) bool {
	return code.Sheds() || code == protocol.CodeBehind
}

// keepRefused replaces the copy that a turn keeps. f may be nil.
func (s *Sender) keepRefused(t *turn, f *Flight) {
	if t.refused != nil {
		s.lines.bytes -= t.refused.bytes
	}
	t.refused = f
	if f != nil {
		s.lines.bytes += f.bytes
	}
}

// noteReceipt ends the turn of an item that has a position.
func (s *Sender) noteReceipt(it *item, now time.Time) {
	if it.hasTurn() {
		s.lines.pace += (min(now.Sub(it.turn.began), longestTurn) - s.lines.pace) / 4
		s.endTurn(it.turn)
	}
}

// leaveTurn notes that an item has ended.
func (s *Sender) leaveTurn(it *item) {
	if !it.hasTurn() {
		return
	}
	it.turn.copies--
	if it.turn.copies == 0 {
		s.endTurn(it.turn)
	}
}

func (s *Sender) endTurn(t *turn) {
	s.keepRefused(t, nil)
	t.line.turn, s.lines.vacant = nil, append(s.lines.vacant, t.line)
}

// passTurns sends the next call of each line whose turn is over.
func (s *Sender) passTurns(now time.Time) {
	ls := &s.lines
	for i := 0; i < len(ls.vacant); i++ { // a call that is held back adds its line again
		l := ls.vacant[i]
		s.trim(l, now)
		switch {
		case l.turn != nil:
		case len(l.waiting) > 0:
			s.giveTurn(l, now)
		default:
			delete(ls.byAccount, l.account)
		}
	}
	clear(ls.vacant)
	ls.vacant = ls.vacant[:0]
}

// giveTurn sends the first waiter of a line.
func (s *Sender) giveTurn(l *line, now time.Time) {
	first := l.waiting[0]
	s.stopWaiting(l, first)
	l.waiting[0], l.waiting = waiter{}, l.waiting[1:]
	l.turn = &turn{line: l, id: first.id, began: now}
	for _, f := range first.flights {
		l.turn.attach(&f.items[0])
	}
	for _, f := range first.flights {
		f.begin(now, s.Clock(now))
		s.depart(f, now)
	}
}

// stopWaiting takes a waiter's bytes off the counts.
func (s *Sender) stopWaiting(l *line, w waiter) {
	l.bytes -= len(w.flights[0].items[0].tx)
	for _, f := range w.flights {
		s.lines.bytes -= f.bytes
	}
}

// dismiss ends a waiter as not sent.
func (s *Sender) dismiss(l *line, w waiter, err error) {
	s.stopWaiting(l, w)
	for _, f := range w.flights {
		s.end(&f.items[0], Outcome{Err: err})
	}
}

// trim ends the waiters that would expire before their turn.
func (s *Sender) trim(l *line, now time.Time) {
	clock, kept := s.Clock(now), l.waiting[:0]
	for _, w := range l.waiting {
		if s.lines.delay(len(kept)) < (w.id.Expiry() - clock).Duration() {
			kept = append(kept, w)
		} else {
			s.dismiss(l, w, errTooFast)
		}
	}
	clear(l.waiting[len(kept):])
	l.waiting = kept
}

// sweepLines looks after the lines that have waiters, and reports whether any line is open.
func (s *Sender) sweepLines(now time.Time) bool {
	ls := &s.lines
	s.passTurns(now)
	if len(ls.crowded) > 0 && now.Sub(ls.swept) >= protocol.Heartbeat {
		ls.swept = now
		for _, l := range ls.crowded {
			s.trim(l, now)
			l.crowded = len(l.waiting) > 0
			if l.crowded {
				s.urge(l.turn, now)
			}
		}
		ls.crowded = slices.DeleteFunc(ls.crowded, func(l *line) bool { return !l.crowded })
	}
	return len(ls.byAccount) > 0
}

// urge asks about a call that is no longer being sent, since one node may have admitted it, and offers it again if
// it was refused. The calls behind it would otherwise wait until its expiry.
func (s *Sender) urge(t *turn, now time.Time) {
	awaited, clock := s.awaited[t.id], s.Clock(now)
	if !t.exposed || awaited == nil || t.id.Expiry() <= clock || now.Sub(t.urged) < refusalGrace {
		return
	}
	t.urged = now
	for _, number := range s.Ranked(now)[:s.Vouchers()] {
		s.links[number].watch(awaited.flight)
	}
	f := t.refused
	if f == nil {
		return
	}
	s.keepRefused(t, nil)
	it := &f.items[0]
	t.attach(it)
	f.begin(now, clock)
	s.count(f, 1)
	s.dropCaller(it)
	s.takeOff(f, now)
}

// abandonLines ends every waiter as not sent, and frees every turn.
func (s *Sender) abandonLines(err error) {
	for _, l := range s.lines.crowded {
		for _, w := range l.waiting {
			s.dismiss(l, w, NotSent(err))
		}
		l.waiting = nil
	}
	for _, l := range s.lines.byAccount {
		l.turn = nil
	}
	s.lines = lines{byAccount: map[protocol.PublicKey]*line{}}
}
