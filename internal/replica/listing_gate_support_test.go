package replica

import (
	"slices"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/pool/pooltest"
	"tidewater/protocol"
)

// chainBench is a bench whose blocks go through the real ledger, under rules that take bundles.
type chainBench struct {
	*bench
	nonce uint64
	tip   *consensus.Block
	names map[protocol.ID]string
}

// onChain makes a first block final.
func (b *bench) onChain() *chainBench {
	c := &chainBench{bench: b.ready(), tip: consensus.GenesisBlock(b.Genesis.N()), names: map[protocol.ID]string{}}
	c.watch()
	c.commit()
	return c
}

func (c *chainBench) watch() {
	c.Published = func(o *ledger.Ordered) {
		for _, skip := range o.Skipped {
			if skip.Lane == c.Self {
				c.t.Errorf("the ledger skips the own report of %s: %v", c.names[skip.Tx.ID], skip.Why)
			}
		}
	}
}

// restart opens the disk again, and has the peers' verdict on it.
func (c *chainBench) restart(stale bool) {
	writers := c.writers
	c.bench = c.reopened()
	c.writers = writers
	c.watch()
	c.advance(time.Millisecond)
	c.listing.rejoin(stale)
	c.listing.noteStale(false)
}

// bundle signs so many calls, which live for so long.
func (c *chainBench) bundle(name string, after protocol.ID, life time.Duration, calls int) pool.Item {
	c.nonce++
	item := pool.VerifiedBundle(pooltest.Bundle(c.t, c.Genesis, c.now.Clock+protocol.SpanOf(life), after, c.nonce, calls))
	c.names[item.ID] = name
	return item
}

// chain returns a bundle for each letter, each after the one before.
func (c *chainBench) chain(names string) (items []pool.Item) {
	var after protocol.ID
	for _, name := range names {
		items = append(items, c.bundle(string(name), after, 10*time.Second, 3))
		after = items[len(items)-1].ID
	}
	return items
}

// send has a door admit each bundle, from a connection of its own.
func (c *chainBench) send(items ...pool.Item) {
	for _, item := range items {
		c.read(Frame{Stamp: c.now.Clock, Items: []pool.Item{item}})
	}
}

// refuse has a door hand over each bundle as refused.
func (c *chainBench) refuse(items ...pool.Item) {
	for _, item := range items {
		c.read(Frame{Stamp: c.now.Clock, Items: []pool.Item{item}, Refused: []bool{true}})
	}
}

// report returns a peer's next segment.
func (c *chainBench) report(author int, form pool.Form, items ...pool.Item) []byte {
	if c.writers[author] == nil {
		c.writers[author] = lane.NewWriter(c.Genesis, author, keyOf(author))
	}
	for _, item := range items {
		c.writers[author].List(pool.Draft(item), c.now.Clock)
	}
	return c.writers[author].Seal(c.now.Clock, make([]uint64, c.Genesis.N())).Pack([]byte{TagSegment}, func(int) pool.Form { return form })
}

func (c *chainBench) peerLists(author int, items ...pool.Item) {
	c.take(author, c.report(author, pool.Bodies, items...))
}

// unheard has every peer list bundles, and the relay miss that.
func (c *chainBench) unheard(items ...pool.Item) {
	for author := 1; author < c.Genesis.N(); author++ {
		c.deliver(author, c.report(author, pool.Bodies, items...))
	}
	c.listing.forgetRelays()
}

func (c *chainBench) sealOwn() {
	c.listing.publishSegment(c.listing.own.writer.Seal(c.now.Clock, c.lanes.Acks()))
}

// certify has the ledger order and seal a block that takes every lane, a little later.
func (c *chainBench) certify() {
	c.advance(time.Millisecond)
	c.sealOwn()
	c.certifyPeers(c.latestTip(c.Self))
}

func (c *chainBench) latestTip(author int) consensus.Tip {
	h := c.lanes.Latest(author)
	return consensus.Tip{Height: h.Height, Hash: h.Sum(), Frontier: h.Frontier}
}

// certifyPeers is certify with the own lane taken only so far.
func (c *chainBench) certifyPeers(own consensus.Tip) {
	block := &consensus.Block{Height: c.tip.Height + 1, Parent: c.tip.Hash(), Edition: c.Rules.Newest(), Cut: []consensus.Tip{own}}
	for author := 1; author < c.Genesis.N(); author++ {
		c.deliver(author, c.report(author, pool.Short))
		block.Cut = append(block.Cut, c.latestTip(author))
	}
	c.tip = block
	c.execution.certified(block)
	c.execute()
}

func (c *chainBench) execute() {
	for c.execution.execute(); len(c.sent.work) > 0; c.execution.execute() {
		c.settleDown()
	}
	c.settleDown()
}

// finalize makes the last block final. Those before it must be.
func (c *chainBench) finalize() {
	steps, certificate := c.execution.chain.steps, new(protocol.Certificate)
	certificate.Block, certificate.Result = c.tip.Hash(), steps[len(steps)-1].sealed.Result
	c.execution.finalized([]*consensus.Block{c.tip}, certificate)
	c.execute()
}

func (c *chainBench) commit() { c.certify(); c.finalize() }

// commitFor makes blocks final for so long.
func (c *chainBench) commitFor(length time.Duration) {
	for range length / (100 * time.Millisecond) {
		c.advance(99 * time.Millisecond)
		c.commit()
	}
}

// sync lets all happen that waited for the disk.
func (c *chainBench) sync() {
	for _, synced := range c.sent.unsynced {
		synced()
	}
	c.sent.unsynced = nil
	c.settleDown()
}

// entries returns the own lane since its last restart, as far as it is held.
func (c *chainBench) entries() []lane.Entry { return c.listing.own.writer.Chain(c.lanes.Own()) }

func (c *chainBench) stampOf(item pool.Item) protocol.Stamp {
	entries := c.entries()
	return entries[slices.IndexFunc(entries, func(e lane.Entry) bool { return e.Run.Txs[0].ID == item.ID })].Stamp
}

// lane returns the names of its bundles.
func (c *chainBench) lane() (names string) {
	for _, e := range c.entries() {
		names += c.names[e.Run.Txs[0].ID]
	}
	return names
}

// expectLane demands that it lists the bundles of these names.
func (c *chainBench) expectLane(want string) {
	c.t.Helper()
	if got := c.lane(); got != want {
		c.t.Fatalf("the own lane lists %q, want %q", got, want)
	}
}

// expectFeed demands that the bundles have final positions, in this order.
func (c *chainBench) expectFeed(items ...pool.Item) {
	c.t.Helper()
	var ids []protocol.ID
	for _, item := range items {
		ids = append(ids, item.ID)
	}
	if at := c.Positions(nil, ids); !slices.IsSorted(at) || at[len(at)-1] >= c.execution.result().Size {
		c.t.Fatalf("the positions are %v of %d", at, c.execution.result().Size)
	}
}
