package order

import (
	"math"

	"tidewater/internal/order/simd"
)

// maxSuspects is the most possible blockers that a visit remembers.
const maxSuspects = 24

// An edge comes from a blocker. The zero strength goes with noEntry.
type edge struct {
	from     entryID
	strength Strength
}

// A visit is what this block has learned about an entry. No report arrives within a block, so
// blockers only ever leave, and one search serves every return to the entry and all its members.
type visit struct {
	id       entryID
	place    int32 // on the path
	searched bool
	complete bool      // every blocker that the floor lets count, bar infinite ones, is a suspect
	suspects []entryID // may also hold entries that are no blockers
}

func (o *Order) visited(id entryID) *visit {
	if at := int(o.entries[id].visit); at < len(o.visits) && o.visits[at].id == id {
		return &o.visits[at]
	}
	return nil
}

func (o *Order) visitOf(id entryID) *visit {
	if v := o.visited(id); v != nil {
		return v
	}
	o.entries[id].visit = int32(len(o.visits))
	o.visits = append(o.visits, visit{id: id, place: nowhere})
	return &o.visits[len(o.visits)-1]
}

// blocker finds the edge to follow from a ready entry on the path: the one with the longest lead,
// or if weighed, the strongest.
func (o *Order) blocker(id entryID, weighed bool) edge {
	s := o.searchers[0]
	if weighed && id != o.path[0].id {
		if from := s.infiniteBlocker(id, o.path[0].id); from != noEntry {
			return edge{from, infinite}
		}
	}
	v := o.visitOf(id)
	if !v.searched {
		s.findSuspects(v)
	}
	if weighed {
		return s.best(v, 1)
	}
	return s.best(v, o.f)
}

// findSuspects makes an entry's first search.
func (s *searcher) findSuspects(v *visit) {
	// The last member of a run trails its blockers by up to maxRun more than the head does.
	s.aim(s.o.stamps(v.id), max(0, s.o.valve.floor-maxRun))
	start := len(s.suspects)
	v.searched, v.complete = true, true
	s.search(pending, s.o.f, func(from entryID) {
		if len(s.suspects)-start == maxSuspects {
			v.complete, s.stopped = false, true
		} else if from != v.id {
			s.suspects = append(s.suspects, from)
			simd.Prefetch(s.o.stamps(from))
		}
	})
	v.suspects = s.suspects[start:]
}

// best finds the greatest lead per dissenter above the floor, with from fewest to f dissenters.
func (s *searcher) best(v *visit, fewest int) edge {
	o := s.o
	best := edge{from: noEntry}
	live := v.suspects[:0]
	for _, from := range v.suspects {
		if o.entries[from].length > 0 {
			live = append(live, from)
		}
	}
	if v.suspects = live; len(live) == 0 && v.complete {
		return best
	}
	target := o.stamps(v.id)
	s.setTarget(target)
	for dissenters := fewest; dissenters <= o.f; dissenters++ {
		// Only a lead above this can win or tie.
		bar := Strength{o.valve.floor, 1}.leadFor(dissenters)
		if best.from != noEntry {
			bar = max(bar, best.strength.leadFor(dissenters)-1)
		}
		consider := func(from entryID) (raised bool) {
			if s.dissent(from, bar) > dissenters {
				return false
			}
			found := Strength{o.kernel.Nth(s.leads, dissenters), dissenters}
			if best.from == noEntry {
				best = edge{from, found}
			} else if order := found.compare(best.strength); order > 0 || order == 0 && o.lowerRef(from, best.from) {
				best = edge{from, found}
			}
			raised, bar = found.Lead-1 > bar, found.Lead-1
			return raised
		}
		for _, from := range live {
			consider(from)
		}
		if !v.complete {
			s.aim(target, bar)
			s.search(pending, dissenters, func(from entryID) {
				if consider(from) {
					s.aim(target, bar)
				}
			})
		}
	}
	return best
}

// infiniteBlocker finds the blocker with the lowest key among those that n-f lanes had, or may
// have had, before f+1 lanes had the entry.
func (s *searcher) infiniteBlocker(id, root entryID) entryID {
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
