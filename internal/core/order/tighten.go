package order

import (
	"math/bits"

	"tidewater/internal/core/order/simd"
)

// What is output first has the earliest stamps, so minima that still count it draw searches down to tiles
// with no blocker left. They are taken again when a search has come to such a tile in vain.

func (x *index) loosen(depth, tile int) {
	if depth+1 < maxDepth {
		x.levels[depth+1].masks[tile>>4][loose] |= 1 << (tile & (fan - 1))
	}
}

// tighten raises the minima above the tiles first+i of a level, for each bit i of which, if they are loose.
func (x *index) tighten(k simd.Kernel, depth, first int, which uint16) {
	if which &= x.levels[depth+1].masks[first>>4][loose]; which == 0 {
		return
	}
	x.levels[depth+1].masks[first>>4][loose] &^= which
	x.loosen(depth+1, first>>4)
	for ; which != 0; which &= which - 1 {
		tile := first + bits.TrailingZeros16(which)
		k.Minima(x.column(depth+1, tile), x.tile(depth, tile))
	}
}
