package order

import (
	"math"
	"math/bits"

	"tidewater/internal/core/order/simd"
)

const (
	fan         = simd.Columns
	maxDepth    = 8 // fan^maxDepth is more columns than an int32 can number
	missingCode = math.MaxInt32
	missingCell = math.MaxInt16
	noOrigin    = missingCode>>simd.LeafShift - missingCell // no code has it, and it leaves missingCode missing
)

type maskKind int

const (
	pending maskKind = iota
	unowed
)

// A level is a row of tiles, each of fan columns.
type level struct {
	codes []int32     // by tile, lane and column; not used for leaves
	masks [][2]uint16 // by tile and maskKind: the columns with such an entry at or below them
}

// index is a tree over the entries that f+1 lanes list. An inner column holds, as 32-bit codes,
// the lane-wise minima of the stamps below it, so a column with too many dissenters against it has
// no blocker below it. A leaf column holds one entry's stamps in 16 bits each, since searches spend
// most of their time loading leaves. They count from origins that fan leaves share.
//
// It is only a filter. Every code is a lower bound, and whatever a search finds is checked against
// the exact stamps. That lets minima lag behind removals, and lets the shape of the tree
// differ between operators. Columns are handed out in order and reclaimed by rebuilding.
type index struct {
	lanes, stride, leafCells int
	scale
	levels  [maxDepth]level
	leaves  []int16   // see simd.LeafCell
	origins []int32   // by group of fan leaves, and then by padded lane
	entries []entryID // by column
	used    int       // columns handed out
	live    int

	tilesAtBuild uint64
	minima       [MaxLanes]int32 // the scratch space of tighten
	leafMinima   [MaxLanes + 1]int16
	cluster      cluster
}

func (x *index) init(lanes int) {
	x.lanes, x.stride, x.leafCells = lanes, simd.Padded(lanes), simd.LeafCell(lanes+1, 0)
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
	for _, w := range writes {
		column, lane, code := int(w.column), int(w.lane), x.code(w.at)
		origin := &x.origins[column>>8*x.stride+lane]
		if *origin == noOrigin { // the first stamp in each lane of a group becomes the origin
			*origin = code >> simd.LeafShift
		}
		x.leaves[column>>4*x.leafCells+simd.LeafCell(lane, column&(fan-1))] = min(simd.Narrow(code, *origin), missingCell-1)
		x.lower(1, column>>4, lane, code)
	}
}

// fillLeaf gives the next leaf to at most fan entries. Each comes with a code for every lane.
func (x *index) fillLeaf(ids []entryID, codes [][]int32, owed uint16) {
	first, tile := x.used, x.used/fan
	x.addLeaf()
	x.live += len(ids)
	copy(x.entries[first:], ids)
	origins, leaf := x.origins[tile/fan*x.stride:][:x.lanes], x.leaves[tile*x.leafCells:][:x.leafCells]
	for lane := range origins {
		least := int32(missingCode)
		for _, codes := range codes {
			least = min(least, codes[lane])
		}
		if least == missingCode {
			continue
		}
		if origins[lane] == noOrigin {
			origins[lane] = least >> simd.LeafShift
		}
		origin, cells := origins[lane], (*[2*fan - 1]int16)(leaf[simd.LeafCell(lane, 0):])
		for column, codes := range codes {
			// A missing code narrows to a missing cell, or to a lower bound of one.
			cells[2*(column%fan)] = simd.Narrow(codes[lane], origin)
		}
		x.lower(1, tile, lane, least)
	}
	columns := uint16(1<<len(ids) - 1)
	x.mark(pending, tile, columns)
	x.mark(unowed, tile, columns&^owed)
}

// addLeaf appends an empty leaf tile, and any tiles that are needed above it.
func (x *index) addLeaf() {
	x.entries = extend(x.entries, fan)
	x.leaves = extendWith(x.leaves, x.leafCells, missingCell)
	if x.used%(fan*fan) == 0 {
		x.origins = extendWith(x.origins, x.stride, noOrigin)
	}
	for depth, tile := 0, x.used/fan; depth < maxDepth && tile == len(x.levels[depth].masks); depth, tile = depth+1, tile/fan {
		level := &x.levels[depth]
		level.masks = append(level.masks, [2]uint16{})
		if depth > 0 {
			level.codes = extendWith(level.codes, x.lanes*fan, missingCode)
		}
	}
	x.used += fan
}

// endGroup leaves empty what is left of the last group of fan leaves.
func (x *index) endGroup() {
	for x.used%(fan*fan) != 0 {
		x.addLeaf()
	}
}

func (x *index) mark(kind maskKind, tile int, columns uint16) {
	for depth := 0; depth < maxDepth && columns != 0; depth++ {
		x.levels[depth].masks[tile][kind] |= columns
		tile, columns = tile/fan, 1<<(tile%fan)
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

func (x *index) remove(k simd.Kernel, column int) {
	x.live--
	x.clear(pending, column)
	x.clear(unowed, column)
	x.tighten(k, column/fan)
}

// appendLive appends every entry to ids.
func (x *index) appendLive(ids []entryID) []entryID {
	for tile, masks := range x.levels[0].masks {
		for columns := masks[pending]; columns != 0; columns &= columns - 1 {
			ids = append(ids, x.entries[tile*fan+bits.TrailingZeros16(columns)])
		}
	}
	return ids
}

// empty removes every entry, and appends them to ids.
func (x *index) empty(ids []entryID) []entryID {
	ids = x.appendLive(ids)
	for depth := range x.levels {
		level := &x.levels[depth]
		level.codes, level.masks = level.codes[:0], level.masks[:0]
	}
	x.leaves, x.origins, x.entries, x.used, x.live = x.leaves[:0], x.origins[:0], x.entries[:0], 0, 0
	return ids
}
