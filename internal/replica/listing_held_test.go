package replica

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// flood has a connection send more than can be held, all after bundles that never come.
func (c *chainBench) flood(source *pool.Source, client Client) {
	c.floodFrom(func() *pool.Source { return source }, client)
}

func (c *chainBench) floodFrom(connection func() *pool.Source, client Client) {
	never := c.chain("N")[0].ID
	long := c.bundle("F", never, 10*time.Second, protocol.MaxBundleCalls)
	for i := range uint32(maxHeldBytes/len(long.Body) + 1) {
		body := slices.Clone(long.Body) // as if a door had verified it
		binary.BigEndian.PutUint32(body[protocol.BundleHeaderSize-4:], i)
		c.read(Frame{Stamp: c.now.Clock, Source: connection(), Items: []pool.Item{pool.VerifiedBundle(body.Bundle())}, Client: client})
	}
}

func (c *chainBench) holds(id protocol.ID, source *pool.Source) bool {
	if share := c.listing.held.shares.bySource[source]; share != nil {
		for b := share.first; b != nil; b = b.links[inShare].after {
			if b.id == id {
				return true
			}
		}
	}
	return false
}

func TestNoSourceCrowdsAnotherOutOfTheGate(t *testing.T) {
	c, honest, hog := newBench(t).onChain(), new(refusals), new(refusals)
	chain, source := c.chain("ABCD"), new(pool.Source)
	c.read(Frame{Stamp: c.now.Clock, Source: source, Items: chain[1:2], Client: honest})
	c.flood(new(pool.Source), hog)
	c.flood(new(pool.Source), hog)
	c.read(Frame{Stamp: c.now.Clock, Source: source, Items: chain[2:3], Client: honest})
	c.peerLists(1, chain[3])
	held := &c.listing.held
	if held.bytes > maxHeldBytes || len(*honest) > 0 || len(*hog) == 0 || (*hog)[0].Code != protocol.CodeBusy {
		t.Errorf("%d bytes are held; %d honest bundles are refused, and %d of the floods'", held.bytes, len(*honest), len(*hog))
	}
	if most := held.shares.byOwner[owner{}].parts[0].bytes; most > maxHeldBytes/2+protocol.MaxBundleSize {
		t.Errorf("one of two floods keeps %d bytes", most)
	}
	c.send(chain[0])
	c.expectLane("ABCD")
}

func TestAnEarlyCopyCostsItsOwnerNothing(t *testing.T) {
	c, owner, liar := newBench(t).onChain(), new(refusals), new(pool.Source)
	chain := c.chain("ABC")
	c.flood(liar, nil)
	// The liar's copies are its newest, and so the first to go once others need room.
	for _, item := range chain[1:] {
		c.read(Frame{Stamp: c.now.Clock, Source: liar, Items: []pool.Item{item}})
	}
	c.read(Frame{Stamp: c.now.Clock, Items: chain[1:2], Client: owner})
	if c.flood(new(pool.Source), nil); c.holds(chain[1].ID, liar) {
		t.Fatal("the liar's copy is still held")
	}
	c.read(Frame{Stamp: c.now.Clock, Items: chain[:1], Client: owner})
	c.expectLane("AB")
	c.read(Frame{Stamp: c.now.Clock, Items: chain[2:], Client: owner})
	if c.expectLane("ABC"); len(*owner) > 0 {
		t.Errorf("the owner is told %v", *owner)
	}
}

func TestACrowdBehindOneBundleHoldsUpNeitherAPassNorAChain(t *testing.T) {
	c := newBench(t).onChain()
	head, chain := c.chain("H")[0], c.chain("ABC")
	behind := c.bundle("", head.ID, 10*time.Second, 1)
	for i := range uint32(2 * maxWoken) {
		body := slices.Clone(behind.Body)
		binary.BigEndian.PutUint32(body[protocol.BundleHeaderSize-len(head.ID)-4:], i) // the end of the root
		c.send(pool.VerifiedBundle(body.Bundle()))
	}
	c.send(chain[1:]...)
	c.send(head, chain[0])
	if c.listing.endPass(); c.counts.Listed != 2+maxWoken {
		t.Fatalf("one pass lists %d", c.counts.Listed)
	}
	c.listing.endPass()
	c.expectLane("HABC")
	if c.listing.endPass(); c.counts.Listed != 4+2*maxWoken {
		t.Errorf("three passes list %d", c.counts.Listed)
	}
}

func TestAHeldBundleThatTheLaneCannotTakeIsRefused(t *testing.T) {
	c, client := newBench(t).onChain(), new(refusals)
	chain := c.chain("AB")
	c.read(Frame{Stamp: c.now.Clock, Items: chain[1:], Client: client})
	c.listing.own.room = c.listing.own.reserve() + 1
	c.send(chain[0])
	if c.expectLane("A"); !slices.Equal(*client, refusals{{ID: chain[1].ID, Code: protocol.CodeBehind}}) {
		t.Errorf("the client is told %v", *client)
	}
}

func TestManyConnectionsOfOneAddressCrowdNoOtherOutOfTheGate(t *testing.T) {
	c, honest := newBench(t).onChain(), new(refusals)
	head, source := c.chain("H")[0], &pool.Source{Address: 1}
	first := c.bundle("A", head.ID, 10*time.Second, protocol.MaxBundleCalls)
	second := c.bundle("B", first.ID, 10*time.Second, protocol.MaxBundleCalls)
	for _, item := range []pool.Item{first, second} {
		c.read(Frame{Stamp: c.now.Clock, Source: source, Items: []pool.Item{item}, Client: honest})
	}
	c.floodFrom(func() *pool.Source { return &pool.Source{Address: 2} }, nil)
	if c.send(head); len(*honest) > 0 {
		t.Errorf("the honest client is told %v", *honest)
	}
	c.expectLane("HAB")
}

func TestAnOperatorThatTrailsPassesNoFloodThroughTheGate(t *testing.T) {
	c, told := newBench(t).onChain(), new(refusals)
	c.execution.chain.steps = append(c.execution.chain.steps, &step{final: true, finalAt: c.now.Since - 2*nearHead})
	c.noteState()
	c.flood(new(pool.Source), told)
	held := &c.listing.held
	if c.counts.OutOfTurn > 0 || held.count > 0 || len(*told) == 0 {
		t.Errorf("%d bundles went in, %d stayed and %d were refused", c.counts.OutOfTurn, held.count, len(*told))
	}
}
