package order

import (
	"fmt"
	"testing"

	"tidewater/internal/core/order/simd"
)

// checkMinima finds what would hide a blocker only if a search happened to need it.
func (o *Order) checkMinima() error {
	x := &o.index
	for _, id := range x.appendLive(nil) {
		for depth, column := 1, int(o.entries[id].column)/fan; depth < maxDepth; depth, column = depth+1, column/fan {
			for lane, at := range o.peek(id) {
				if at != Missing && x.column(depth, column)[lane*fan] > x.code(at) {
					return fmt.Errorf("level %d of the index hides a stamp in lane %d", depth, lane)
				}
			}
		}
	}
	return nil
}

func TestAGroupThatWasEmptiedHidesNoLaterEntry(t *testing.T) {
	var x index
	x.init(5)
	fill := func(code int32) { x.fillLeaf(simd.Best(), []entryID{0}, [][]int32{{code, code, code, code, code}}, 0) }
	for range fan*fan + fan {
		fill(9000)
	}
	fill(1000)
	x.remove(x.next - fan)
	x.tighten(simd.Best(), 1, fan, 2)
	x.tighten(simd.Best(), 2, 0, 2)
	if top := x.column(3, 1)[0]; top != 9000 {
		t.Errorf("the minimum is %d once the earliest has gone", top)
	}
	if fill(2000); x.column(3, 1)[0] != 2000 {
		t.Errorf("the minimum is %d, above an entry", x.column(3, 1)[0])
	}
}

func TestASearchPassesOverWhatHasBeenOutput(t *testing.T) {
	q := queued{rate: 150_000, lost: 0.05, length: 400 * ms, most: 20 * ms, block: 20 * ms}
	if stats := q.play(q.lanes()).Stats(); stats.Output < 50_000 || stats.Tiles > 17*stats.Output {
		t.Errorf("%d tiles for %d outputs", stats.Tiles, stats.Output)
	}
}

func TestAnOpenValveTakesAboutOneSearchForEachOutput(t *testing.T) {
	q := queued{rate: 100_000, dead: 5, fixed: true, lost: 0.05, length: 600 * ms, most: 20 * ms, block: 20 * ms}
	if stats := q.play(q.lanes()).Stats(); stats.Floored < stats.Output/2 || stats.Searches > stats.Output*5/4 {
		t.Errorf("%d searches for %d outputs, of which %d were under the valve", stats.Searches, stats.Output, stats.Floored)
	}
}

func TestTheSieveServesATargetThatLacksManyReports(t *testing.T) {
	q := queued{rate: 10_000, connections: 4000, lost: 0.01, length: 2000 * ms, most: 3000 * ms, block: 100 * ms}
	if stats := q.play(q.lanes()).Stats(); stats.Output < 19_000 || stats.Tiles > 100*stats.Output {
		t.Errorf("%d tiles for %d outputs", stats.Tiles, stats.Output)
	}
}
