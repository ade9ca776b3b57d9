package order

import (
	"math"
	"slices"

	"tidewater/internal/core/order/simd"
)

const (
	fan         = simd.Columns
	maxDepth    = 8 // fan^maxDepth is more sheets than an int32 can number
	missingCode = math.MaxInt32
)

type maskKind int

const (
	pending maskKind = iota
	unowed
)

// A level is a row of tiles, each of fan columns.
type level struct {
	codes []int32     // by tile, lane and column
	masks [][2]uint16 // by tile and maskKind: the columns with such an entry below them
}

// index holds the entries that f+1 lanes list, in sheets under a tree of tiles. A tile's column holds, as
// 32-bit codes, the lane-wise minima of the stamps below it, so a column with too many dissenters
// against it has no blocker below it.
//
// It is only a filter. Every code is a lower bound, and whatever a search finds is checked against
// the exact stamps. That lets removal be the clearing of a bit, and lets its shape differ between operators.
type index struct {
	lanes int
	scale
	sheets []sheet      // an entry's column counts through all of them
	strips []simd.Strip // by sheet and lane
	spare  []int32      // sheets not in use
	leaves []int32      // the others, oldest first

	// The tree is planted anew in each block.
	levels [maxDepth]level
	top    int // the level that has a single tile

	cluster cluster
}

func (x *index) stripsOf(number int32) []simd.Strip { return x.strips[int(number)*x.lanes:][:x.lanes] }

// write records new stamps of entries that have a column.
func (x *index) write(writes []write) {
	for _, w := range writes {
		number, lane := int(uint32(w.column)/sheetColumns), int(w.lane)
		x.sheets[number].extend(&x.strips[number*x.lanes+lane], lane, int(w.column), x.code(w.at))
	}
}

// addSheet returns the number of a sheet that is empty, but whose strips have yet to be filled.
func (x *index) addSheet() int32 {
	number := int32(len(x.sheets))
	if last := len(x.spare) - 1; last >= 0 {
		number, x.spare = x.spare[last], x.spare[:last]
	} else {
		x.sheets, x.strips = extend(x.sheets, 1), extend(x.strips, x.lanes)
	}
	h := &x.sheets[number]
	h.masks, h.counts, x.leaves = [2]simd.Bits{}, [2]int32{}, append(x.leaves, number)
	return number
}

// dropSheets removes those with at most so many entries, and appends these to ids.
func (x *index) dropSheets(most int, ids []entryID) []entryID {
	x.leaves = slices.DeleteFunc(x.leaves, func(number int32) bool {
		h := &x.sheets[number]
		if int(h.counts[pending]) > most {
			return false
		}
		ids, x.spare = slices.AppendSeq(ids, h.each(pending)), append(x.spare, number)
		return true
	})
	return ids
}

// plant builds the tree over the sheets.
func (x *index) plant() {
	for depth, columns := 0, len(x.leaves); depth == 0 || columns > 1; depth++ {
		level, tiles := &x.levels[depth], max(1, (columns+fan-1)/fan)
		level.codes = extendWith(level.codes[:0], tiles*x.lanes*fan, missingCode)
		level.masks = extendWith(level.masks[:0], tiles, [2]uint16{})
		x.top, columns = depth, tiles
	}
	for place, number := range x.leaves {
		h, strips := &x.sheets[number], x.stripsOf(number)
		h.place = int32(place)
		for depth, column := 0, place; depth <= x.top; depth, column = depth+1, column/fan {
			level := &x.levels[depth]
			for kind, count := range h.counts {
				level.masks[column/fan][kind] |= uint16(oneIf(count > 0)) << (column % fan)
			}
			codes := level.codes[column/fan*x.lanes*fan+column%fan:]
			for lane := range strips {
				codes[lane*fan] = min(codes[lane*fan], strips[lane].Bounds[0])
			}
		}
	}
}

// clear takes a column out of a kind that it is of.
func (x *index) clear(kind maskKind, column int) {
	h := &x.sheets[column/sheetColumns]
	h.masks[kind].Flip(column)
	if h.counts[kind]--; h.counts[kind] > 0 {
		return
	}
	for depth, place := 0, int(h.place); depth <= x.top; depth, place = depth+1, place/fan {
		mask := &x.levels[depth].masks[place/fan][kind]
		if *mask &^= 1 << (place % fan); *mask != 0 {
			return
		}
	}
}
