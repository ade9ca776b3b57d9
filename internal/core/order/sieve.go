package order

import (
	"math/bits"

	"tidewater/internal/core/order/simd"
	"tidewater/protocol/prefetch"
)

// These only trade time and memory. None can affect the output.
const (
	cells = 1024 // that a sieve cuts time into, with the root's key in the middle

	// A lane's cells are shared out among its grades by a sample of the first members, which are
	// the likeliest targets and the likeliest blockers.
	gradeSamples = 255
	gradeWindow  = 2048

	costlyTiles = 80  // for each search of the index, above which a sieve is started
	sheetTiles  = 3   // what comparing a sheet costs, with its share of the filling
	fillTiles   = 128 // compared in a block, for each sheet that may be filled in it
	restLives   = 32  // without a sieve, after one that most searches could not use

	maxSheets = 128 // of 2 kB for each lane
	maxPasses = 16  // for each sheet compared and a few more, before a search is left to the index
)

// A sieve stands in for the index while that is costly, as it is when lanes disagree so widely that
// no tile has tight minima. It holds the same entries, in key order, as sheets of bitmaps.
// A sheet has a row for each lane and grade of stamp, with a bit for each entry of a later grade.
// A search adds up one row for each lane, and so reads a bit where the index reads 16.
//
// It is a filter like the index: grades never reverse two stamps, and within a block stamps and keys
// only rise. It lasts for one block at most, so no report has to reach it.
type sieve struct {
	started bool
	since   Stats // when it was last dropped
	reach   int   // the most sheets that cost less than a search of the index

	served, declined int // searches, the second for being out of reach
	rest             int // lives to go without a sieve

	cutter
	ends    [cells]int32   // by cell: the members with a key in it or before it
	grades  [][cells]uint8 // by lane and cell
	members []entryID      // by column
	columns []int32        // by entry

	// Sheets are filled as searches come to need them.
	live []simd.Bits // by sheet
	rows []simd.Bits // by sheet, lane and grade

	words  [][simd.Grades]uint64 // by lane: 64 columns on their way to rows
	picks  []uint8               // by lane: the grade of the search
	passed []entryID
	cells  []uint16 // of the members' keys, while they are sorted
}

// cutter maps stamps to cells. The first and the last cell take all that is out of range.
type cutter struct {
	base  Stamp
	shift uint
}

func (c cutter) cell(at Stamp) int { return int(min(max((at-c.base)>>(c.shift&63), 0), cells-1)) }

func (o *Order) dropSieve() {
	v := &o.sieve
	v.rest = max(0, v.rest-1)
	if v.started && v.declined > v.served {
		v.rest = restLives
	}
	v.started, v.since, v.served, v.declined = false, o.Stats(), 0, 0
}

// tendSieve reports whether there is a sieve, after starting or dropping one if that is due.
func (o *Order) tendSieve() bool {
	v, s := &o.sieve, o.searcher
	if o.stats.Output-v.since.Output > o.tuning.sieveLife {
		o.dropSieve()
	}
	tiles, searches := s.tiles-v.since.Tiles, max(1, s.searches-v.since.Searches+s.rescans-v.since.Rescans)
	switch {
	case v.started:
	case o.tuning.trialTiles == 0:
		o.startSieve(maxSheets)
	case v.rest == 0 && tiles > costlyTiles*searches && tiles > o.tuning.trialTiles+uint64(o.index.live)/16:
		o.startSieve(int(min(tiles/searches/sheetTiles, maxSheets)))
	}
	return v.started
}

func (o *Order) startSieve(reach int) {
	v := &o.sieve
	v.started, v.reach, v.live, v.rows = true, reach, v.live[:0], v.rows[:0]
	// The cells widen with the disagreement about the root.
	spread := o.root.key - o.kernel.Nth(o.stamps(o.root.id), o.f)
	shift := max(o.tuning.cellShift, uint(bits.Len64(uint64(min(spread, exactRange)/(cells/6)))))
	v.cutter = cutter{o.root.key - cells/2<<shift, shift}
	if v.grades == nil {
		v.grades, v.words, v.picks = make([][cells]uint8, o.n), make([][simd.Grades]uint64, o.n), make([]uint8, o.n)
	}
	o.sortMembers()
	o.chooseGrades()
}

// sortMembers is a counting sort by the cell of the key.
func (o *Order) sortMembers() {
	v := &o.sieve
	clear(v.ends[:])
	x := &o.index
	v.passed, v.cells = v.passed[:0], v.cells[:0]
	for leaf, masks := range x.levels[0].masks {
		if masks[pending] == 0 {
			continue
		}
		keys := o.leafKeys(leaf)
		for columns := masks[pending]; columns != 0; columns &= columns - 1 {
			i := bits.TrailingZeros16(columns)
			cell := v.cell(o.keyAt(leaf*fan+i, keys[i]))
			v.passed, v.cells = append(v.passed, x.entries[leaf*fan+i]), append(v.cells, uint16(cell))
			v.ends[cell]++
		}
	}
	var total int32
	for cell, count := range &v.ends {
		v.ends[cell], total = total, total+count
	}
	v.members, v.columns = extend(v.members[:0], int(total)), extend(v.columns[:0], len(o.entries))
	for i, id := range v.passed {
		end := &v.ends[v.cells[i]]
		v.members[*end], v.columns[id] = id, *end
		*end++
	}
}

func (o *Order) chooseGrades() {
	v := &o.sieve
	clear(v.grades)
	for i := range gradeSamples {
		for lane, at := range o.stamps(v.members[i*min(len(v.members), gradeWindow)/gradeSamples]) {
			v.grades[lane][v.cell(at)]++
		}
	}
	for lane := range v.grades {
		grades, below := &v.grades[lane], 0
		for cell, count := range grades {
			grades[cell] = uint8(below * (simd.Grades - 1) / (gradeSamples + 1))
			below += int(count)
		}
		grades[cells-1] = simd.Grades - 1 // so that Missing is later than nearly all else
	}
}

func (o *Order) addSheet() {
	v := &o.sieve
	sheet := len(v.live)
	v.live, v.rows = append(v.live, simd.Bits{}), extend(v.rows, o.n*simd.Grades)
	rows := v.rows[sheet*o.n*simd.Grades:]
	for word := range v.live[sheet] {
		first := sheet*simd.SheetColumns + 64*word
		for column := first; column < min(first+64, len(v.members)); column++ {
			o.prefetch(v.members, column)
			if id := v.members[column]; o.entries[id].length > 0 {
				bit := uint64(1) << (column & 63)
				v.live[sheet][word] |= bit
				v.mark(o.stamps(id), bit)
			}
		}
		for lane := range v.words {
			words, into, later := &v.words[lane], (*[simd.Grades]simd.Bits)(rows[lane*simd.Grades:]), uint64(0)
			for grade := simd.Grades - 1; grade >= 0; grade-- {
				into[grade][word] = later
				later |= words[grade]
			}
		}
		clear(v.words)
	}
}

// mark is a function of its own so that its loop stays in registers.
//
//go:noinline
func (v *sieve) mark(row []Stamp, bit uint64) {
	cutter, words, grades := v.cutter, v.words[:len(row)], v.grades[:len(row)]
	for lane, at := range row {
		words[lane][grades[lane][cutter.cell(at)]%simd.Grades] |= bit
	}
}

func (v *sieve) remove(id entryID) {
	if !v.started {
		return
	}
	if column := int(v.columns[id]); column < len(v.live)*simd.SheetColumns {
		v.live[column/simd.SheetColumns][column%simd.SheetColumns/64] &^= 1 << (column & 63)
	}
}

// sift is search among pending entries, by the sieve. If it returns false it has called found for none.
func (s *searcher) sift(found func(entryID)) bool {
	o, v := s.o, &s.o.sieve
	// Of the target's 2f+1+most lowest stamps, whatever is sought leads in 2f+1. That bounds its key.
	ceiling := o.kernel.Nth(s.row(), 2*o.f+s.most)
	if s.second != nil {
		ceiling = min(ceiling, s.ceiling)
	}
	if ceiling != Missing {
		ceiling = max(ceiling-s.lead, -1)
	}
	sheets := (int(v.ends[v.cell(ceiling)]) + simd.SheetColumns - 1) / simd.SheetColumns
	if sheets > v.reach {
		v.declined++
		return false
	}
	if o.tuning.trialTiles > 0 && uint64(sheets*fillTiles) > s.tiles-v.since.Tiles {
		return false // this block may end before they would pay
	}
	v.served++
	for len(v.live) < sheets {
		o.addSheet()
	}
	for lane, at := range s.row() {
		v.picks[lane] = simd.Grades - 1
		if at != Missing {
			v.picks[lane] = v.grades[lane][v.cell(max(at-s.lead-1, -1))]
		}
	}
	s.sheets += uint64(sheets)
	v.passed = v.passed[:0]
	var passed [simd.SiftSheets]simd.Bits
	for first := 0; first < sheets; first += simd.SiftSheets {
		live := v.live[first:min(first+simd.SiftSheets, sheets)]
		for words := o.kernel.Sift(&passed, v.rows[first*o.n*simd.Grades:], v.picks, live, s.most); words != 0; words &= words - 1 {
			word := bits.TrailingZeros64(words)
			for columns := passed[word/8][word%8]; columns != 0; columns &= columns - 1 {
				id := v.members[first*simd.SheetColumns+64*word+bits.TrailingZeros64(columns)]
				prefetch.FarLine(&o.entries[id])
				v.passed = append(v.passed, id)
			}
		}
		if len(v.passed) > maxPasses*(sheets+4) {
			return false
		}
	}
	for i := range v.passed {
		o.prefetch(v.passed, i)
	}
	for _, id := range v.passed {
		if !s.stopped && s.dissent(id, s.lead) <= s.most {
			found(id)
		}
	}
	return true
}
