package order

import "math"

// An edge comes from a blocker, or from noEntry. Only the weighed walk fills in its strength.
type edge struct {
	from     entryID
	strength Strength
}

// blocker finds the edge to follow from a ready entry on the path.
func (o *Order) blocker(id entryID, weighed bool) edge {
	s, root := o.searchers[0], o.path[0].id
	if weighed {
		if from := s.infiniteBlocker(id, root); from != noEntry {
			return edge{from, infinite}
		}
		return s.strongest(id)
	}
	from := o.lowestBlocker(id)
	if from == noEntry && o.valve.floor > 0 {
		from = s.infiniteBlocker(id, root)
	}
	return edge{from: from}
}

// lowestBlocker finds the blocker above the floor that has the lowest key. If that one is not
// ready, it may return any that is not.
func (o *Order) lowestBlocker(id entryID) entryID {
	s, v := o.searchers[0], o.visitOf(id)
	if v.limit == 0 {
		s.findSuspects(v)
	}
	best := s.lowestSuspect(v)
	for best.key >= v.horizon && v.horizon != Missing {
		s.findSuspects(v)
		best = s.lowestSuspect(v)
	}
	if best.id == noEntry {
		if v.unready {
			s.setTarget(o.stamps(id))
			s.searchAboveFloor(id, 0, func(from entryID) {
				if s.aboveFloor(from, 0) {
					best.id, s.stopped = from, true
				}
			})
		}
	} else if len(v.suspects) >= o.tuning.leastBatch && o.sharing() && !o.searched(best.id) {
		o.searchAhead(v.suspects[:min(len(v.suspects), searchBatch)])
	}
	return best.id
}

// lowestSuspect picks the true blocker with the lowest key from a visit's suspects.
func (s *searcher) lowestSuspect(v *visit) keyed {
	o, best := s.o, keyed{Missing, noEntry}
	if len(v.suspects) == 0 {
		return best
	}
	s.setTarget(o.stamps(v.id))
	slack := Stamp(o.entries[v.id].length - 1)
	spent := 0 // the suspects before this can never block any member again
	for i, suspect := range v.suspects {
		if suspect.key > best.key {
			break
		}
		e := &o.entries[suspect.id]
		if e.length > 0 && s.aboveFloor(suspect.id, 0) {
			if e.key < best.key || e.key == best.key && o.lowerRef(suspect.id, best.id) {
				best = keyed{e.key, suspect.id}
			}
		} else if e.length == 0 || !s.aboveFloor(suspect.id, slack) {
			copy(v.suspects[spent+1:i+1], v.suspects[spent:i])
			spent++
		}
	}
	v.suspects = v.suspects[spent:]
	return best
}

// rungs yields the numbers of dissenters that the first walk tries, each with the lead that it
// must exceed, less slack. With the valve shut, one rung gives every blocker.
func (s *searcher) rungs(slack Stamp, yield func(dissenters int, lead Stamp) bool) {
	v := &s.o.valve
	for dissenters := s.o.f; dissenters > 0; dissenters /= 2 {
		if !yield(dissenters, max(0, v.bar(dissenters)-slack)) || v.floor == 0 {
			return
		}
	}
}

// searchAboveFloor calls found, perhaps twice, for every entry that aboveFloor would accept.
func (s *searcher) searchAboveFloor(id entryID, slack Stamp, found func(entryID)) {
	s.rungs(slack, func(dissenters int, lead Stamp) bool {
		s.aim(s.o.stamps(id), lead)
		s.search(pending, dissenters, found)
		return !s.stopped
	})
}

// aboveFloor reports whether from blocks the target on some rung.
func (s *searcher) aboveFloor(from entryID, slack Stamp) (above bool) {
	s.rungs(slack, func(dissenters int, lead Stamp) bool {
		above = s.dissent(from, lead) <= dissenters
		return !above
	})
	return above
}

// strongest finds the edge with the greatest lead per dissenter above the floor.
func (s *searcher) strongest(id entryID) edge {
	o, best := s.o, edge{from: noEntry}
	target := o.stamps(id)
	s.setTarget(target)
	// Few dissenters go first: they usually win, and then the other searches end at once.
	for dissenters := 1; dissenters <= o.f; dissenters++ {
		// Only a lead above this can win or tie.
		bar := o.valve.bar(dissenters)
		if best.from != noEntry {
			bar = max(bar, best.strength.leadFor(dissenters)-1)
		}
		s.aim(target, bar)
		s.search(pending, dissenters, func(from entryID) {
			if s.dissent(from, bar) > dissenters {
				return
			}
			found := edge{from, Strength{o.kernel.Nth(s.leads, dissenters), dissenters}}
			if best.from == noEntry {
				best = found
			} else if order := found.strength.compare(best.strength); order > 0 || order == 0 && o.lowerRef(from, best.from) {
				best = found
			}
			bar = found.strength.Lead - 1
			s.aim(target, bar)
		})
	}
	return best
}

// infiniteBlocker finds the blocker with the lowest key among those that n-f lanes had, or may
// have had, before f+1 lanes had the entry.
func (s *searcher) infiniteBlocker(id, root entryID) entryID {
	if id == root {
		return noEntry
	}
	o := s.o
	target := o.stamps(id)
	early := o.kernel.Nth(target, o.f)
	// At most f frontiers are below early, so such a blocker is ready, with a key below early.
	if early <= o.entries[root].key {
		return noEntry
	}
	s.setTarget(target)
	isInfinite := func(from entryID) bool {
		late := 0
		for lane, at := range o.stamps(from) {
			if min(at, o.frontiers[lane]) >= early {
				late++
			}
		}
		return late <= o.f && s.dissent(from, 0) <= o.f
	}
	if isInfinite(root) {
		return root
	}
	for lane, frontier := range o.frontiers {
		s.query[lane] = o.index.code(early - 1)
		if frontier < early {
			s.query[lane] = missingCode
		}
	}
	best, key := noEntry, early
	s.search(pending, o.f, func(from entryID) {
		k := o.entries[from].key
		if (k < key || k == key && best != noEntry && o.lowerRef(from, best)) && isInfinite(from) {
			best, key = from, k
		}
	})
	return best
}

// eachUnowedBlocker calls found, which may make it owed, for each blocker that is not owed yet.
func (s *searcher) eachUnowedBlocker(id entryID, found func(entryID)) {
	target := s.o.stamps(id)
	s.setTarget(target)
	s.aim(target, 0)
	s.search(unowed, s.o.f, func(from entryID) {
		if s.dissent(from, 0) <= s.o.f {
			found(from)
		}
	})
}

// eachUnowed does the same for every indexed entry.
func (s *searcher) eachUnowed(found func(entryID)) { s.search(unowed, s.o.n, found) }

// setTarget names the transaction that dissent measures leads over.
func (s *searcher) setTarget(stamps []Stamp) {
	for lane, at := range stamps {
		// A lane that does not list the target gives a lead that no real one exceeds.
		s.target[lane] = at | (at << 1 >> 63 & math.MaxInt64)
	}
}

// dissent counts the lanes that list the target and in which from leads it by bar or less.
// It leaves each lane's lead in s.leads.
func (s *searcher) dissent(from entryID, bar Stamp) int {
	return s.o.kernel.Leads(s.leads, s.target, s.o.stamps(from), min(bar, Missing-2))
}
