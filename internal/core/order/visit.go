package order

import (
	"cmp"
	"slices"
)

// tuning only trades time and memory, and cannot affect the output. Tests change it, so that small
// inputs take the paths of large ones.
type tuning struct {
	firstSuspects int32 // kept from a first search of a shortlist; eight times more from each further one
	mostVisits    int   // kept from one root to the next
	wideFinds     int   // after which searchLastRungs gives up
	fewColumns    int   // of a leaf in a shortlist, which are judged one by one
	longestList   int   // the blockers after which listBlockers gives up
	longestSifted int   // the same with a sieve, since searches then cost more

	trialTiles uint64 // compared in a block before a sieve is considered; at zero there always is one
	sieveLife  uint64 // in outputs
	cellShift  uint   // a cell of the sieve is at least 2^cellShift ticks
}

var defaultTuning = tuning{firstSuspects: 64, mostVisits: 1 << 16, wideFinds: 8, longestList: 128, longestSifted: 256, fewColumns: 2, trialTiles: 4000, sieveLife: 8192, cellShift: 12}

// A visit is what this block has learned about an entry. No report arrives within a block, so
// blockers only ever leave, and one search serves every return to the entry and all its members.
type visit struct {
	id    entryID
	place int32 // on the path

	// suspects holds, in key order, every ready blocker whose key is below the cutoff. Keys may
	// have risen since, as runs were output, and some suspects may be no blockers at all.
	suspects []keyed
	cutoff   Stamp
	sure     Stamp   // the floor under which all suspects were blockers when found, or negative
	limit    int32   // on the suspects kept; zero before the first search
	unready  bool    // with no cutoff: a blocker of some member is not ready
	witness  entryID // that one

	indebted  bool // all its blockers are owed
	shortlist shortlist
	weighing  *weighing // or nil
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
	s := o.searcher
	s.suspects, s.weighings, s.rivals, s.spots = s.suspects[:0], s.weighings[:0], s.rivals[:0], s.spots[:0]
}

// findSuspects searches for the blockers of a visit's entry.
func (s *searcher) findSuspects(v *visit) {
	o := s.o
	first := o.tuning.firstSuspects
	if s.aimAtVisit(v); v.shortlist.state != listed { // the sooner it has a cutoff, the more a search leaves out
		first = max(1, first/8)
	}
	v.limit, v.cutoff, v.unready = max(first, 8*v.limit), Missing, false
	start := len(s.suspects)
	trim := func() {
		found := s.suspects[start:]
		sortSuspects(found)
		found = slices.Compact(found)
		if len(found) > int(v.limit) {
			v.cutoff, found = found[v.limit].key, found[:v.limit]
			s.skipKeysAbove(v.cutoff)
		}
		s.suspects = s.suspects[:start+len(found)]
	}
	// The last member of a run trails its blockers by more than the head does.
	slack := Stamp(o.entries[v.id].length - 1)
	sure := v.shortlist.state == listed && (slack == 0 || o.valve.floor == 0)
	if v.sure = -1; sure {
		v.sure = o.valve.floor
	}
	found := func(from entryID) {
		switch key := o.entries[from].key; {
		case key > o.watermark:
			if s.highest == Missing && (sure || s.aboveFloor(from, slack)) {
				v.unready, v.witness = true, from
				s.skipKeysAbove(o.watermark)
			}
		case key < v.cutoff && from != v.id:
			if s.suspects = append(s.suspects, keyed{key, from}); len(s.suspects)-start > 2*int(v.limit) {
				trim()
			}
		}
	}
	s.eachHeeded(slack, sure, found)
	if len(s.suspects)-start > 1 {
		trim()
	}
	s.skipKeysAbove(Missing)
	v.suspects = s.suspects[start:]
}

// sortSuspects sorts by key, and brings repeats together. Most lists are short.
func sortSuspects(list []keyed) {
	if len(list) > 32 {
		slices.SortFunc(list, func(a, b keyed) int { return cmp.Or(cmp.Compare(a.key, b.key), int(a.id-b.id)) })
		return
	}
	for i, next := range list {
		for ; i > 0 && (list[i-1].key > next.key || list[i-1].key == next.key && list[i-1].id > next.id); i-- {
			list[i] = list[i-1]
		}
		list[i] = next
	}
}
