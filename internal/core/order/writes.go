package order

import (
	"math"

	"tidewater/internal/core/order/simd"
)

// A write is a code on its way to an entry's column. Many miss the cache, and in a tight loop of their own the misses overlap.
type write struct{ column, code int32 }

type cellWrite struct{ cell, code, tile int32 }

const maxWrites = math.MaxUint8 + 1

// writer holds the writes of one lane.
type writer struct {
	writes  [maxWrites]write
	written int
	lane    int

	// crossed has those of their entries that have just got f+1 listings.
	crossed   [maxWrites]entryID
	crossings int

	toLeaves, toNursery [maxWrites]cellWrite
}

// readyWriter makes room for so many writes of a lane.
func (o *Order) readyWriter(lane, count int) {
	if lane != o.lane || o.written+count > maxWrites {
		o.flush()
		o.lane = lane
	}
}

func (o *Order) flush() {
	if o.written == 0 {
		return
	}
	toLeaves, toNursery := o.sortWrites()
	leaves, nursed := o.index.levels[0].codes, o.nursery.codes
	simd.TouchNumbered(nursed, toNursery, 0)
	simd.TouchNumbered(leaves, toLeaves, 0)
	if o.written = 0; len(toLeaves) > 0 {
		o.index.lowerAbove(o.lane, o.writes[:len(toLeaves)])
	}
	wake := o.nursery.wake
	for _, w := range toNursery {
		nursed[w.cell], wake[w.tile] = w.code, min(wake[w.tile], w.code)
	}
	for _, w := range toLeaves {
		leaves[w.cell] = w.code
	}
}

// sortWrites finds their cells, and keeps only those to leaves among the writes. It does not branch on
// where each goes, since neighbours in a lane come from different sites.
func (o *Order) sortWrites() (toLeaves, toNursery []cellWrite) {
	first, tileCells := int32(o.lane*fan), int32(o.index.tileCells)
	var indexed, nursed uint
	for _, w := range o.writes[:o.written] {
		sign := w.column >> 31
		column := w.column ^ sign
		to := cellWrite{column>>4*tileCells + first + column&(fan-1), w.code, column >> 4}
		o.toLeaves[uint8(indexed)], o.toNursery[uint8(nursed)], o.writes[uint8(indexed)] = to, to, w
		indexed, nursed = indexed+uint(sign+1), nursed+uint(-sign)
	}
	return o.toLeaves[:indexed], o.toNursery[:nursed]
}

// lowerAbove takes one lane's new codes in some leaves.
func (x *index) lowerAbove(lane int, writes []write) {
	above, wake, tileCells := x.levels[1].codes[lane*fan:], x.wake, x.tileCells
	for _, w := range writes {
		leaf := int(w.column >> 4)
		wake[leaf] = min(wake[leaf], w.code)
		if above[leaf>>4*tileCells+leaf&(fan-1)] > w.code {
			x.lower(1, leaf, lane, w.code)
		}
	}
}
