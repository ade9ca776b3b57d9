package order

import (
	"math"
	"math/bits"

	"tidewater/internal/core/order/simd"
)

// tighten raises the minima above a leaf that has lost an entry. What is output first has the earliest
// stamps, so minima that still counted it would draw searches down to leaves with no blocker left.
//
// Higher levels change less, and are tightened less often. An emptied leaf must reach them all:
// lower stops at the first code that is low enough, even in a column that its parent has left out.
func (x *index) tighten(k simd.Kernel, leaf int) {
	left, top := bits.OnesCount16(x.levels[0].masks[leaf][pending]), x.top()
	if left > 0 {
		x.tightenLeaf(k, leaf)
	}
	if left%8 != 0 {
		top = min(top, 2-left%2)
	}
	for depth, tile := 1, leaf/fan; depth < top; depth, tile = depth+1, tile/fan {
		level, above, minima := &x.levels[depth], x.above(depth, tile), x.minima[:x.lanes]
		k.Minima(minima, level.codes[tile*x.lanes*fan:], level.masks[tile][pending])
		for lane, code := range minima {
			above[lane*fan] = code
		}
	}
}

func (x *index) tightenLeaf(k simd.Kernel, leaf int) {
	cells, above := x.leafMinima[:x.lanes+1], x.above(0, leaf)
	k.LeafMinima(cells, x.leaves[leaf*x.leafCells:], x.levels[0].masks[leaf][pending])
	for lane, origin := range x.origins[leaf/fan*x.stride:][:x.lanes] {
		if cell := cells[lane]; cell != math.MinInt16 { // which is no lower bound
			code := min(origin+int32(cell), missingCode>>simd.LeafShift) << simd.LeafShift
			above[lane*fan] = max(above[lane*fan], code)
		}
	}
}

// above returns the codes of the column that is over a tile. Each lane's comes fan after the last.
func (x *index) above(depth, tile int) []int32 {
	return x.levels[depth+1].codes[tile/fan*x.lanes*fan+tile%fan:]
}
