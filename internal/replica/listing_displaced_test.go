package replica

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/protocol"
)

// A process that wakes may join from a checkpoint that is older than its stand-in's lane.
func TestAStandInIsFoundOutThoughTheLaneHasRestartedAboveIt(t *testing.T) {
	for name, c := range map[string]struct {
		above uint64 // how far the tip is above the old chain
		rival bool
	}{"the old chain": {0, false}, "a stand-in's": {1000, true}} {
		b := newBench(t)
		b.Start()
		b.ready().advance(time.Second)
		b.listing.sealLane()
		old := b.listing.own.writer.Height()
		b.advance(10 * time.Second)
		b.execution.chain.result.Time = b.now.Clock - protocol.Second
		b.lanes.Finalize(&consensus.Block{Cut: slices.Repeat([]consensus.Tip{{Frontier: b.execution.chain.result.Time}}, b.Genesis.N())})
		if b.listing.sealLane(); b.counts.LaneRestarts != 1 {
			t.Fatal("the lane did not restart")
		}
		// Both blocks become final in one pass, and the second takes the new chain.
		var blocks []*consensus.Block
		for i, height := range []uint64{old + c.above, b.listing.own.writer.Height()} {
			block := &consensus.Block{Height: uint64(i + 1), Cut: make([]consensus.Tip, b.Genesis.N())}
			block.Cut[b.Self].Height, blocks = height, append(blocks, block)
			b.execution.certified(block)
		}
		b.execution.finalized(blocks, nil)
		if b.listing.noteRival(); b.listing.rival.waiting != c.rival {
			t.Errorf("after a block took %s, it is behind for the reason %q", name, b.behind())
		}
	}
}

func TestAJoinThatCouldHideAStandInRepeatsTheStartUpExchange(t *testing.T) {
	for _, c := range []struct {
		height, joins uint64
		asks          bool
	}{{10, 1, false}, {2000, 0, false}, {2000, 1, true}} {
		b := newBench(t)
		b.Start()
		b.ready().advance(time.Second)
		b.listing.sealLane()
		b.listing.rival.skip(10, 2000)
		b.lanes.Finalize(&consensus.Block{Cut: slices.Repeat([]consensus.Tip{{Height: c.height}}, b.Genesis.N())})
		b.counts.Joins = c.joins
		if b.listing.noteRival(); b.listing.own.maySign() == c.asks {
			t.Errorf("after %+v, it is behind for the reason %q", c, b.behind())
		}
	}
}
