package sender

import (
	"slices"
	"time"

	"tidewater/protocol"
)

func (s *Sender) onReceipts(from *link, proven *protocol.Proven, now time.Time) {
	shared := &proof{proven: proven}
	s.ended.outcomes = slices.Grow(s.ended.outcomes, min(len(proven.Entries), len(s.pending)))
	from.watchPaid -= watchCost * time.Duration(len(proven.Entries))
	if len(proven.Entries) > 0 && proven.Entries[0].Time > s.Clock(now.Add(maxBreak)) {
		s.Refresh(now) // the client's clock is behind
	}
	var last *Flight
	var sentTo audience
	fresh := 0
	for i := range proven.Entries {
		entry := &proven.Entries[i]
		outcome := Outcome{Entry: *entry, Certificate: proven.Certificate, proof: shared, proofIndex: i}
		it := s.pending[entry.ID]
		s.endAwaited(it, outcome, now)
		if it == nil || !provesAll(proven.Entries[i:], it.flight.width()) {
			continue
		}
		delete(s.pending, entry.ID)
		// A repeat may be answered from long ago, and then says nothing of the frames before it.
		if f := it.flight; entry.Time >= from.agreed && it.twin == nil && f.created.After(from.answered) {
			from.answered, from.agreed = f.created, entry.Time
			if f.created.After(s.answered) {
				s.answered = f.created
			}
		}
		// The suspect is to blame only if the position was already final when
		// the doubt arose. Otherwise it merely lost a race.
		if f := it.flight; f.suspect != nil && f.suspect != from && entry.Time <= f.doubted {
			if f.skipped {
				f.suspect.shunAsCensor(now)
			}
			f.suspect.shun(now)
			f.suspect = nil
			s.chooseSource(now)
		}
		first := it
		for first.twin != nil {
			first = first.twin
		}
		if f := first.flight; !s.orderedBefore(f, entry) {
			fresh += f.width()
		}
		if it.flight.charged && it.flight.carrier != from {
			s.restraint.watches.Repay(1)
		}
		outcome.OutOfOrder = s.notePosition(first, entry)
		s.shareReach(it, entry)
		for ; it != nil; it = it.twin {
			if it.flight != last {
				last, sentTo = it.flight, s.audience(it.flight, entry.Time < s.earliest(it.flight))
			}
			s.endWithReceipt(it, it, outcome, sentTo, now)
		}
	}
	if fresh > 0 {
		s.restraint.earn(fresh, now)
	}
}

// endAwaited gives a receipt to those who only await its ID. resent, if not nil, is a later copy, whose reach counts for them
// too, unless it was sent after the entry.
func (s *Sender) endAwaited(resent *item, outcome Outcome, now time.Time) {
	for it := s.awaited[outcome.Entry.ID]; it != nil; it = it.twin {
		delete(s.awaited, it.id)
		outcome.OutOfOrder = s.notePosition(it, &outcome.Entry)
		if resent != nil && resent.flight.forAll() && !s.orderedBefore(resent.flight, &outcome.Entry) {
			s.endWithReceipt(it, resent, outcome, s.audience(resent.flight, false), now)
		} else {
			s.endWithReceipt(it, it, outcome, audience{}, now)
		}
	}
}

// provesAll reports whether entries begin with all of a unit's calls. A node may prove only the first few of a bundle.
func provesAll(entries []protocol.Entry, calls int) bool {
	return len(entries) >= calls && entries[calls-1].Position == entries[0].Position+uint64(calls-1)
}
