package replica

import (
	"slices"
	"sync/atomic"
	"testing"

	"tidewater/internal/core/pool"
)

func TestOneRefusedTransactionDoesNotSplitAFrameIntoSingles(t *testing.T) {
	b := newBench(t).ready()
	items := []pool.Item{signedItem(t, b.Genesis, 1), signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3), signedItem(t, b.Genesis, 4)}
	rest := pool.Draft(slices.Delete(slices.Clone(items), 1, 2)...).Name()
	b.read(Frame{Items: items, Refused: []bool{true, true, true, true}, Waiting: []bool{true, false, true, true}, Accounts: 1, Recalled: new(atomic.Bool)})
	if b.pool.Find(rest) == nil || b.counts.Listed > 0 {
		t.Fatal("while the rest waits it is listed, or a peer's name for it is unknown")
	}
	b.read(Frame{Items: items, Refused: []bool{false, true, false, false}, Accounts: 1, Recalled: new(atomic.Bool)})
	entries := b.listing.own.writer.Restart()
	if len(entries) != 1 || entries[0].Run.Name() != rest {
		t.Errorf("the lane has %d entries, and not the rest of the frame as one", len(entries))
	}
}
