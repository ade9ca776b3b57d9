package replica

import (
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

// The ledger starts from a checkpoint, and has not yet run the blocks in which the predecessor died.
func TestARestartListsABundleAgainThoughTheLedgerHasForgottenItsTurn(t *testing.T) {
	c := newBench(t).onChain()
	lost := c.bundle("", protocol.ID{}, 100*time.Millisecond, 1)
	c.commitFor(500 * time.Millisecond)
	c.send(c.bundle("A", lost.ID, 10*time.Second, 1), c.bundle("B", protocol.ID{}, 10*time.Second, 1))
	c.sealOwn()
	c.expectLane("AB")
	if c.restart(false); c.execution.decided(lost.ID) {
		t.Fatal("the ledger still knows that the predecessor is dead")
	}
	c.listing.restartLane(c.execution.dead())
	c.expectLane("AB")
}

func TestCrashesInRestartsOfTheLaneLoseNothingThatTheWatermarkHasPassed(t *testing.T) {
	// Each number is how many segments of a new chain reach the disk.
	for _, crashes := range [][]int{{1}, {1, 2}, {2, 1}, {4, 1}, {1, 4, 2}} {
		c := benchOf(t, 5).onChain()
		for nth := range 3*lane.MaxSegmentTxs/protocol.MaxBundleCalls + 2 {
			c.send(c.bundle(string(rune('A'+nth)), protocol.ID{}, 20*time.Second, protocol.MaxBundleCalls))
			c.sealOwn()
		}
		want := c.lane()
		c.advance(time.Second)
		c.certifyPeers(c.tip.Cut[c.Self])
		c.finalize()
		for _, segments := range crashes {
			c.advance(time.Second)
			c.listing.restartLane(c.execution.dead())
			for range segments {
				c.sealOwn()
			}
			c.restart(false)
			c.expectLane(want)
		}
	}
}
