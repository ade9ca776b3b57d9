package order

import (
	"math"
	"math/bits"
	"slices"

	"tidewater/internal/core/order/simd"
)

// nursery holds the codes of entries that are not in the index, in tiles like its leaves. Its columns are
// handed out in order of arrival, so a lane's reports mostly fall in few cache lines. An entry's
// column is the complement of its place here.
//
// An entry is ripe once f+1 of its stamps are at or below the watermark. Until then it is not ready, and blocks
// nothing that is: a ready entry has 2f+1 such stamps, and a blocker leads it in all but f of those lanes.
// So only ripe entries are indexed. They are far fewer, and more lanes have listed them.
type nursery struct {
	codes   []int32
	entries []entryID // by column, if that is waiting
	waiting []uint16  // by tile: the columns that f+1 lanes list, and that are not in Order.fresh
	wake    []int32   // by tile: none of those has a lower (f+1)-th lowest code
	free    freeSet
	low     *simd.Selector // of that code
}

func (o *Order) nurseryTile(tile int) []int32 {
	return o.nursery.codes[tile*o.index.tileCells:][:o.index.tileCells]
}

// await takes an entry of the nursery that f+1 lanes list. Whatever writes its codes must lower the wake.
func (v *nursery) await(id entryID, column int32) {
	v.entries[^column] = id
	v.waiting[^column>>4] |= 1 << (^column & (fan - 1))
}

// shrink forgets the tiles if all are empty, so that those of a past burst are not looked through in every block.
func (v *nursery) shrink() {
	if v.free.count == len(v.entries) {
		v.codes, v.entries, v.waiting, v.wake, v.free = v.codes[:0], v.entries[:0], v.waiting[:0], v.wake[:0], freeSet{words: v.free.words[:0]}
	}
}

// ripen adds to o.fresh every entry of the nursery with f+1 stamps at or below until, and perhaps others that have f+1.
func (o *Order) ripen(until Stamp) {
	v, reached := &o.nursery, o.index.code(until)
	woken := slices.DeleteFunc(o.wakeTiles(v.wake, reached), func(tile int32) bool {
		v.wake[tile] = missingCode
		return v.waiting[tile] == 0
	})
	for i, tile := range woken {
		simd.TouchAll(o.nurseryTile(int(woken[min(i+1, len(woken)-1)])))
		var ripe uint16
		ripe, v.wake[tile] = reachedAmong(v.low.Of(o.kernel, o.nurseryTile(int(tile))), reached)
		for columns := ripe & v.waiting[tile]; columns != 0; columns &= columns - 1 {
			o.fresh = append(o.fresh, v.entries[int(tile)*fan+bits.TrailingZeros16(columns)])
		}
		v.waiting[tile] &^= ripe
	}
}

// cells returns the codes of an entry. Each lane's comes fan after the last.
func (o *Order) cells(e *entry) []int32 {
	if e.indexed() {
		return o.index.column(0, int(e.column))
	}
	return o.index.columnOf(o.nursery.codes, int(^e.column))
}

// enterNursery gives an entry a column in which every lane is missing.
func (o *Order) enterNursery(e *entry) {
	v, tileCells := &o.nursery, o.index.tileCells
	size := len(v.codes) / o.n
	column := v.free.take(size)
	if column == size {
		v.codes, v.entries = extendWith(v.codes, tileCells, missingCode), extend(v.entries, fan)
		v.waiting, v.wake = append(v.waiting, 0), append(v.wake, missingCode)
		for spare := column + 1; spare < column+fan; spare++ {
			v.free.give(spare)
		}
		v.free.cursor = column / 64
	}
	e.column = ^int32(column)
}

func (o *Order) leaveNursery(e *entry) {
	erase(o.cells(e))
	o.nursery.waiting[^e.column>>4] &^= 1 << (^e.column & (fan - 1))
	o.nursery.free.give(int(^e.column))
}

func erase(cells []int32) {
	for cell := 0; cell < len(cells); cell += fan {
		cells[cell] = missingCode
	}
}

// setStamps writes an entry's column. It leaves the entry a row only if one of them is far.
func (o *Order) setStamps(e *entry, stamps []Stamp, by scale) {
	codes, cells := o.encoded, o.cells(e)
	if e.far = by.encode(o.kernel, codes, stamps, 0); !e.far {
		o.freeRow(e)
	} else if e.row == nowhere {
		e.row = o.newRow(stamps)
	}
	for lane, code := range codes {
		cells[lane*fan] = code
	}
	if !e.indexed() {
		o.nursery.wake[^e.column>>4] = math.MinInt32
	}
}

// stamps returns an entry's row, and gives it one if it has none.
func (o *Order) stamps(id entryID) []Stamp {
	e := &o.entries[id]
	if e.row == nowhere {
		e.row = o.newRow(o.blank)
		o.index.decode(o.row(e.row), o.cells(e))
	}
	return o.row(e.row)
}

// peek returns an entry's stamps. Unless it has a row, they last only until the next call.
func (o *Order) peek(id entryID) []Stamp {
	e := &o.entries[id]
	if e.row != nowhere {
		return o.row(e.row)
	}
	o.index.decode(o.peeked, o.cells(e))
	return o.peeked
}
