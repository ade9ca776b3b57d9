package lane

import (
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
)

// A liar could otherwise keep every run in memory, with one short segment in each generation that no cut takes.
func TestASegmentThatOutlivesItsTimeKeepsOnlyItsOwnRuns(t *testing.T) {
	w := newWorld(t)
	var runs []*pool.Run
	for range 10 {
		runs = append(runs, w.run(1))
		w.writers[1].List(runs[len(runs)-1], start)
	}
	w.writers[2].List(runs[0], start)
	taken := w.round(nothing, 1, 2)[1]
	passPoolTime := func(from, to time.Duration) {
		for now := from; now < to; now += 100 * time.Millisecond {
			w.pool.Tick(now)
		}
	}
	if passPoolTime(0, time.Minute); w.pool.Len() != len(runs) {
		t.Fatalf("the pool has %d of %d runs that are listed", w.pool.Len(), len(runs))
	}
	w.lanes.Prune(&consensus.Block{Cut: []consensus.Tip{1: taken.after(consensus.Tip{}), 4: {}}})
	if passPoolTime(time.Minute, 2*time.Minute); w.pool.Len() != 1 || w.pool.Find(runs[0].Name()) != runs[0] {
		t.Errorf("the pool has %d runs for one entry", w.pool.Len())
	}
}
