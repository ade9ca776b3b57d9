package replica

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
)

func forged(item pool.Item) pool.Item {
	item.Body = slices.Clone(item.Body)
	item.Body[len(item.Body)-40] ^= 1
	return item
}

func (c *chainBench) supply(from int, item pool.Item) {
	c.exchange.wants.suppliers[from].owed.Add(1)
	c.take(from, pool.Draft(item).Append([]byte{TagSupply}, pool.Bodies))
}

func TestABadSignatureBlamesItsSupplierAndNotTheBundle(t *testing.T) {
	for name, give := range map[string]func(*chainBench, pool.Item){
		"in a supply":  func(c *chainBench, item pool.Item) { c.supply(4, item) },
		"in a segment": func(c *chainBench, item pool.Item) { c.peerLists(4, item) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newBench(t).onChain()
			item := c.chain("A")[0]
			for author := 1; author <= c.Genesis.F()+1; author++ {
				c.take(author, c.report(author, pool.Stubs, item))
			}
			c.pass(relayRetry)
			give(c, forged(item))
			if c.expectLane(""); !c.out(4) || c.out(1) || !c.exchange.wants.Stands(lack{pool.Draft(item).Name(), true}) {
				t.Fatal("the supplier is not out, a lister is, or the body is no longer wanted")
			}
			c.supply(1, item)
			if c.expectLane("A"); !bytes.Equal(c.entries()[0].Run.Txs[0].Body, item.Body) {
				t.Error("the lane has the forgery")
			}
		})
	}
}

func TestNoBlockIsCommittedWithoutVerifiedBodies(t *testing.T) {
	c := newBench(t).onChain()
	item := c.chain("A")[0]
	for author := 1; author < c.Genesis.N(); author++ {
		c.take(author, c.report(author, pool.Stubs, item))
	}
	c.advance(500 * time.Millisecond)
	c.certify()
	c.supply(1, forged(item))
	chain := &c.execution.chain
	if c.execute(); chain.ordered != 2 || chain.sealed != 1 {
		t.Fatalf("%d blocks are ordered and %d sealed", chain.ordered, chain.sealed)
	}
	c.supply(2, item)
	if c.execute(); chain.sealed != 2 {
		t.Fatal("the true body does not complete the block")
	}
	stored := make([]byte, len(item.Body))
	must(t, c.Log.ReadAt(stored, chain.steps[1].sealed.Txs[0].Loc))
	if !bytes.Equal(stored, item.Body) {
		t.Error("the log lacks the true body")
	}
}

func TestABundleIsVerifiedOnce(t *testing.T) {
	c := newBench(t).onChain()
	chain := c.chain("AB")
	c.refuse(chain[0])
	c.peerLists(1, chain...)
	c.peerLists(2, chain...)
	if c.expectLane("AB"); c.Status().Counts.Checked != 2 {
		t.Errorf("%d signatures were checked, want B's two", c.Status().Counts.Checked)
	}
}

func TestABundleWithOtherCallsIsNotTaken(t *testing.T) {
	c := newBench(t).onChain()
	item := c.chain("A")[0]
	item.Body = bytes.Replace(item.Body, []byte("call"), []byte("fall"), 1)
	if _, err := c.Decode(1, c.report(1, pool.Bodies, item)); err == nil {
		t.Error("it was taken")
	}
}

// A segment of version 1 has bare references, so a liar can name bundles in a run of several.
func TestNoLiarGetsABundleIntoALongerRun(t *testing.T) {
	for variant := range 4 {
		bodiesFirst, count := variant%2 == 0, 2-variant/2
		t.Run(fmt.Sprintf("%d references, bodies first: %t", count, bodiesFirst), func(t *testing.T) {
			c := newBench(t).onChain()
			chain := c.chain("ABC")
			if bodiesFirst {
				c.refuse(chain...)
			}
			last := c.lanes.Latest(4)
			header := lane.Header{Lane: 4, Height: last.Height + 1, Parent: last.Sum(), Frontier: c.now.Clock + 5, Acks: make([]uint64, c.Genesis.N())}
			run := pool.Draft([]pool.Item{{Ref: chain[2].Ref}, {Ref: chain[1].Ref}}[:count]...)
			segment := lane.Sign(c.Genesis, keyOf(4), header, []lane.Entry{{Stamp: c.now.Clock + 1, Run: run}})
			c.take(4, segment.Pack([]byte{TagSegment}, func(int) pool.Form { return pool.Refs }))
			c.refuse(chain...)
			c.pass(relayRetry)
			if entries := c.entries(); len(entries) > 0 {
				t.Fatalf("the own lane lists %d units out of turn", len(entries[0].Run.Txs))
			}
			c.send(chain...)
			c.sealOwn()
			c.sync()
			c.restart(false) // which reads the run from the log
			c.expectLane("ABC")
		})
	}
}
