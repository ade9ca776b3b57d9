package order

import (
	"math"
	"math/bits"
	"slices"

	"tidewater/internal/core/order/simd"
)

// A searcher walks the index.
type searcher struct {
	o *Order

	// The search under way. found may call aim with a longer lead, or set stopped.
	lead    Stamp
	query   []int32 // the target less the lead, once encoded
	encoded bool
	second  []int32 // if not nil, another query that an entry must pass
	highest Stamp   // if not Missing, entries with a higher key may be left out
	most    int
	among   maskKind
	stopped bool

	row           []Stamp // the target's
	early         Stamp   // for earlyStamp, or negative
	hasTarget     bool    // target has been made from row
	target, leads []Stamp
	secondQuery   []int32
	keyQuery      []int32 // highest, in every lane
	sifted        [sheetColumns]entryID

	// These back the lists in visits.
	suspects []keyed
	blockers []entryID
	resting  int // visits to go without a list of blockers

	searches, tiles, sheets, passed uint64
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

// search calls found for every entry with at most most dissenters against it, and leaves its leads in s.leads.
func (s *searcher) search(among maskKind, most int, found func(entryID)) {
	s.searches++
	s.among, s.most, s.stopped = among, most, false
	s.descend(s.o.index.top, 0, found)
}

// descend searches below one tile.
func (s *searcher) descend(depth, tile int, found func(entryID)) {
	x := &s.o.index
	for columns := s.scan(depth, tile); columns != 0 && !s.stopped; columns &= columns - 1 {
		if below := tile*fan + bits.TrailingZeros16(columns); depth > 0 {
			s.descend(depth-1, below, found)
		} else {
			s.sift(x.leaves[below], found)
		}
	}
}

// aimed returns the query.
func (s *searcher) aimed() []int32 {
	if !s.encoded {
		s.encoded = true
		s.o.index.encode(s.o.kernel, s.query, s.row, s.lead+1)
	}
	return s.query
}

// scan returns the columns of a tile that pass every query.
func (s *searcher) scan(depth, tile int) uint16 {
	level := &s.o.index.levels[depth]
	columns, codes := level.masks[tile][s.among], level.codes[tile*s.o.n*fan:]
	keep := func(query []int32, most int) {
		if columns != 0 {
			var hits [fan]uint16
			s.tiles++
			s.o.kernel.Scan(&hits, codes, 1, query, most)
			columns &= hits[0]
		}
	}
	if s.second != nil {
		keep(s.second, s.most)
	}
	keep(s.aimed(), s.most)
	if s.highest != Missing {
		keep(s.keyQuery, 2*s.o.f)
	}
	return columns
}

// sift searches one sheet.
func (s *searcher) sift(number int32, found func(entryID)) {
	o := s.o
	h, strips := &o.index.sheets[number], o.index.stripsOf(number)
	var passed simd.Bits
	among, words := &h.masks[s.among], uint8(1)
	keep := func(query []int32, most int) {
		if words != 0 {
			s.sheets++
			among, words = &passed, o.kernel.Sift(&passed, strips, query, among, most)
		}
	}
	if s.second != nil {
		keep(s.second, s.most)
	}
	keep(s.aimed(), s.most)
	if s.highest != Missing {
		keep(s.keyQuery, 2*o.f)
	}
	ids := s.sifted[:0]
	for ; words != 0; words &= words - 1 {
		word := bits.TrailingZeros8(words)
		for columns := passed[word]; columns != 0; columns &= columns - 1 {
			ids = append(ids, h.entries[64*word+bits.TrailingZeros64(columns)])
		}
	}
	simd.TouchNumbered(o.entries, ids, 0)
	for _, id := range ids {
		if s.stopped {
			return
		}
		s.passed++
		if o.entries[id].key <= s.highest && s.dissent(id, s.lead) <= s.most {
			found(id)
		}
	}
}

// skipKeysAbove lets this and later searches leave out entries with a higher key. Missing ends that.
func (s *searcher) skipKeysAbove(key Stamp) {
	if s.highest = key; key != Missing {
		for lane := range s.keyQuery {
			s.keyQuery[lane] = s.o.index.code(key)
		}
	}
}
