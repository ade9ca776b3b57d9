package order

import "slices"

// tuning only trades time and memory, and cannot affect the output. Tests change it, so that small
// inputs take the paths of large ones.
type tuning struct {
	firstSuspects int32 // kept from a first search; four times more from each further one
	mostVisits    int   // kept from one root to the next
	wideFinds     int   // after which searchLastRungs gives up
	mostListed    int   // after which listBlockers does
	sheetEntries  int   // the most that a sheet is given
}

var defaultTuning = tuning{firstSuspects: 64, mostVisits: 1 << 16, wideFinds: 8, mostListed: 16, sheetEntries: sheetColumns}

// A visit is what this block has learned about an entry. No report arrives within a block, so
// blockers only ever leave, and one search serves every return to the entry and all its members.
type visit struct {
	id    entryID
	place int32 // on the path

	// suspects holds, in key order, every ready blocker whose key is below the cutoff. Keys may
	// have risen since, as runs were output, and some suspects may be no blockers at all.
	suspects []keyed
	cutoff   Stamp
	limit    int32 // on the suspects kept; zero before the first search
	unready  bool  // with no cutoff: a blocker may be not ready

	// If listed, blockers holds every one, however weak, and no further search is needed.
	blockers []entryID
	listed   bool
}

func (o *Order) visited(id entryID) *visit {
	if at := int(o.entries[id].visit); at < len(o.visits) && o.visits[at].id == id {
		return &o.visits[at]
	}
	return nil
}

// visitOf returns a pointer that is good until its next call.
func (o *Order) visitOf(id entryID) *visit {
	if v := o.visited(id); v != nil {
		return v
	}
	o.entries[id].visit = int32(len(o.visits))
	o.visits = append(o.visits, visit{id: id, place: nowhere})
	return &o.visits[len(o.visits)-1]
}

// forgetVisits may be called whenever the path is empty.
func (o *Order) forgetVisits() {
	o.visits = o.visits[:0]
	o.searcher.suspects, o.searcher.blockers = o.searcher.suspects[:0], o.searcher.blockers[:0]
}

// findSuspects searches for the blockers of a visit's entry.
func (s *searcher) findSuspects(v *visit) {
	o := s.o
	v.limit, v.cutoff, v.unready = max(o.tuning.firstSuspects, 4*v.limit), Missing, false
	start := len(s.suspects)
	trim := func() {
		found := s.suspects[start:]
		slices.SortFunc(found, func(a, b keyed) int {
			if a.key != b.key {
				return int(a.key-b.key)>>63 | 1
			}
			return int(a.id - b.id)
		})
		found = slices.Compact(found)
		if len(found) > int(v.limit) {
			v.cutoff, found = found[v.limit].key, found[:v.limit]
			s.skipKeysAbove(v.cutoff)
		}
		s.suspects = s.suspects[:start+len(found)]
	}
	// The last member of a run trails its blockers by more than the head does.
	s.setTarget(v.id)
	slack := Stamp(o.entries[v.id].length - 1)
	found := func(from entryID) {
		switch key := o.entries[from].key; {
		case key > o.watermark:
			if v.unready = true; s.highest == Missing {
				s.skipKeysAbove(o.watermark)
			}
		case key < v.cutoff && from != v.id:
			if s.suspects = append(s.suspects, keyed{key, from}); len(s.suspects)-start > 2*int(v.limit) {
				trim()
			}
		}
	}
	if o.valve.floor == 0 || !s.listBlockers(v) {
		s.searchAboveFloor(slack, found)
	}
	for _, from := range v.blockers {
		if o.entries[from].length > 0 && s.aboveFloor(from, slack) {
			found(from)
		}
	}
	if len(s.suspects)-start > 1 {
		trim()
	}
	s.skipKeysAbove(Missing)
	v.suspects = s.suspects[start:]
}

// listRest is how many visits go without a list, after one had too many blockers.
const listRest = 2

// listBlockers reports whether v has all the target's blockers. While the valve is open, that one search saves about four.
func (s *searcher) listBlockers(v *visit) bool {
	if v.listed || s.resting > 0 {
		s.resting = max(0, s.resting-1)
		return v.listed
	}
	start := len(s.blockers)
	s.aim(0)
	s.search(pending, s.o.f, func(from entryID) {
		s.blockers = append(s.blockers, from)
		s.stopped = len(s.blockers)-start > s.o.tuning.mostListed
	})
	if s.stopped {
		s.blockers, s.resting = s.blockers[:start], listRest
	}
	v.blockers, v.listed = s.blockers[start:], !s.stopped
	return v.listed
}
