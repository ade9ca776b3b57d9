package order

import (
	"math"
	"math/bits"

	"tidewater/internal/core/order/simd"
)

const (
	fan         = simd.Columns
	groupSize   = fan * fan // columns under one tile of the first inner level
	maxDepth    = 8         // fan^maxDepth is more columns than an int32 can number
	missingCode = math.MaxInt32
)

type maskKind int

const (
	pending maskKind = iota
	unowed
	loose // the tile below has lost an entry since its minima were taken
	maskKinds
)

// A level is a row of tiles, each of fan columns.
type level struct {
	codes []int32             // by tile, lane and column
	masks [][maskKinds]uint16 // by tile: the columns with such an entry at or below them
}

// index holds the ripe entries: see nursery. A leaf's column is one entry's stamps, as codes.
// An inner column holds the lane-wise minima of the codes below it, so
// one with too many dissenters against it has no blocker below it. An empty column has missing codes.
//
// Minima may lag behind removals, and the shape of the tree may differ between operators.
// Columns are handed out a group at a time, round and round.
type index struct {
	lanes, tileCells int
	scale
	levels  [maxDepth]level
	entries []entryID // by column
	filed   []int32   // by column: the key under which it is among the roots, if that is near
	wake    []int32   // by leaf: no key that is still to be filed is lower
	next    int       // column; at a group's start, another group must be opened
	live    int

	freeGroups freeSet
	searched   int64 // inner tiles since the last rebuild, beyond usualTiles for each output
	cluster    cluster
}

func (x *index) init(lanes int) { x.lanes, x.tileCells = lanes, lanes*fan }

// top is the lowest level that has a single tile.
func (x *index) top() int { return max(0, bits.Len(uint(len(x.entries)-1))-1) / 4 }

// start returns the tiles with which a search begins. A top with two columns is not worth comparing.
func (x *index) start() (depth int, which uint16) {
	depth = x.top()
	if columns := x.levels[depth].masks[0][pending]; bits.OnesCount16(columns) <= 2 {
		return depth - 1, columns
	}
	return depth, 1
}

func (x *index) tile(depth, tile int) []int32 {
	return x.levels[depth].codes[tile*x.tileCells:][:x.tileCells]
}

// column returns the codes of a level's column. Each lane's comes fan after the last.
func (x *index) column(depth, column int) []int32 {
	return x.levels[depth].codes[column>>4*x.tileCells+column&(fan-1):][:x.tileCells-fan+1]
}

// lower brings one lane of a column, and of those above it, down to code.
func (x *index) lower(depth, column, lane int, code int32) {
	for ; depth < maxDepth; depth, column = depth+1, column>>4 {
		cell := &x.levels[depth].codes[column>>4*x.tileCells+lane*fan+column&(fan-1)]
		if *cell <= code {
			return
		}
		*cell = code
	}
}

// fillLeaf gives the next leaf to at most fan entries, and returns the first's column. Each comes with a code for every lane.
func (x *index) fillLeaf(k simd.Kernel, ids []entryID, codes [][]int32, owed uint16) int {
	first := x.nextColumn()
	leaf := first / fan
	x.next, x.live, x.wake[leaf] = first+fan, x.live+len(ids), math.MinInt32
	copy(x.entries[first:], ids)
	for i, codes := range codes {
		cells := x.column(0, first+i)
		for lane, code := range codes {
			cells[lane*fan] = code
		}
	}
	above := x.column(1, leaf)
	k.Minima(above, x.tile(0, leaf))
	for lane := range x.lanes {
		x.lower(2, leaf/fan, lane, above[lane*fan])
	}
	columns := uint16(1<<len(ids) - 1)
	x.mark(pending, leaf, columns)
	x.mark(unowed, leaf, columns&^owed)
	return first
}

// nextColumn returns where the next leaf begins.
func (x *index) nextColumn() int {
	if x.next%groupSize == 0 {
		group, found := x.freeGroups.take(len(x.entries) / groupSize / 8)
		if !found {
			group = len(x.entries) / groupSize
			x.addGroup()
		}
		x.next = group*groupSize + opened
	}
	return x.next &^ opened
}

// opened is added to index.next while a group has no leaf yet.
const opened = 1

// addGroup appends an empty group, and any tiles that are needed above it.
func (x *index) addGroup() {
	group := len(x.entries) / groupSize
	x.entries, x.filed, x.wake = extend(x.entries, groupSize), extendWith(x.filed, groupSize, missingCode), extendWith(x.wake, fan, missingCode)
	x.addTiles(0, fan)
	for depth, tile := 1, group; depth < maxDepth && tile == len(x.levels[depth].masks); depth, tile = depth+1, tile/fan {
		x.addTiles(depth, 1)
	}
}

func (x *index) addTiles(depth, count int) {
	level := &x.levels[depth]
	level.codes, level.masks = extendWith(level.codes, count*x.tileCells, missingCode), extendWith(level.masks, count, [maskKinds]uint16{})
}

// endGroup leaves empty what is left of the open group, unless that is all of it.
func (x *index) endGroup() {
	if x.next%groupSize > opened && x.levels[1].masks[x.next/groupSize][pending] != 0 {
		x.next = 0
	}
}

func (x *index) mark(kind maskKind, tile int, columns uint16) {
	for depth := 0; depth < maxDepth && columns != 0; depth++ {
		x.levels[depth].masks[tile][kind] |= columns
		tile, columns = tile/fan, 1<<(tile%fan)
	}
}

// unmark clears some columns of a leaf, and those above that have no other.
func (x *index) unmark(kind maskKind, tile int, columns uint16) {
	for depth := range maxDepth {
		mask := &x.levels[depth].masks[tile][kind]
		if *mask &^= columns; *mask != 0 {
			return
		}
		tile, columns = tile/fan, 1<<(tile%fan)
	}
}

func (x *index) has(kind maskKind, column int32) bool {
	return x.levels[0].masks[column>>4][kind]>>(column&(fan-1))&1 != 0
}

func (x *index) remove(column int) {
	x.live--
	x.filed[column] = missingCode
	x.unmark(unowed, column>>4, 1<<(column&(fan-1)))
	for depth := range maxDepth {
		erase(x.column(depth, column))
		tile := column >> 4
		mask := &x.levels[depth].masks[tile][pending]
		if *mask &^= 1 << (column & (fan - 1)); *mask != 0 {
			x.loosen(depth, tile)
			return
		}
		if depth == 1 && (x.next%groupSize == 0 || tile != x.next/groupSize) {
			x.freeGroups.give(tile)
		}
		column = tile
	}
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

// empty removes every entry.
func (x *index) empty() {
	for depth := range x.levels {
		level := &x.levels[depth]
		level.codes, level.masks = level.codes[:0], level.masks[:0]
	}
	x.entries, x.filed, x.wake = x.entries[:0], x.filed[:0], x.wake[:0]
	x.next, x.live, x.searched, x.freeGroups = 0, 0, 0, freeSet{words: x.freeGroups.words[:0]}
}
