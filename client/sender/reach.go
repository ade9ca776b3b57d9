package sender

import (
	"slices"
	"time"

	"tidewater/protocol"
)

// An operator that does not get a transaction from its client learns of it from the others, when they choose.
// If more than f are missed, one of them is honest, and the promises on order no longer protect the caller.
//
// An operator is reached if its Tally covers the frame that carried a copy, and it has not turned that copy away.
// Nothing else counts: a door sends Heads, and even receipts, while it reads nothing. So the client asks for
// those Tallies, and a receipt waits for them.

// tallies counts the Submit and SubmitBundle frames of one connection.
type tallies struct {
	// counts means that the node sends Tallies. A node of 0.6.0 does not, and is never known to be reached.
	counts bool
	// Of the frames written, the node has read so many, and probes have asked about so many.
	written, read, probed uint64
}

// audience is the operators that have a flight's latest copy, by whether they have confirmed it.
type audience struct{ sure, unsure set }

// unmarked is a receipt that came at since, and waits to know its audience.
type unmarked struct {
	item *item
	// sent has the copy that the audience is of. It is item, unless that is in a sequel and its ID was sent again.
	sent    *item
	outcome Outcome
	since   time.Time
	audience
	twin *unmarked // an older one in Sender.marking with the same ID
}

// waitingMarks are the receipts that have not been passed on, oldest first. A repeat's receipt comes long
// before its copies can be confirmed, and is out of turn anyway, so those have a queue of their own.
type waitingMarks struct{ fresh, repeats []*unmarked }

func (w *waitingMarks) count() int { return len(w.fresh) + len(w.repeats) }

// forAll reports whether its caller meant f to go straight to every operator.
func (f *Flight) forAll() bool {
	return !f.forward && !f.named && (!f.awaiting || f.sequel != nil && f.sequel.forAll)
}

// noteCopy records that f is being written to l.
func (s *Sender) noteCopy(f *Flight, l *link) {
	if f.wrote == nil {
		f.wrote = make([]uint64, len(s.links))
		if f.bundle != nil {
			s.noteLeft(f)
		}
	}
	if f.wrote[l.number] != 0 {
		for i := range f.items {
			it := &f.items[i]
			it.noteReach(l)
			it.refusers.remove(l.number)
			it.missers.remove(l.number)
		}
	}
	l.tallies.written++
	f.wrote[l.number] = l.tallies.written
}

// noteLeft records that a copy of a bundle is being written.
func (s *Sender) noteLeft(f *Flight) {
	for it := s.pending[f.items[0].id]; it != nil; it = it.twin {
		it.flight.bundle.left = true
	}
}

// hasRead reports whether l's node has read the last copy of f, which its connection must have carried.
func (l *link) hasRead(f *Flight) bool { return f.wrote[l.number] <= l.tallies.read }

// askToConfirm has a probe follow the last copy of f, unless one has. Unlike probe, it sets the connection no deadline.
func (l *link) askToConfirm(f *Flight) (asks bool) {
	asks = l.tallies.counts && f.wrote[l.number] > l.tallies.probed
	l.mustProbe = l.mustProbe || asks
	return asks
}

// audience is as of a receipt. That of a repeat comes at once, so an open
// connection counts for a repeat even if its copy is not written yet.
func (s *Sender) audience(f *Flight, repeat bool) (a audience) {
	gated := f.gated()
	for _, l := range s.links {
		switch carried := f.carried.has(l.number); {
		case !l.up || !l.tallies.counts || gated.has(l.number), !carried && !repeat:
		case !carried || l.hasRead(f):
			a.sure.add(l.number)
		default:
			a.unsure.add(l.number)
		}
	}
	return a
}

// noteReach records that l was reached, if it was, before the copy that it has is replaced or forgotten.
func (it *item) noteReach(l *link) {
	if f := it.flight; f.carried.has(l.number) && l.hasRead(f) && !it.missers.with(f.gated()).has(l.number) {
		it.hearers.add(l.number)
	}
}

// shareReach gives each open item of an ID the operators that any of them has reached.
// Otherwise a call that was sent again just before its receipt would hold that, and all later ones, for a round trip.
// One that was sent after the entry had no part in its position, and gives nothing.
func (s *Sender) shareReach(newest *item, entry *protocol.Entry) {
	if newest.twin == nil {
		return
	}
	var hearers set
	for it := newest; it != nil; it = it.twin {
		if s.orderedBefore(it.flight, entry) {
			continue
		}
		for _, l := range s.links {
			it.noteReach(l)
		}
		hearers = hearers.with(it.hearers)
	}
	for it := newest; it != nil; it = it.twin {
		it.hearers = it.hearers.with(hearers)
	}
}

// onLate takes the IDs that a node has read after their expiry. It refuses them only once the feed has passed that.
func (s *Sender) onLate(l *link, ids []protocol.ID) {
	for _, id := range ids {
		s.noteMiss(id, s.pending[id], l)
	}
}

// noteMiss records that l has turned away an ID, whose receipt may have come already. newest is its newest open item, or nil.
func (s *Sender) noteMiss(id protocol.ID, newest *item, l *link) {
	for it := newest; it != nil; it = it.twin {
		if it.flight.carried.has(l.number) {
			it.missers.add(l.number)
		}
	}
	for u := s.marking[id]; u != nil; u = u.twin {
		if u.unsure.has(l.number) && !l.hasRead(u.sent.flight) {
			u.unsure.remove(l.number)
		}
	}
}

// endWithReceipt ends an item. a is the audience of sent. The caller is told once the mark is known, and after the callers of earlier receipts.
func (s *Sender) endWithReceipt(it, sent *item, outcome Outcome, a audience, now time.Time) {
	s.noteReceipt(it, now)
	s.retire(it, nil)
	if it.callerless {
		return
	}
	a.sure = a.sure.without(sent.missers).with(it.hearers).with(sent.hearers)
	a.unsure = a.unsure.without(sent.missers).without(a.sure)
	u := unmarked{item: it, sent: sent, outcome: outcome, since: now, audience: a}
	known, queue := s.mark(&u), &s.unmarked.fresh
	if s.orderedBefore(it.flight, &outcome.Entry) {
		queue = &s.unmarked.repeats
	}
	if known && len(*queue) == 0 {
		s.ended.add(it, u.outcome)
		return
	}
	queued := new(u)
	*queue = append(*queue, queued)
	if known {
		return
	}
	queued.twin, s.marking[it.id] = s.marking[it.id], queued
	for _, l := range s.links {
		if a.unsure.has(l.number) && l.askToConfirm(sent.flight) {
			l.wake()
		}
	}
}

// mark sets the mark by the operators that are sure, and reports whether the rest cannot change it.
func (s *Sender) mark(u *unmarked) bool {
	lacking := len(s.links) - s.genesis.F() - u.sure.count()
	u.outcome.ReachedTooFew = lacking > 0 && u.item.flight.forAll()
	return !u.outcome.ReachedTooFew || u.unsure.count() < lacking
}

// decide takes l out of those that are unsure, by what it has read so far.
func (u *unmarked) decide(l *link) {
	if u.unsure.has(l.number) && l.hasRead(u.sent.flight) {
		u.sure.add(l.number)
	}
	u.unsure.remove(l.number)
}

// settleMarks passes on the receipts whose audiences have answered, or are late.
func (s *Sender) settleMarks(now time.Time) {
	s.unmarked = waitingMarks{s.settleQueue(s.unmarked.fresh, now), s.settleQueue(s.unmarked.repeats, now)}
}

// settleQueue returns those that still wait.
func (s *Sender) settleQueue(queue []*unmarked, now time.Time) []*unmarked {
	for ; len(queue) > 0; queue[0], queue = nil, queue[1:] {
		u := queue[0]
		for _, l := range s.links {
			switch {
			case !u.unsure.has(l.number):
			case l.hasRead(u.sent.flight):
				u.decide(l)
			case now.Sub(u.since) > moveAfter+min(l.lastTrip, alarmAfter):
				l.probe(now)
				u.decide(l)
			}
		}
		if !s.mark(u) {
			break
		}
		u.unsure = set{}
		s.stopMarking(u.item.id)
		s.ended.add(u.item, u.outcome)
	}
	return queue
}

// stopMarking forgets an ID once none of its receipts awaits an operator. They may be in both queues, and end in any order.
func (s *Sender) stopMarking(id protocol.ID) {
	for u := s.marking[id]; u != nil; u = u.twin {
		if u.unsure.count() > 0 {
			s.marking[id] = u
			return
		}
	}
	delete(s.marking, id)
}

func (s *Sender) onTally(l *link, tally *protocol.Tally, now time.Time) {
	l.tallies.read = max(l.tallies.read, min(tally.Submits, l.tallies.written))
	s.settleMarks(now)
}

// endTallies is for a connection that has ended. The next counts from zero.
func (s *Sender) endTallies(l *link) {
	for _, u := range slices.Concat(s.unmarked.fresh, s.unmarked.repeats) {
		u.decide(l)
	}
	l.tallies = tallies{}
}
