package history

import (
	"maps"
	"math/rand/v2"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/internal/store/wal"
)

func TestRunsByAddressAgreeWithAMap(t *testing.T) {
	const end = 5 * stretchBytes
	random := rand.New(rand.NewPCG(1, 2))
	table, model := runsByAddress{}, map[wal.Loc]*pool.Run{}
	for range 10 {
		for range 2000 {
			loc, run := wal.Loc(random.IntN(end)), new(pool.Run)
			table.set(loc, loc, run)
			model[loc] = run
		}
		mark := wal.Loc(random.IntN(end))
		table.forgetBelow(mark)
		maps.DeleteFunc(model, func(loc wal.Loc, _ *pool.Run) bool { return loc < mark })
		for loc := range wal.Loc(end + stretchBytes) {
			if table.get(loc).run != model[loc] {
				t.Fatalf("they differ at %d, with a mark at %d", loc, mark)
			}
		}
	}
}
