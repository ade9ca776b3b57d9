package order

import "math/bits"

// listRest is the visits that go without a shortlist, after one was too long. It only trades time.
const listRest = 4

// One search in tighteningGap takes minima again. More would save few tiles, since another entry soon leaves each.
const tighteningGap = 3

// A shortlist holds exactly an entry's blockers, however weak. An open valve or a weighed walk
// asks up to ten questions about an entry, and only the first has to search the index.
type shortlist struct {
	from, to int32 // in lister.spots
	state    listState
}

type listState uint8

const (
	notListed listState = iota
	listed
	crowded // it has too many blockers
)

var unlisted shortlist

func (l shortlist) empty() bool { return l.state == listed && l.from == l.to }

// A spot is some columns of one leaf.
type spot struct {
	leaf    int32
	columns uint16
}

// lister makes shortlists.
type lister struct {
	spots     []spot
	resting   int  // visits to go without one
	denseOnly bool // the search under way leaves out what eachSparse takes
	own       int  // the target's leaf
	room      int  // for more blockers in the shortlist that is being made
}

// aimAtVisit makes v's entry the target, with a shortlist unless that would be too long.
func (s *searcher) aimAtVisit(v *visit) {
	if v.shortlist.state == notListed {
		v.shortlist = s.listBlockers(v.id)
	}
	s.setTarget(v.id)
}

func (s *searcher) listBlockers(id entryID) shortlist {
	if s.resting > 0 {
		s.resting--
		return unlisted
	}
	o, from := s.o, len(s.spots)
	s.setTarget(id)
	s.aim(0)
	s.searches++
	s.own, s.room, s.most, s.stopped = int(o.entries[id].column>>4), o.tuning.longestSifted, o.f, false
	if !o.tendSieve() || !s.sift(s.listOne) {
		s.room = o.tuning.longestList
		s.encode()
		depth, which := o.index.start()
		if s.listBelow(depth, 0, which); !s.exact {
			s.keepBlockers(from)
		}
	}
	if s.stopped {
		s.spots, s.resting = s.spots[:from], listRest
		return shortlist{state: crowded}
	}
	return shortlist{int32(from), int32(len(s.spots)), listed}
}

func (s *searcher) listOne(id entryID) {
	column := s.o.entries[id].column
	s.spots = append(s.spots, spot{column >> 4, 1 << (column & (fan - 1))})
	s.room--
	s.stopped = s.room < 0
}

// listBelow is descend for a shortlist.
func (s *searcher) listBelow(depth, first int, which uint16) {
	var hits [fan]uint16
	o := s.o
	passed := s.scanWith(s.query, o.f, &hits, depth, first, which)
	// The target's own tiles are loosened again as soon as it is output.
	if vain := which &^ passed &^ (1 << uint(s.own>>(4*depth)-first)); vain != 0 && s.searches%tighteningGap == 0 {
		o.index.tighten(o.kernel, depth, first, vain)
	}
	for ; passed != 0 && !s.stopped; passed &= passed - 1 {
		i := bits.TrailingZeros16(passed) % fan
		if depth > 0 {
			s.listBelow(depth-1, (first+i)*fan, hits[i])
			continue
		}
		s.spots = append(s.spots, spot{int32(first + i), hits[i]})
		s.room -= bits.OnesCount16(hits[i])
		s.stopped = s.room < 0
	}
}

// keepBlockers checks what an inexact query has listed.
func (s *searcher) keepBlockers(from int) {
	kept := s.spots[:from]
	for _, p := range s.spots[from:] {
		s.each(p.leaf, p.columns, func(id entryID) {
			if s.dissent(id, 0) > s.o.f {
				p.columns &^= 1 << (s.o.entries[id].column & (fan - 1))
			}
		})
		if p.columns != 0 {
			kept = append(kept, p)
		}
	}
	s.spots = kept
}

// each calls found for those of a leaf's columns that are still pending.
func (s *searcher) each(leaf int32, columns uint16, found func(entryID)) {
	x := &s.o.index
	for columns &= x.levels[0].masks[leaf][pending]; columns != 0; columns &= columns - 1 {
		s.passed++
		found(x.entries[int(leaf)*fan+bits.TrailingZeros16(columns)])
	}
}

// eachSparse calls found for the target's blockers that share their leaves with few others, which are cheaper to
// judge one by one. It reports whether there may be more. Until the next target, searches then leave out the former.
func (s *searcher) eachSparse(found func(entryID)) (more bool) {
	if s.within.state != listed {
		return true
	}
	masks := s.o.index.levels[0].masks
	for _, p := range s.spots[s.within.from:s.within.to] {
		if columns := p.columns & masks[p.leaf][pending]; s.isDense(columns) {
			more = true
		} else if columns != 0 {
			s.each(p.leaf, columns, found)
		}
	}
	s.denseOnly = true
	return more
}

func (s *searcher) isDense(columns uint16) bool {
	return bits.OnesCount16(columns) > s.o.tuning.fewColumns
}

// eachHeeded calls found for the blockers whose edges the first walk heeds, and unless sure perhaps for others.
func (s *searcher) eachHeeded(slack Stamp, sure bool, found func(entryID)) {
	heeded := found
	if sure && s.o.valve.floor > 0 {
		heeded = func(from entryID) {
			if s.o.entries[from].key <= s.highest && s.aboveFloor(from, 0) {
				found(from)
			}
		}
	}
	if s.eachSparse(heeded) {
		s.searchAboveFloor(slack, heeded)
	}
	s.denseOnly = false
}

func (s *searcher) oweShortlist(list shortlist) {
	for _, p := range s.spots[list.from:list.to] {
		s.o.oweColumns(int(p.leaf), p.columns)
	}
}

// searchShortlist is search for a target that has one.
func (s *searcher) searchShortlist(found func(entryID)) {
	masks := s.o.index.levels[0].masks
	s.rescans += uint64(oneIf(s.within.to > s.within.from))
	for i := s.within.from; i < s.within.to && !s.stopped; i++ {
		var hits [fan]uint16
		p := s.spots[i]
		columns := p.columns & masks[p.leaf][s.among]
		switch {
		case columns == 0 || s.denseOnly && !s.isDense(columns):
		case s.lead == 0 && s.most == s.o.f && s.second == nil && s.highest == Missing:
			s.each(p.leaf, columns, found) // the question that made the list
		case s.scan(&hits, 0, int(p.leaf), 1) != 0:
			hits[0] &= columns
			s.yield(int(p.leaf), 1, &hits, found)
		}
	}
}
