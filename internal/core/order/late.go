package order

import (
	"math/bits"

	"tidewater/protocol/prefetch"
)

// A lateMark has the slots of a band that a lane has listed since they got their entries.
type lateMark struct {
	lane, band int32
	slots      uint64
}

// A leafWrite is a code on its way to the index. Many miss the cache, and in a tight loop of their own the misses overlap.
type leafWrite struct{ cell, leaf, lane, code int32 }

const leafWrites = 256

// updateEntries gives entries their late stamps from the grid, and cuts each where a lane parts its members.
func (o *Order) updateEntries() {
	g, x, writes := &o.grid, &o.index, o.toLeaves[:0]
	for i, late := range o.late {
		o.warmLate(o.late[min(i+2, len(o.late)-1)])
		lane, first := int(late.lane), Slot(late.band)*bandSlots
		for slots := late.slots & o.bands[late.band].entered; slots != 0; {
			e := &o.entries[o.entryOf(first+Slot(bits.TrailingZeros64(slots)))]
			slots &^= 1<<(e.head+Slot(e.length)-first) - 1
			if together := g.together(lane, e.head, int(e.length)); together < int(e.length) {
				o.shorten(e, together)
			}
			o.freeRow(e)
			leaf, code := e.column>>4, g.codes[g.cell(e.head, lane)]
			if isFar(code) {
				e.far = true
			}
			writes = append(writes, leafWrite{leaf*int32(x.tileCells) + late.lane*fan + e.column&(fan-1), leaf, late.lane, code})
		}
		if len(writes) >= leafWrites {
			x.write(writes)
			writes = writes[:0]
		}
	}
	x.write(writes)
	o.toLeaves, o.late = writes, o.late[:0]
}

func (o *Order) warmLate(late lateMark) {
	first := Slot(late.band) * bandSlots
	for s := first; s < first+bandSlots; s += fan {
		if tileOf(late.slots, int(s/fan)) != 0 {
			prefetch.FarLine(&o.grid.codes[o.grid.cell(s, int(late.lane))])
			prefetch.FarList(o.entries[s : s+fan])
		}
	}
}

// write takes new codes in some leaves.
func (x *index) write(writes []leafWrite) {
	leaves, above, wake, tileCells := x.levels[0].codes, x.levels[1].codes, x.wake, x.tileCells
	prefetch.FarNumbered(leaves, writes, 0)
	for _, w := range writes {
		leaf, lane := int(w.leaf), int(w.lane)
		wake[leaf] = min(wake[leaf], w.code)
		if above[leaf>>4*tileCells+lane*fan+leaf&(fan-1)] > w.code {
			x.lower(1, leaf, lane, w.code)
		}
	}
	for _, w := range writes {
		leaves[w.cell] = w.code
	}
}
