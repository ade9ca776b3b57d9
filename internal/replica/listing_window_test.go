package replica

import (
	"testing"
	"time"

	"tidewater/internal/core/backlog"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// backlog has a door admit a long chain whose head is lost, and returns it with that head once it has waited.
func (c *chainBench) backlog(wait time.Duration) (items []pool.Item) {
	items = append(items, c.bundle("", protocol.ID{}, 10*time.Second, 1))
	for range 100 {
		items = append(items, c.bundle("", items[len(items)-1].ID, 10*time.Second, maxWoken/8))
	}
	c.send(items[1:]...)
	c.commitFor(wait)
	c.listing.endPass()
	return items
}

func TestWhatWaitedBehindAHoleIsListedNoFasterThanItBecomesFinal(t *testing.T) {
	c := newBench(t).onChain()
	items := c.backlog(time.Second)
	c.send(items[0])
	for round, final := 0, 0; final < len(items); round++ {
		for range 3 {
			c.advance(50 * time.Millisecond)
			c.listing.endPass()
		}
		if waiting := int(c.counts.Listed) - final; waiting > max(final, 9) || round == 6 {
			t.Fatalf("after %d blocks, %d bundles are final and %d more are listed", round, final, waiting)
		}
		c.commit()
		c.sync()
		c.listing.passWindow()
		final = int(c.counts.Listed) - c.listing.own.window.State().Units
	}
}

func TestStaleBundlesHoldUpNoRelayAndNoShortWait(t *testing.T) {
	c := newBench(t).onChain()
	c.send(c.backlog(time.Second)[0])
	c.listing.endPass()
	before, relayed, brief := int(c.counts.Listed), c.chain("AB"), c.backlog(0)
	c.send(relayed[1], brief[0])
	c.advance(time.Second)
	c.listing.endPass()
	for author := 1; author <= c.Genesis.F()+1; author++ {
		c.peerLists(author, relayed[1])
	}
	c.advance(time.Millisecond)
	c.listing.moveLines()
	c.send(relayed[0])
	if listed := int(c.counts.Listed) - before; listed != len(brief)+len(relayed) {
		t.Errorf("%d of %d are listed", listed, len(brief)+len(relayed))
	}
}

func TestOneChainCatchesUpBeforeTheNextBegins(t *testing.T) {
	c := newBench(t).onChain()
	first, second := c.chain("ABC"), c.chain("XYZ")
	c.send(first[1], first[2], second[1], second[2])
	c.advance(time.Second)
	c.listing.endPass()
	c.listing.woken = maxWoken // so that both turns come in one pass
	c.listing.arrive(c.Draft([]Frame{{Stamp: c.now.Clock, Source: new(pool.Source), Items: first[:1]}, {Stamp: c.now.Clock, Source: new(pool.Source), Items: second[:1]}}))
	c.listing.endPass()
	c.listing.endPass()
	c.expectLane("AXBCYZ")
}

func TestAFullWindowRelaysOnlyWhatTheOrderNeeds(t *testing.T) {
	c := newBench(t).onChain()
	c.listing.own.window.List(backlog.Least, 1)
	c.listing.own.window.Mark(c.now.Clock)
	c.advance(time.Second)
	c.listing.endPass()
	item := c.chain("A")[0]
	for author := 1; author <= c.Genesis.F()+1; author++ {
		c.expectLane("")
		c.peerLists(author, item)
		c.advance(time.Millisecond)
		c.listing.moveLines()
	}
	c.expectLane("A")
}

// A slow operator that the quorum needs can keep a block waiting for seconds, and only then list what one other lane has.
func TestWhatTheOrderNeedsIsRelayedThroughALongWaitForABlock(t *testing.T) {
	c := newBench(t).onChain()
	c.commit()
	c.advance(3 * time.Second)
	item := c.chain("A")[0]
	for author := 1; author <= 2*c.Genesis.F()+1; author++ {
		c.peerLists(author, item)
	}
	c.advance(time.Millisecond)
	c.listing.moveLines()
	c.expectLane("A")
}

func TestAChainThatFlowsInOtherLanesIsNotPacedHere(t *testing.T) {
	for listed, paced := range map[int]bool{1: true, 12: false} {
		c := newBench(t).onChain()
		items := c.backlog(time.Second)
		for author := 1; author <= c.Genesis.F()+1; author++ {
			c.deliver(author, c.report(author, pool.Bodies, items[:listed]...))
		}
		if c.settleDown(); int(c.counts.Listed) < len(items) != paced {
			t.Errorf("the others list %d of %d, and it lists %d", listed, len(items), c.counts.Listed)
		}
	}
}

func TestALongPassWakesMoreBundles(t *testing.T) {
	c := newBench(t).onChain()
	chain := c.chain("AB")
	c.send(chain[1])
	c.rations, c.listing.woken = 2, maxWoken
	c.send(chain[0])
	c.expectLane("AB")
}
