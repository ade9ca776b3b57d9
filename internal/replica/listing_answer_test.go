package replica

import (
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

func TestABacklogOfOutcomesIsToldOverSeveralTicks(t *testing.T) {
	const count = 3 * maxJudged
	c, told := newBench(t).onChain(), new(refusals)
	run := pool.Draft(c.bundle("", protocol.ID{}, 6*time.Second, 1)) // so all are overdue before any is dead
	for range count {
		c.listing.await(&Arrival{Stamp: c.now.Clock, run: run, client: told}, run)
	}
	c.commitFor(3 * time.Second)
	for range 17 {
		recent, before := c.listing.awaited.recent.Len(), len(*told)
		c.listing.answer()
		if c.sync(); recent-c.listing.awaited.recent.Len() > maxJudged || len(*told)-before > maxJudged {
			t.Fatalf("a tick takes %d as overdue, and refuses %d", recent-c.listing.awaited.recent.Len(), len(*told)-before)
		}
		c.commitFor(time.Second)
	}
	if w := &c.listing.awaited; len(*told) != count || w.txs != 0 || w.late != (lateSum{}) {
		t.Errorf("%d of %d are refused, and %d awaited, of which %v are late", len(*told), count, w.txs, w.late)
	}
}
