package order

// An edge comes from a blocker, or from noEntry. Only the weighed walk fills in its strength.
type edge struct {
	from     entryID
	strength Strength
}

// blocker finds the edge to follow from a ready entry on the path.
func (o *Order) blocker(id entryID, weighed bool) edge {
	if !weighed {
		return edge{from: o.lowestBlocker(id)}
	}
	return o.strongestEdge(id)
}

// lowestBlocker finds the blocker above the floor that has the lowest key. If that one is not
// ready, it may return any that is not.
func (o *Order) lowestBlocker(id entryID) entryID {
	s, v := o.searcher, o.visitOf(id)
	if v.limit == 0 {
		s.findSuspects(v)
	}
	best := s.lowestSuspect(v)
	for best.key >= v.cutoff && v.cutoff != Missing {
		s.findSuspects(v)
		best = s.lowestSuspect(v)
	}
	if best.id == noEntry && v.unready {
		if s.setTarget(id); v.sure == o.valve.floor || s.aboveFloor(v.witness, 0) {
			return v.witness
		}
		s.searchAboveFloor(0, func(from entryID) {
			if s.aboveFloor(from, 0) {
				best.id, s.stopped = from, true
			}
		})
	}
	return best.id
}

// lowestSuspect picks the true blocker with the lowest key from a visit's suspects.
func (s *searcher) lowestSuspect(v *visit) keyed {
	o, best := s.o, keyed{Missing, noEntry}
	if len(v.suspects) == 0 {
		return best
	}
	s.setTarget(v.id)
	slack := Stamp(o.entries[v.id].length - 1)
	spent := 0 // the suspects before this can never block any member again
	for i, suspect := range v.suspects {
		if suspect.key > best.key {
			break
		}
		e := &o.entries[suspect.id]
		// Each member of a run leads by a tick less than the last, and so may be under the floor.
		sure := v.sure == o.valve.floor && (v.sure == 0 || e.key == suspect.key)
		if e.length > 0 && (sure || s.aboveFloor(suspect.id, 0)) {
			if next := (keyed{e.key, suspect.id}); o.before(next, best) {
				best = next
			}
		} else if e.length == 0 || slack == 0 || !s.aboveFloor(suspect.id, slack) {
			copy(v.suspects[spent+1:i+1], v.suspects[spent:i])
			spent++
		}
	}
	v.suspects = v.suspects[spent:]
	return best
}

// oweBlockers makes every blocker of a visited entry owed. All its members have the same, so once in a block is enough.
func (s *searcher) oweBlockers(id entryID) {
	v := s.o.visited(id)
	if v == nil || v.indebted { // one that was never visited has none
		return
	}
	if v.indebted = true; v.shortlist.state == listed {
		s.oweShortlist(v.shortlist)
		return
	}
	s.setTarget(id)
	s.aim(0)
	s.search(unowed, s.o.f, func(from entryID) {
		if s.dissent(from, 0) <= s.o.f {
			s.o.owe(from)
		}
	})
}

// oweAll does the same for every indexed entry.
func (s *searcher) oweAll() {
	for leaf := range s.o.index.wake {
		s.o.oweColumns(leaf, 1<<fan-1)
	}
}
