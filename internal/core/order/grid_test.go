package order

import (
	"math/rand/v2"
	"testing"

	"tidewater/internal/core/order/simd"
)

// Far stamps that differ can share a code, and only the tiles beside one take the slow path.
func TestSlotsFollowByTheirStampsBesideAFewFarOnes(t *testing.T) {
	const lanes, tiles = 5, 6
	for seed := range uint64(300) {
		r, g := rand.New(rand.NewPCG(seed, 1)), newGrid(lanes, scale{base: 1 << 50})
		g.codes = make([]int32, tiles*g.tileCells)
		var stamps [lanes][tiles * fan]Stamp
		for lane := range stamps {
			at := g.base
			for s := range stamps[lane] {
				if at = min(at+1, Missing); r.IntN(40) == 0 {
					at = pick(r, g.base, g.base, g.base, Missing, g.base+nearRange-2, g.base-nearRange-2, g.base+1<<40, g.base-1<<40)
				} else if at != Missing && !isNear(at-g.base) && r.IntN(2) == 0 {
					at = pick(r, g.base, at+1<<16) // which may be the next code
				}
				stamps[lane][s] = at
				g.put(Slot(s), lane, at)
			}
		}
		for s := 1; s < tiles*fan; s++ {
			all := true
			for lane, row := range &stamps {
				count, most := 1, min(20, len(row)-s+1)
				for count < most && row[s-1+count] == min(row[s-2+count]+1, Missing) {
					count++
				}
				if got := g.together(lane, Slot(s-1), most); got != count {
					t.Fatalf("seed %d: lane %d has %d together from slot %d, want %d", seed, lane, got, s-1, count)
				}
				all = all && count > 1
			}
			for k := range simd.Best() + 1 {
				if got := g.following(k, s/fan)>>(s%fan)&1 != 0; got != all {
					t.Fatalf("seed %d, %v: slot %d follows: %t", seed, k, s, got)
				}
			}
		}
	}
}
