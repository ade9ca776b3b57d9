package replica

import (
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/join"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// trail gives the operator a block that has been final for a second.
func (b *bench) trail() {
	block := &consensus.Block{Height: 1, Parent: b.execution.chain.base.Block.Hash(), Cut: make([]consensus.Tip, b.Genesis.N())}
	b.execution.chain.certify(block, 0)
	b.execution.chain.finalize([]*consensus.Block{block}, nil, b.now.Since)
	b.now.Since += time.Second
	b.noteState()
}

func TestAnOperatorThatTrailsPutsOffTheRelaysThatItHadQueued(t *testing.T) {
	b := newBench(t).ready()
	b.listing.own.writer = lane.NewWriter(b.Genesis, 0, keyOf(0))
	run := b.pool.Adopt(pool.Draft(b.frame))
	for from := 1; from <= b.Genesis.F()+1; from++ {
		b.deliver(from, b.sealed(from, pool.Short, run))
	}
	b.trail()
	b.execution.chain.ordering = 1
	b.pass(time.Second)
	if b.counts.Relayed > 0 {
		t.Error("it relayed while it trailed")
	}
	b.execution.chain.published = 1
	if b.pass(time.Second); b.counts.Relayed != 1 {
		t.Error("it did not relay afterwards")
	}
}

func TestWhoeverTrailsFetchesNothingThatLateDoorsMayHaveButOrdersOn(t *testing.T) {
	for trail, want := range map[protocol.Stamp]time.Duration{10 * protocol.Millisecond: 0, 600 * protocol.Millisecond: 600 * time.Millisecond, 5 * protocol.Second: time.Second} {
		b := newBench(t)
		b.trail()
		b.hear(1, pool.Short, singles(1000)...)
		now, began := b.now, b.now.Since
		for now.Trail = trail; b.counts.Wanted == 0 && now.Since < time.Minute; now.Since += 10 * time.Millisecond {
			if b.Pass(now, nil, []Event{b.fetchAndRelay, b.settleDown}); b.execution.chain.ordering == 0 {
				t.Fatal("the backlog waits")
			}
		}
		if waited := (b.now.Since - began).Round(100 * time.Millisecond); waited != want {
			t.Errorf("with the doors %v late, it wanted the run after %v", trail.Duration(), waited)
		}
	}
}

func TestAJoinerSkipsTheSegmentsThatItsCheckpointCovers(t *testing.T) {
	b := newBench(t)
	b.now.Clock = 3 * protocol.Second
	b.lanes.SetTime(b.now.Time)
	b.deliver(1, b.segment(1, true))
	b.exchange.skipBefore(func(int) protocol.Stamp { return 2 * protocol.Second })
	b.take(2, b.segment(2, false))
	if b.pass(time.Second); b.counts.Wanted > 0 || b.lanes.Frontier(2) > 0 {
		t.Errorf("it wanted %d runs, and holds a lane up to %v", b.counts.Wanted, b.lanes.Frontier(2))
	}
	b.exchange.skipBefore(func(int) protocol.Stamp { return 0 })
	if b.take(2, b.segment(2, false)); b.lanes.Frontier(2) == 0 {
		t.Error("it skips them after the join too")
	}
}

func TestARestartedLaneWaitsToLearnWhatIsFinalUnlessTheNetworkStandsOrItIsStuck(t *testing.T) {
	for _, c := range []struct {
		head         protocol.Stamp
		stuck, waits bool
	}{{2 * protocol.Second, false, true}, {protocol.Second, false, false}, {2 * protocol.Second, true, false}} {
		b := newBench(t).ready()
		b.listing.own.writer = lane.NewWriter(b.Genesis, 0, keyOf(0))
		b.read(Frame{Stamp: 1, Items: []pool.Item{b.frame}})
		seal := func() {
			b.now.Clock += protocol.Second
			b.lanes.SetTime(b.now.Time)
			b.listing.sealLane()
		}
		seal()
		b.listing.requireRestart()
		if b.head.Time = c.head; c.stuck {
			b.joinUpTo(join.Searching)
			b.now.Since += time.Second
		}
		if seal(); (b.counts.LaneRestarts == 0) != c.waits {
			t.Errorf("%+v: its lane restarted %d times", c, b.counts.LaneRestarts)
		}
		b.execution.chain.result.Time = b.now.Clock
		if seal(); b.counts.LaneRestarts != 1 {
			t.Errorf("%+v: once the ledger had passed the old chain, its lane restarted %d times", c, b.counts.LaneRestarts)
		}
	}
}

func TestAfterAStallTheDoorsGetAsLongToReadTheirSockets(t *testing.T) {
	b := newBench(t).ready()
	b.now.Since, b.now.Clock = 5*time.Second, 100*protocol.Second
	hearAll := func(age protocol.Stamp) {
		for from := 1; from < b.Genesis.N(); from++ {
			b.take(from, encodePulse(lane.Pulse{}, b.now.Clock-age))
		}
	}
	hearAll(protocol.Second)
	stall := b.exchange.unread()
	b.hear(1, pool.Short, singles(1000)...)
	b.pass(2 * grace)
	hearAll(0)
	if b.pass(stall - 2*grace); b.counts.Wanted > 0 {
		t.Errorf("it wanted %d runs within %v", b.counts.Wanted, stall)
	}
	if b.pass(4 * grace); b.counts.Wanted != 1000 {
		t.Errorf("it wanted %d runs afterwards", b.counts.Wanted)
	}
}

func TestOnlyABusyNetworkThatGoesOnPastACheckpointIsJoinedAtOnce(t *testing.T) {
	own := protocol.Result{Time: 10 * protocol.Second, Size: 1000}
	for head, want := range map[protocol.Result]bool{
		{Time: 13 * protocol.Second, Size: 450_000}: true,
		{Time: 11 * protocol.Second, Size: 450_000}: false,
		{Time: 13 * protocol.Second, Size: 4000}:    false,
		{}:                                          false,
	} {
		if newBench(t).execution.joining.Busy(own, head, ledger.CheckpointInterval) != want {
			t.Errorf("with the head at %v and %d positions, it says %t", head.Time.Duration(), head.Size, !want)
		}
	}
}

func TestAChainIsPickedUpAtOnceOnlyFromWhatWasRefusedForBeingBehind(t *testing.T) {
	for behind, want := range map[bool]string{true: "ABCD", false: ""} {
		c := newBench(t).onChain()
		chain := c.chain("ABCD")
		c.forecast.behind.Store(behind)
		c.refuse(chain[:3]...)
		c.forecast.behind.Store(false)
		c.send(chain[3])
		if c.expectLane(want); (c.counts.OutOfTurn == 0) != behind {
			t.Errorf("behind %t: %d bundles were held", behind, c.counts.OutOfTurn)
		}
	}
}

func TestOneLanesWordBringsInWhatWasKept(t *testing.T) {
	c := newBench(t).onChain()
	chain := c.chain("ABC")
	c.forecast.behind.Store(true)
	c.refuse(chain...)
	c.peerLists(1, chain[2])
	c.expectLane("ABC")
}

func TestNothingIsRelayedThatAFinalBlockIsAboutToShowAsOrdered(t *testing.T) {
	b := newBench(t)
	b.state, b.head.Time = Late, 5*protocol.Second
	for own, want := range map[protocol.Stamp]bool{3 * protocol.Second: false, 4 * protocol.Second: true} {
		if b.execution.chain.result.Time = own; b.listing.relays(false, 3*protocol.Second) != want || !b.listing.relays(false, b.head.Time) {
			t.Errorf("with its ledger at %v, it relays the older run: %t", own.Duration(), !want)
		}
	}
}

func TestALaneWaitsForLateDoorsOnlyWhileItTakesTheirFrames(t *testing.T) {
	const trail = 300 * protocol.Millisecond
	for clock, want := range map[protocol.Stamp]protocol.Stamp{maxLag: maxLag, maxLag + 1: maxLag + 1 + trail} {
		b := newBench(t).ready()
		b.listing.own.writer = lane.NewWriter(b.Genesis, 0, keyOf(0))
		b.state, b.now.Clock, b.now.Trail = Trailing, clock, trail
		b.lanes.SetTime(b.now.Time)
		if b.listing.sealLane(); b.lanes.Latest(0).Frontier != want {
			t.Errorf("%v behind, its frontier is %v", clock.Duration(), b.lanes.Latest(0).Frontier.Duration())
		}
	}
}

func TestALaneThatWentOnWithoutItsDoorsListsNothingThatTheyHadReadByThen(t *testing.T) {
	const trail = 300 * protocol.Millisecond
	c := newBench(t).onChain()
	c.advance(3 * time.Second)
	early, later := c.bundle("A", protocol.ID{}, 10*time.Second, 1), c.bundle("B", protocol.ID{}, 10*time.Second, 1)
	c.state, c.now.Trail = Trailing, trail
	c.listing.sealLane()
	passed := c.lanes.Latest(c.Self).Frontier

	c.state = InStep
	told := new(refusals)
	c.read(Frame{Stamp: passed - trail/2, Items: []pool.Item{early}, Client: told})
	c.read(Frame{Stamp: passed + 1, Items: []pool.Item{later}, Client: told})
	if c.expectLane("B"); len(*told) != 1 || (*told)[0] != (protocol.Refusal{ID: early.ID, Code: protocol.CodeBehind}) {
		t.Errorf("its client was told %v", *told)
	}
}

func TestAClientsKeptChainSpendsNoEntriesThatAreSavedForWhatTheOrderNeeds(t *testing.T) {
	c := newBench(t).onChain()
	chain := c.chain("ABCDE")
	c.forecast.behind.Store(true)
	c.refuse(chain[:4]...)
	c.forecast.behind.Store(false)
	book := &c.listing.entries[0]
	book.usual = 0.25 // so each bundle costs half
	book.lanes[c.Self].debt, book.lanes[c.Self].repaid = ownDebt*entryLimits[0]-1, c.now.Clock
	c.send(chain[4])
	c.expectLane("AB")
}
