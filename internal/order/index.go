package order

import (
	"math"
	"math/bits"
	"slices"

	"tidewater/internal/order/simd"
)

const (
	fan         = simd.Columns
	maxDepth    = 8 // fan^maxDepth is more columns than an int32 can number
	missingCode = math.MaxInt32
	exactRange  = 1 << 30 // stamps this close to the base have codes of their own: 107 s
)

type maskKind int

const (
	pending maskKind = iota
	unowed
)

// A level is a row of tiles. A tile holds fan columns of codes, lane by lane.
type level struct {
	codes []int32
	masks [][2]uint16 // by tile and maskKind: the columns with such an entry at or below them
}

// index is a tree over the entries that f+1 lanes list. A leaf column holds an entry's stamps as
// 32-bit codes, and an inner column holds lane-wise minima of the tile below it, so a column with
// too many witnesses against it has no blocker below it.
//
// It is only a filter. Every code is a lower bound, and whatever a search finds is checked against
// the exact stamps. That lets removal be the clearing of a bit, and lets the shape of the tree
// differ between operators. Columns are handed out in order and reclaimed by rebuilding.
type index struct {
	lanes   int
	base    Stamp
	levels  [maxDepth]level
	entries []entryID // by column
	used    int       // columns handed out
	live    int

	tilesAtBuild uint64
	cluster      cluster
}

// code maps stamps to 32 bits without ever reversing two: exactly near the base, and with 24 bits
// of precision further off, where only liars and the far side of an outage are.
func (x *index) code(at Stamp) int32 {
	if offset := at - x.base; uint64(offset+exactRange) < 2*exactRange {
		return int32(offset)
	}
	return farCode(at - x.base)
}

func farCode(offset Stamp) int32 {
	distance := uint64(max(offset, -offset))
	octave := bits.Len64(distance) - 31
	code := exactRange + int32(octave)<<24 + int32(distance>>(octave+6)&(1<<24-1))
	if offset < 0 {
		return -code
	}
	return code
}

// encode fills codes from a row of stamps, each made earlier by back.
func (x *index) encode(codes []int32, stamps []Stamp, back Stamp) {
	for lane, at := range stamps {
		codes[lane] = missingCode
		if at != Missing {
			codes[lane] = x.code(max(at-back, -1))
		}
	}
}

// top is the lowest level that has a single tile.
func (x *index) top() int { return max(0, bits.Len(uint(x.used-1))-1) / 4 }

// lower brings one lane of a column, and of those above it, down to code.
func (x *index) lower(depth, column, lane int, code int32) {
	for ; depth < maxDepth; depth, column = depth+1, column>>4 {
		cell := &x.levels[depth].codes[(column>>4*x.lanes+lane)*fan+column&(fan-1)]
		if *cell <= code {
			return
		}
		*cell = code
	}
}

// write records new stamps of entries that have a column.
func (x *index) write(writes []write) {
	leaves, lanes := x.levels[0].codes, x.lanes
	for _, w := range writes {
		if column := int(w.column); column >= 0 {
			code := x.code(w.at)
			leaves[(column>>4*lanes+w.lane)*fan+column&(fan-1)] = code
			x.lower(1, column>>4, w.lane, code)
		}
	}
}

// add gives an entry the next column. It leaves the minima above to seal.
func (x *index) add(id entryID, codes []int32, owed bool) int32 {
	column := x.used
	if column%fan == 0 {
		x.addLeaf()
	}
	x.used++
	x.live++
	x.entries = append(x.entries, id)
	cells := x.levels[0].codes[column/fan*x.lanes*fan+column%fan:]
	for lane, code := range codes {
		cells[lane*fan] = code
	}
	x.mark(pending, column)
	if !owed {
		x.mark(unowed, column)
	}
	return int32(column)
}

// addLeaf appends an empty leaf tile, and any tiles that are needed above it.
func (x *index) addLeaf() {
	for depth, tile := 0, x.used/fan; depth < maxDepth && tile == len(x.levels[depth].masks); depth, tile = depth+1, tile/fan {
		level := &x.levels[depth]
		start := len(level.codes)
		level.codes = extend(level.codes, x.lanes*fan)
		for cell := start; cell < len(level.codes); cell += fan {
			*(*[fan]int32)(level.codes[cell:]) = missingCells
		}
		level.masks = append(level.masks, [2]uint16{})
	}
}

var missingCells = [fan]int32(slices.Repeat([]int32{missingCode}, fan))

// seal carries the minima of the leaves from a column onwards up the tree.
func (x *index) seal(from int) {
	for tile := from / fan; tile*fan < x.used; tile++ {
		for lane := range x.lanes {
			c := (*[fan]int32)(x.levels[0].codes[(tile*x.lanes+lane)*fan:])
			x.lower(1, tile, lane, min(c[0], c[1], c[2], c[3], c[4], c[5], c[6], c[7], c[8], c[9], c[10], c[11], c[12], c[13], c[14], c[15]))
		}
	}
}

func (x *index) mark(kind maskKind, column int) {
	for depth := range maxDepth {
		mask := &x.levels[depth].masks[column/fan][kind]
		before := *mask
		if *mask |= 1 << (column % fan); before != 0 {
			return
		}
		column /= fan
	}
}

func (x *index) clear(kind maskKind, column int) {
	for depth := range maxDepth {
		mask := &x.levels[depth].masks[column/fan][kind]
		if *mask &^= 1 << (column % fan); *mask != 0 {
			return
		}
		column /= fan
	}
}

func (x *index) remove(column int) {
	x.live--
	x.clear(pending, column)
	x.clear(unowed, column)
}

// empty removes every entry, and appends them to ids.
func (x *index) empty(ids []entryID) []entryID {
	for tile, masks := range x.levels[0].masks {
		for columns := masks[pending]; columns != 0; columns &= columns - 1 {
			ids = append(ids, x.entries[tile*fan+bits.TrailingZeros16(columns)])
		}
	}
	for depth := range x.levels {
		level := &x.levels[depth]
		level.codes, level.masks = level.codes[:0], level.masks[:0]
	}
	x.entries, x.used, x.live = x.entries[:0], 0, 0
	return ids
}
