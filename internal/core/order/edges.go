package order

import "math"

// This file pairs each exact test of an edge into the target with a search that misses no entry
// that passes it. Given slack, both also accept edges into a target up to so many ticks later.

// setTarget names the ready entry whose blockers the searcher looks for.
func (s *searcher) setTarget(id entryID) {
	s.id, s.stamps, s.hasTarget, s.early = id, nil, false, -1
	s.within, s.denseOnly = unlisted, false
	if v := s.o.visited(id); v != nil {
		s.within = v.shortlist
	}
}

// row returns the target's stamps.
func (s *searcher) row() []Stamp {
	if s.stamps == nil {
		s.stamps = s.o.stamps(s.id)
	}
	return s.stamps
}

// aim makes a lane a dissenter against an entry unless it leads the target there by more than lead.
func (s *searcher) aim(lead Stamp) {
	s.aims++
	s.lead, s.encoded = lead, false
}

// dissent counts the lanes that list the target and in which from leads it by bar or less.
// It leaves each lane's lead in s.leads.
func (s *searcher) dissent(from entryID, bar Stamp) int {
	if !s.hasTarget {
		s.hasTarget = true
		for lane, at := range s.row() {
			// A lane that does not list the target gives a lead that no real one exceeds.
			s.target[lane] = at | (at << 1 >> 63 & math.MaxInt64)
		}
	}
	return s.o.kernel.Leads(s.leads, s.target, s.o.stamps(from), min(bar, Missing-2))
}

// rungs yields the numbers of dissenters that the first walk tries, each with the lead that it
// must exceed. With the valve shut, one rung gives every blocker.
func (s *searcher) rungs(slack Stamp, yield func(dissenters int, lead Stamp) bool) {
	for dissenters := s.o.f; dissenters > 0; dissenters = s.o.NextRung(dissenters) {
		if !yield(dissenters, max(0, s.o.bar(dissenters)-slack)) || s.o.valve.floor == 0 {
			return
		}
	}
}

// aboveFloor reports whether the first walk heeds an edge: it is infinite, or clears some rung.
func (s *searcher) aboveFloor(from entryID, slack Stamp) bool {
	o := s.o
	if o.valve.floor == 0 {
		return s.dissent(from, 0) <= o.f
	}
	// A higher rung has a higher bar, so no fewer dissenters.
	for dissenters := 1; dissenters <= o.f; {
		rung := o.f
		for next := o.NextRung(rung); next >= dissenters; next = o.NextRung(next) {
			rung = next
		}
		if dissenters = s.dissent(from, max(0, o.bar(rung)-slack)); dissenters <= rung {
			return true
		}
	}
	return s.isInfinite(from, slack)
}

// searchAboveFloor may call found more than once for an entry.
func (s *searcher) searchAboveFloor(slack Stamp, found func(entryID)) {
	tried := false
	s.rungs(slack, func(dissenters int, lead Stamp) bool {
		if !tried && dissenters < s.o.f && dissenters/2 == 1 {
			if tried = true; s.searchLastRungs(dissenters, slack, found) {
				return false
			}
		}
		s.aim(lead)
		s.search(pending, dissenters, found)
		return !s.stopped
	})
	if s.o.valve.floor > 0 && !s.stopped {
		s.searchInfinite(slack, found)
	}
}

// searchLastRungs makes one wider search for all the rungs that are left, since they mostly find little. It reports
// whether that was enough. It gives up on many finds, which may be weak edges that every later search would meet again.
func (s *searcher) searchLastRungs(dissenters int, slack Stamp, found func(entryID)) bool {
	left := s.o.tuning.wideFinds
	s.aim(max(0, s.o.bar(1)-slack))
	s.search(pending, dissenters, func(from entryID) {
		if left--; left < 0 {
			s.stopped = true
		} else {
			found(from)
		}
	})
	return left >= 0
}

// earlyStamp is the target's (f+1)-th lowest stamp.
func (s *searcher) earlyStamp() Stamp {
	if s.early < 0 {
		s.early = s.o.kernel.Nth(s.row(), s.o.f)
	}
	return s.early
}

// isInfinite reports whether from blocks the target, and n-f lanes had it, or may have had it,
// before f+1 lanes had the target.
func (s *searcher) isInfinite(from entryID, slack Stamp) bool {
	o, early := s.o, s.earlyStamp()+slack
	// At most f frontiers are below the stamp of a ready target, so such a blocker's key is.
	if o.entries[from].key >= early {
		return false
	}
	late := 0
	for lane, at := range o.stamps(from) {
		if min(at, o.frontiers[lane]) >= early {
			late++
		}
	}
	return late <= o.f && s.dissent(from, 0) <= o.f
}

func (s *searcher) searchInfinite(slack Stamp, found func(entryID)) {
	// A member that is not ready needs no blockers yet.
	o, early := s.o, min(s.earlyStamp()+slack, s.o.watermark)
	if early <= o.root.key {
		return
	}
	s.aim(0)
	s.second, s.ceiling = s.secondQuery, early
	for lane, frontier := range o.frontiers {
		s.second[lane] = o.index.code(early - 1)
		if frontier < early {
			s.second[lane] = missingCode
		}
	}
	s.search(pending, o.f, found)
	s.second = nil
}
