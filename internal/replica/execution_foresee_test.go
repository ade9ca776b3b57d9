package replica

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// ballot stands in for agreement: it has the blocks that were voted for, and the results that it was given.
type ballot struct {
	agreementForExecution
	voted   map[uint64]*consensus.Block
	results []protocol.Result
}

func (b *ballot) Voted(height uint64) *consensus.Block { return b.voted[height] }

func (b *ballot) Executed(_ time.Duration, _ protocol.Hash, result protocol.Result) {
	b.results = append(b.results, result)
}

func onBallot(t *testing.T) (*chainBench, *ballot) {
	c := benchOf(t, 5).onChain()
	b := &ballot{agreementForExecution: c.execution.machine, voted: map[uint64]*consensus.Block{}}
	c.execution.machine = b
	return c, b
}

// propose returns a child of the tip in which every lane lists one more bundle of three calls.
func (c *chainBench) propose(view uint64) *consensus.Block {
	item := c.bundle("", protocol.ID{}, time.Second, 3)
	c.advance(time.Millisecond)
	c.send(item)
	c.peersList(item)
	c.advance(time.Millisecond)
	c.sealOwn()
	c.peersList()
	block := &consensus.Block{View: view, Height: c.tip.Height + 1, Parent: c.tip.Hash(), Edition: c.Rules.Newest()}
	for author := range c.Genesis.N() {
		block.Cut = append(block.Cut, c.latestTip(author))
	}
	return block
}

func (c *chainBench) peersList(items ...pool.Item) {
	for author := 1; author < c.Genesis.N(); author++ {
		c.deliver(author, c.report(author, pool.Short, items...))
	}
}

func (b *ballot) sizes() (sizes []uint64) {
	for _, result := range b.results {
		sizes = append(sizes, result.Size)
	}
	return sizes
}

func TestAResultIsReadyWithItsCertificateAndNoSooner(t *testing.T) {
	c, b := onBallot(t)
	var blocks []*consensus.Block
	for range 3 {
		c.tip = c.propose(0)
		b.voted[c.tip.Height], blocks = c.tip, append(blocks, c.tip)
	}
	if c.execute(); len(b.results) > 0 || c.Backlog() > 0 {
		t.Fatalf("agreement has %d results with no certificate", len(b.results))
	}
	for i, block := range blocks {
		c.execution.certified(block)
		if c.execution.execute(); !slices.Equal(b.sizes(), []uint64{3, 6, 9}[:i+1]) || len(c.sent.work) > 0 {
			t.Fatalf("after %d certificates agreement has the sizes %v, and the stages have %d jobs", i+1, b.sizes(), len(c.sent.work))
		}
	}
}

func TestABlockThatLosesCostsOnlyWhatFollowsASavepoint(t *testing.T) {
	for view, trusted := range []bool{false, true} { // the leader itself, or the next, has the other block
		c, b := onBallot(t)
		const before = 30
		for range before {
			c.tip = c.propose(0)
			c.execution.certified(c.tip)
			c.execute()
		}
		b.voted[c.tip.Height+1], b.results = c.propose(0), nil
		c.execute()
		c.tip = c.propose(uint64(view))
		c.execution.certified(c.tip)
		c.execute()
		if sizes := b.sizes(); c.counts.Rewinds != 1 || len(sizes) > before/3 || sizes[len(sizes)-1] != 3*before+6 {
			t.Errorf("view %d: %d rewinds gave the sizes %v", view, c.counts.Rewinds, sizes)
		}
		b.voted[c.tip.Height+1] = c.propose(uint64(view))
		if c.execute(); (c.execution.chain.foreseen == 1) != trusted {
			t.Errorf("view %d: %d blocks are foreseen after one has lost", view, c.execution.chain.foreseen)
		}
	}
}
