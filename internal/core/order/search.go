package order

import (
	"math"
	"math/bits"
	"slices"
)

// A searcher walks the index.
type searcher struct {
	o *Order

	// The search under way. found may call aim with a longer lead, or set stopped.
	lead    Stamp
	query   []int32 // the target less the lead, once encoded
	encoded bool
	second  []int32 // if not nil, another query that an entry must pass
	ceiling Stamp   // with second: no entry that passes it has a higher key
	aims    int
	most    int
	among   maskKind
	stopped bool

	row           []Stamp // the target's
	early         Stamp   // for earlyStamp, or negative
	hasTarget     bool    // target has been made from row
	target, leads []Stamp
	secondQuery   []int32

	suspects []keyed // backs the lists in visits

	searches, tiles, sheets uint64
}

func newSearcher(o *Order) *searcher {
	newQuery := func() []int32 { return slices.Repeat([]int32{missingCode}, o.stride)[:o.n] }
	s := &searcher{o: o, query: newQuery(), secondQuery: newQuery()}
	s.target, s.leads = make([]Stamp, o.n, o.stride), make([]Stamp, o.n, o.stride)
	for lane := range o.stride {
		s.target[:o.stride][lane] = math.MaxInt64
	}
	return s
}

// nth is the k-th lowest, from 0, of one stamp for each lane.
func (s *searcher) nth(stamps []Stamp, k int) Stamp {
	copy(s.leads[:s.o.stride], s.o.blank)
	copy(s.leads, stamps)
	return s.o.kernel.Nth(s.leads, k)
}

// search calls found for every entry with at most most dissenters against it, and perhaps for others.
func (s *searcher) search(among maskKind, most int, found func(entryID)) {
	s.searches++
	s.among, s.most, s.stopped = among, most, false
	if among != pending || !s.o.tendSieve() || !s.sift(found) {
		s.descend(s.o.index.top(), 0, 1, found)
	}
}

// descend searches the tiles first+i of a level, for each bit i of which.
func (s *searcher) descend(depth, first int, which uint16, found func(entryID)) {
	x := &s.o.index
	masks := x.levels[depth].masks
	var hits [fan]uint16
	aims := s.aims
	for which = s.scan(&hits, depth, first, which); which != 0 && !s.stopped; which &= which - 1 {
		i := bits.TrailingZeros16(which)
		if s.aims != aims {
			s.scan(&hits, depth, first, 1<<i)
		}
		columns := hits[i] & masks[first+i][s.among]
		if depth > 0 && columns != 0 {
			s.descend(depth-1, (first+i)*fan, columns, found)
			continue
		}
		for ; columns != 0 && !s.stopped; columns &= columns - 1 {
			found(x.entries[(first+i)*fan+bits.TrailingZeros16(columns)])
		}
	}
}

func (s *searcher) scan(hits *[fan]uint16, depth, first int, which uint16) uint16 {
	if !s.encoded {
		s.encoded = true
		s.o.index.encode(s.o.kernel, s.query, s.row, s.lead+1)
	}
	if s.second == nil {
		return s.scanWith(s.query, hits, depth, first, which)
	}
	var passed [fan]uint16
	if which = s.scanWith(s.second, &passed, depth, first, which); which != 0 {
		which = s.scanWith(s.query, hits, depth, first, which)
	}
	for left := which; left != 0; left &= left - 1 {
		i := bits.TrailingZeros16(left)
		hits[i] &= passed[i]
	}
	return which
}

func (s *searcher) scanWith(query []int32, hits *[fan]uint16, depth, first int, which uint16) uint16 {
	x := &s.o.index
	s.tiles += uint64(bits.OnesCount16(which))
	if depth == 0 {
		return s.o.kernel.ScanLeaves(hits, x.leaves[first*x.leafCells:], which, query, x.origins[first/fan*x.stride:], s.most)
	}
	return s.o.kernel.Scan(hits, x.levels[depth].codes[first*x.lanes*fan:], which, query, s.most)
}
