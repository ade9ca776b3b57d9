package sender

import (
	"time"

	"tidewater/protocol"
)

// An operator that does not get a transaction from its client learns of it from the others, when they choose.
// If more than f are missed, one of them is honest, and the promises on order no longer protect the caller.
//
// An operator is reached if it was sent a copy, has sent a Head since, and has neither refused that copy nor held it back.
// A dead line is as silent as a live one, so the client asks for those Heads, and a receipt waits for them.

// audience is the operators that were sent a flight's latest attempt, by whether they have confirmed it.
type audience struct{ sure, unsure set }

// unmarked is a receipt that came at since, and waits to know its audience.
type unmarked struct {
	item    *item
	outcome Outcome
	since   time.Time
	audience
}

// forAll reports whether its caller meant f to go straight to every operator.
func (f *Flight) forAll() bool {
	return !f.forward && !f.named && (!f.awaiting || f.sequel != nil && f.sequel.forAll)
}

// confirms takes an overloaded node's word of a few seconds ago, since a crowd's questions would add to its load.
func (l *link) confirms(f *Flight, now time.Time) bool {
	return !l.heard.Before(f.sent) || l.strained(now)
}

// askToConfirm reports whether a probe must be written for that. Unlike probe, it sets the connection no deadline.
func (l *link) askToConfirm() bool {
	asks := !l.confirming
	l.confirming, l.mustProbe = true, l.mustProbe || asks
	return asks
}

// audience is as of a receipt from the link from. An open connection counts even
// if its copy is not written yet, because the receipt of a repeat comes at once.
func (s *Sender) audience(f *Flight, from *link, now time.Time) (a audience) {
	for _, l := range s.links {
		// A node that was behind may have been skipped.
		owed := l.carried(f.sent) && !l.turnedAway && f.created.After(l.rewound)
		switch copied := f.wrote != nil && f.wrote[l.number] != 0; {
		case !l.up || !copied && !owed:
		case l == from || l.confirms(f, now):
			a.sure.add(l.number)
		default:
			a.unsure.add(l.number)
		}
	}
	return a
}

// noteReach records that l was reached, if it was, before the copy that it has is replaced or forgotten.
func (it *item) noteReach(l *link) {
	if f := it.flight; f.carried.has(l.number) && !l.heard.Before(f.sent) && !it.refusers.with(it.delayers).has(l.number) {
		it.hearers.add(l.number)
	}
}

// endWithReceipt ends an item. Its caller is told once the mark is known, and after the callers of earlier receipts.
func (s *Sender) endWithReceipt(it *item, outcome Outcome, a audience, now time.Time) {
	s.retire(it, nil)
	missed := it.refusers.with(it.delayers)
	a.sure = a.sure.without(missed).with(it.hearers)
	a.unsure = a.unsure.without(missed).without(a.sure)
	u := unmarked{it, outcome, now, a}
	known := s.mark(&u)
	if known && len(s.unmarked) == 0 {
		s.ended.add(it, u.outcome)
		return
	}
	s.unmarked = append(s.unmarked, u)
	for _, l := range s.links {
		if !known && a.unsure.has(l.number) && l.askToConfirm() {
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

// settleMarks passes on the receipts whose audiences have answered, or are late.
func (s *Sender) settleMarks(now time.Time) {
	for ; len(s.unmarked) > 0; s.unmarked[0], s.unmarked = (unmarked{}), s.unmarked[1:] {
		u := &s.unmarked[0]
		for _, l := range s.links {
			switch {
			case !u.unsure.has(l.number), !l.carried(u.since):
			case l.confirms(u.item.flight, now):
				u.sure.add(l.number)
			case now.Sub(u.since) > moveAfter+min(l.lastTrip, alarmAfter):
				l.probe(now)
			default:
				continue
			}
			u.unsure.remove(l.number)
		}
		if !s.mark(u) {
			return
		}
		s.ended.add(u.item, u.outcome)
	}
}

func (s *Sender) onHeld(from *link, ids []protocol.ID) {
	var newest *item
	for i := range ids {
		newest = s.find(&ids[i], newest)
		for it := newest; it != nil; it = it.twin {
			it.delayers.add(from.number)
		}
	}
}
