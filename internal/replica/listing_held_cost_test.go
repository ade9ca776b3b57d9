package replica

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

func TestAHeldBundleKeepsNothingElseOfItsBatchAlive(t *testing.T) {
	c := newBench(t).onChain()
	chain := c.chain("AB")
	c.send(chain[1])
	var bodies []weak.Pointer[byte]
	frameOf := func(item pool.Item, refused bool) Frame {
		item.Body = slices.Clone(item.Body)
		bodies = append(bodies, weak.Make(&item.Body[0]))
		return Frame{Stamp: c.now.Clock, Source: new(pool.Source), Items: []pool.Item{item}, Refused: []bool{refused}, Client: new(refusals)}
	}
	c.listing.arrive(c.Draft([]Frame{frameOf(c.bundle("", protocol.ID{}, time.Second, 100), true), frameOf(chain[1], false)}))
	c.pool.MaxLingerBytes = 1
	c.pool.Tick(c.now.Since)
	runtime.GC()
	if refused, repeat := bodies[0].Value() != nil, bodies[1].Value() != nil; refused || repeat {
		t.Errorf("the refused frame is alive: %v; the repeat's body: %v", refused, repeat)
	}
	c.send(chain[0])
	c.expectLane("AB")
}

func TestABundleIsLoggedOnceHoweverOftenItIsSent(t *testing.T) {
	c, told := newBench(t).onChain(), new(refusals)
	head := c.chain("A")[0]
	long, start := c.bundle("B", head.ID, 10*time.Second, protocol.MaxBundleCalls), c.Log.End()
	resend := func() {
		for range 20 {
			c.read(Frame{Stamp: c.now.Clock, Items: []pool.Item{long}, Client: told})
			c.pool.Tick(c.now.Since)
		}
	}
	c.HeldBytes, c.pool.MaxLingerBytes = 1, 1 // each copy is evicted and forgotten
	resend()
	c.HeldBytes = 0
	if resend(); c.Log.End() > start || len(*told) != 20 || c.listing.awaited.txs > 0 {
		t.Fatalf("before its turn %d bytes are logged, %d copies refused and %d awaited", c.Log.End()-start, len(*told), c.listing.awaited.txs)
	}
	c.send(head)
	resend()
	c.sealOwn()
	if c.expectLane("AB"); int(c.Log.End()-start)/len(long.Body) != 1 {
		t.Errorf("%d bytes are logged for a bundle of %d", c.Log.End()-start, len(long.Body))
	}
}

func TestTheGateCountsShortCallsAsUsualOnes(t *testing.T) {
	c := newBench(t).onChain()
	c.HeldBytes = 4 << 20
	c.flood(new(pool.Source), nil)
	if calls := c.listing.held.count * protocol.MaxBundleCalls; calls == 0 || calls > c.HeldBytes/heldCallBytes {
		t.Errorf("%d calls wait", calls)
	}
}

func TestTheGateNeverEvictsWhatTheOrderNeeds(t *testing.T) {
	c, names := newBench(t).onChain(), strings.Repeat("A", 20)
	chain := c.chain(names)
	c.HeldBytes = 4 * heldOverhead
	for author := range c.Genesis.F() + 1 {
		c.peerLists(1+author, chain[1:]...)
	}
	c.send(chain[0])
	c.expectLane(names)
}
