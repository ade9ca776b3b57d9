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
	s, v, key := o.searcher, o.visitOf(id), o.entries[id].key
	if w := v.weighing; w != nil && w.floor == o.valve.floor && w.key == key && o.current(keyed{w.fromKey, w.from}) {
		return w.edge
	}
	s.aimAtVisit(v)
	best := edge{s.lowestInfinite(), infinite}
	if best.from == noEntry {
		if best = s.strongest(); best.from == noEntry {
			return best
		}
	}
	if v.weighing == nil {
		s.weighings = append(s.weighings, weighing{})
		v.weighing = &s.weighings[len(s.weighings)-1]
	}
	*v.weighing = weighing{best, o.valve.floor, key, o.entries[best.from].key}
	return best
}

// A weighing is the edge that the weighed walk last followed from an entry. Within a block the other edges
// only weaken, so it stays the strongest until the floor or either head changes.
type weighing struct {
	edge
	floor, key, fromKey Stamp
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

// strongest finds the edge with the greatest strength above the floor.
func (s *searcher) strongest() edge {
	o := s.o
	s.best = edge{from: noEntry}
	for dissenters := 1; dissenters <= o.f; dissenters++ {
		s.bars[dissenters] = o.bar(dissenters)
	}
	more := s.eachSparse(func(from entryID) {
		// More dissenters have a higher bar, and so cannot be enough unless as many miss a lower one.
		for dissenters := 1; dissenters <= o.f; {
			dissenters = max(dissenters+1, s.weigh(from, dissenters))
		}
	})
	// Few dissenters go first: they usually win, and then the other searches end at once.
	for dissenters := 1; more && dissenters <= o.f; dissenters++ {
		s.aim(s.bars[dissenters])
		s.search(pending, dissenters, func(from entryID) {
			if s.weigh(from, dissenters); s.lead != s.bars[dissenters] {
				s.aim(s.bars[dissenters])
			}
		})
	}
	return s.best
}

// weigh makes an edge the best if it wins with so many dissenters. It returns how many miss their bar.
func (s *searcher) weigh(from entryID, dissenters int) int {
	o := s.o
	missed := s.dissent(from, s.bars[dissenters])
	if missed > dissenters {
		return missed
	}
	found := edge{from, Strength{o.kernel.Nth(s.leads, dissenters), dissenters, o.Weight(dissenters)}}
	if s.best.from != noEntry {
		order := found.strength.compare(s.best.strength)
		if order < 0 || order == 0 && !o.lowerRef(from, s.best.from) && (from != s.best.from || dissenters > s.best.strength.Dissenters) {
			return missed
		}
	}
	s.best = found
	for d := 1; d <= o.f; d++ { // only a lead above this can win or tie
		s.bars[d] = max(s.bars[d], found.strength.leadFor(o.Weight(d))-1)
	}
	return missed
}

// lowestInfinite finds the blocker with the lowest key among those whose edge is infinite.
func (s *searcher) lowestInfinite() entryID {
	o := s.o
	if root := o.root.id; s.isInfinite(root, 0) {
		return root
	}
	best := keyed{Missing, noEntry}
	found := func(from entryID) {
		if next := (keyed{o.entries[from].key, from}); o.before(next, best) && s.isInfinite(from, 0) {
			best = next
			s.skipKeysAbove(best.key) // far down a path, thousands may be infinite
		}
	}
	if s.earlyStamp() > o.root.key && s.eachSparse(found) {
		s.searchInfinite(0, found)
	}
	s.skipKeysAbove(Missing)
	return best.id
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
