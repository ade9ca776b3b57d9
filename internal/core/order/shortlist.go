package order

import (
	"math"
	"math/bits"

	"tidewater/internal/core/order/simd"
)

// listRest is the visits that go without a shortlist, after one was too long. It only trades time.
const listRest = 4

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

	terms   []simd.Term                         // of the lanes that list the target
	least   int                                 // of those, that a blocker agrees with
	columns [maxDepth + 1][listSpan * fan]int32 // by level: those that passed, which are the tiles to compare below it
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
		depth, which := o.index.start()
		s.makeTerms()
		tiles := s.columns[depth+1][:0]
		for ; which != 0; which &= which - 1 {
			tiles = append(tiles, int32(bits.TrailingZeros16(which)))
		}
		s.listIn(depth, tiles)
		if !s.exact {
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

// listSpan is how many tiles of a level are compared at once.
const listSpan = 32

// makeTerms makes the query for the target's blockers.
func (s *searcher) makeTerms() {
	x, e, terms, count := &s.o.index, &s.o.entries[s.id], s.terms[:cap(s.terms)], 0
	if s.exact = true; e.far {
		s.encode()
		for lane, code := range s.query {
			terms[count] = simd.Term{Cell: int32(lane * fan), Bound: code + 1}
			count += oneIf(code != missingCode)
		}
	} else {
		for cells, cell := x.column(0, int(e.column)), 0; cell < len(cells); cell += fan {
			terms[count] = simd.Term{Cell: int32(cell), Bound: cells[cell]}
			count += oneIf(cells[cell] != missingCode)
		}
	}
	terms[count] = simd.Term{Bound: math.MinInt32}
	s.terms, s.least = terms[:count+count%simd.TermsAtOnce], count-s.o.f
}

// listIn is descend for a shortlist, from some tiles of a level.
func (s *searcher) listIn(depth int, tiles []int32) {
	o, x := s.o, &s.o.index
	var hits [listSpan]uint16
	for len(tiles) > 0 && !s.stopped {
		part := tiles[:min(len(tiles), listSpan)]
		tiles = tiles[len(part):]
		count := o.kernel.Expand(s.columns[depth][:], hits[:], x.levels[depth].codes, part, x.tileCells, s.terms, s.least)
		s.tiles, x.searched = s.tiles+uint64(len(part)), x.searched+int64(len(part))
		s.tightenVain(depth, part, &hits)
		switch {
		case count == 0:
		case depth > 0:
			s.listIn(depth-1, s.columns[depth][:count])
		default:
			for i, leaf := range part {
				if hits[i] != 0 {
					s.spots = append(s.spots, spot{leaf, hits[i]})
				}
			}
			s.room -= count
			s.stopped = s.room < 0
		}
	}
}

// tightenVain tightens the tiles that had no hit, but for the target's own, which are loosened again as soon as it is output.
func (s *searcher) tightenVain(depth int, tiles []int32, hits *[listSpan]uint16) {
	x, own, vain := &s.o.index, int32(s.own>>(4*depth)), uint32(0)
	above := x.levels[depth+1].masks
	for i, tile := range tiles {
		vain |= uint32(above[tile>>4][loose]>>(tile&(fan-1))) & uint32(oneIf(hits[i%listSpan] == 0)&oneIf(tile != own)) << (i % listSpan)
	}
	for ; vain != 0; vain &= vain - 1 {
		tile := int(tiles[bits.TrailingZeros32(vain)])
		x.tighten(s.o.kernel, depth, tile&^(fan-1), 1<<(tile&(fan-1)))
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
