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
	exact   bool    // the query has no far code, so whatever passes it in a leaf is truly sought
	second  []int32 // if not nil, another query that an entry must pass
	ceiling Stamp   // with second: no entry that passes it has a higher key
	highest Stamp   // if not Missing, entries with a higher key may be left out
	aims    int
	most    int
	among   maskKind
	stopped bool

	id            entryID   // the target
	stamps        []Stamp   // its row, once that is needed
	within        shortlist // the target's
	early         Stamp     // for earlyStamp, or negative
	hasTarget     bool      // target has been made from row
	target, leads []Stamp
	secondQuery   []int32
	keyQuery      []int32 // highest, in every lane

	ranked []rival               // the best edges so far
	wanted int                   // of those
	bars   [MaxLanes/4 + 1]Stamp // by dissenters: what a lead must exceed to be among them

	// These back what visits point to.
	suspects  []keyed
	weighings []weighing
	rivals    []rival
	lister

	searches, rescans, tiles, sheets, passed uint64
}

func newSearcher(o *Order) *searcher {
	newQuery := func() []int32 { return slices.Repeat([]int32{missingCode}, o.stride)[:o.n] }
	s := &searcher{o: o, query: newQuery(), secondQuery: newQuery(), keyQuery: newQuery(), highest: Missing}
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
	s.among, s.most, s.stopped = among, most, false
	if s.within.state == listed {
		s.searchShortlist(found)
		return
	}
	if s.searches++; among != pending || !s.o.tendSieve() || !s.sift(found) {
		s.descend(s.o.index.top(), 0, 1, found)
	}
}

// descend searches the tiles first+i of a level, for each bit i of which.
func (s *searcher) descend(depth, first int, which uint16, found func(entryID)) {
	var hits [fan]uint16
	passed := s.scan(&hits, depth, first, which)
	s.o.index.tighten(s.o.kernel, depth, first, which&^passed)
	if which = passed; depth == 0 {
		s.yield(first, which, &hits, found)
		return
	}
	masks, aims := s.o.index.levels[depth].masks, s.aims
	for ; which != 0 && !s.stopped; which &= which - 1 {
		i := bits.TrailingZeros16(which)
		if s.aims != aims {
			s.scan(&hits, depth, first, 1<<i)
		}
		if columns := hits[i] & masks[first+i][s.among]; columns != 0 {
			s.descend(depth-1, (first+i)*fan, columns, found)
		}
	}
}

// yield calls found for the hits in some leaves.
func (s *searcher) yield(first int, which uint16, hits *[fan]uint16, found func(entryID)) {
	x, aims := &s.o.index, s.aims
	for ; which != 0 && !s.stopped; which &= which - 1 {
		i := bits.TrailingZeros16(which)
		columns := hits[i] & x.levels[0].masks[first+i][s.among]
		if s.aims != aims && columns != 0 {
			var again [fan]uint16
			s.scan(&again, 0, first, 1<<i)
			columns &= again[i]
		}
		for ; columns != 0 && !s.stopped; columns &= columns - 1 {
			s.passed++
			found(x.entries[(first+i)*fan+bits.TrailingZeros16(columns)])
		}
	}
}

// encode makes the query.
func (s *searcher) encode() {
	x, e := &s.o.index, &s.o.entries[s.id]
	if s.encoded, s.exact = true, true; e.far || s.lead >= nearRange/2 {
		s.exact = !x.encode(s.o.kernel, s.query, s.row(), s.lead+1)
		return
	}
	cells, back, query := x.column(0, int(e.column)), int32(s.lead+1), s.query
	for lane := range query {
		code := cells[lane*fan]
		query[lane] = code - back&-int32(oneIf(code != missingCode))
	}
}

func (s *searcher) scan(hits *[fan]uint16, depth, first int, which uint16) uint16 {
	if !s.encoded {
		s.encode()
	}
	if s.second == nil {
		which = s.scanWith(s.query, s.most, hits, depth, first, which)
		if s.highest != Missing {
			which = s.narrow(s.keyQuery, 2*s.o.f, hits, depth, first, which)
		}
		return which
	}
	// Here each query passes fewer than the next.
	if s.highest == Missing {
		which = s.scanWith(s.second, s.most, hits, depth, first, which)
	} else {
		which = s.narrow(s.second, s.most, hits, depth, first, s.scanWith(s.keyQuery, 2*s.o.f, hits, depth, first, which))
	}
	which = s.narrow(s.query, s.most, hits, depth, first, which)
	return which
}

// skipKeysAbove lets this and later searches leave out entries with a higher key. Missing ends that.
func (s *searcher) skipKeysAbove(key Stamp) {
	if s.highest = key; key != Missing {
		s.aims++
		for lane := range s.keyQuery {
			s.keyQuery[lane] = s.o.index.code(key)
		}
	}
}

// narrow keeps the hits that pass a further query.
func (s *searcher) narrow(query []int32, most int, hits *[fan]uint16, depth, first int, which uint16) uint16 {
	if which == 0 {
		return 0
	}
	var passed [fan]uint16
	s.scanWith(query, most, &passed, depth, first, which)
	for left := which; left != 0; left &= left - 1 {
		i := bits.TrailingZeros16(left) % fan
		if hits[i] &= passed[i]; hits[i] == 0 {
			which &^= 1 << i
		}
	}
	return which
}

func (s *searcher) scanWith(query []int32, most int, hits *[fan]uint16, depth, first int, which uint16) uint16 {
	x := &s.o.index
	count := bits.OnesCount16(which)
	s.tiles, x.searched = s.tiles+uint64(count), x.searched+int64(count*oneIf(depth > 0))
	return s.o.kernel.Scan(hits, x.levels[depth].codes[first*x.tileCells:], which, query, most)
}
