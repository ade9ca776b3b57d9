package replica

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// The bench fails any test in which the ledger skips an own report.
func TestNoHonestReportIsSkipped(t *testing.T) {
	for seed := range uint64(40) {
		c, random := benchOf(t, 5).onChain(), rand.New(rand.NewPCG(seed, 0))
		chain := c.chain("ABCDEFGHIJKL")
		honest := 0 // how many the honest peers have listed
		for range 40 {
			switch item := chain[random.IntN(len(chain))]; random.IntN(8) {
			case 0, 1:
				c.send(item)
			case 2:
				c.refuse(item)
			case 3:
				c.peerLists(1, item) // a liar, in any order
			case 4:
				next := min(honest+2, len(chain))
				for author := 2; author < 5; author++ {
					c.deliver(author, c.report(author, pool.Bodies, chain[honest:next]...))
				}
				if honest = next; random.IntN(2) == 0 {
					c.listing.forgetRelays()
				}
			case 5:
				c.listing.restartLane(c.execution.dead())
			case 6:
				c.advance(time.Millisecond)
				c.sealOwn()
			case 7:
				c.commitFor(200 * time.Millisecond)
			}
			c.settleDown()
		}
		c.send(chain...)
		for author := 2; author < 5; author++ {
			c.peerLists(author, chain[honest:]...)
		}
		c.commitFor(time.Second)
		if c.expectFeed(chain...); c.listing.held.bytes != 0 {
			t.Errorf("seed %d leaves %d bytes held", seed, c.listing.held.bytes)
		}
	}
}

func TestAHeldFrameIsStampedWhenListed(t *testing.T) {
	c := newBench(t).onChain()
	chain, other := c.chain("ABC"), c.chain("XY")
	c.send(chain[2], chain[1], other[0])
	c.expectLane("X")
	c.advance(time.Second)
	first, then := c.now.Clock-2*protocol.Millisecond, c.now.Clock-protocol.Millisecond
	c.listing.arrive(c.Draft([]Frame{{Stamp: first, Source: new(pool.Source), Items: chain[:1]}, {Stamp: then, Source: new(pool.Source), Items: other[1:]}}))
	if c.expectLane("XABCY"); c.stampOf(chain[1]) != first+1 || c.stampOf(other[1]) != then {
		t.Errorf("B is stamped %d after A, and has moved Y by %d", c.stampOf(chain[1])-first, c.stampOf(other[1])-then)
	}
}

func TestARestartOfTheLaneGivesAHeldBundleNoOldPlace(t *testing.T) {
	c := newBench(t).onChain()
	chain := c.chain("AB")
	c.send(chain[0])
	c.sealOwn()
	c.listing.distrustOwnLane()
	c.advance(time.Second)
	c.send(chain[1])
	c.listing.restartLane(c.execution.dead())
	c.settleDown()
	if c.expectLane("AB"); c.stampOf(chain[1]) < c.now.Clock {
		t.Error("B is stamped before it came")
	}
}

func TestOnlyAFinalBlockOpensTheLaneGate(t *testing.T) {
	c := newBench(t).onChain()
	chain := c.chain("ABC")
	c.unheard(chain[0])
	c.send(chain[1])
	c.advance(500 * time.Millisecond)
	if c.certify(); c.Positions(nil, []protocol.ID{chain[0].ID})[0] != 0 {
		t.Fatal("the certified block does not order A")
	}
	c.send(chain[1], chain[2])
	c.expectLane("")
	c.finalize()
	c.expectLane("BC")
	c.commit()
}

func TestTheGateKnowsWhatThePoolHasForgotten(t *testing.T) {
	c := newBench(t).onChain()
	first := c.bundle("A", protocol.ID{}, 20*time.Second, 1)
	c.unheard(first)
	for c.pool.Known(first.Ref) != nil {
		c.commitFor(500 * time.Millisecond)
		c.pool.Tick(c.now.Since)
		c.lanes.Tick()
		if c.now.Clock > first.ID.UnitExpiry() {
			t.Fatal("the pool keeps A")
		}
	}
	c.send(c.bundle("B", first.ID, 20*time.Second, 1))
	c.expectLane("B")
	c.commit()
}

func TestALaterCallOpensTheGateOnlyByDying(t *testing.T) {
	c := newBench(t).onChain()
	first := c.bundle("A", protocol.ID{}, time.Second, 3)
	c.unheard(first)
	c.commitFor(500 * time.Millisecond)
	c.expectFeed(first)
	c.send(c.bundle("B", first.ID.Call(1), 10*time.Second, 1))
	c.expectLane("")
	c.commitFor(time.Second)
	c.expectLane("B")
}

func TestAChainWhoseHeadIsLostFlowsOnceThatDies(t *testing.T) {
	c := newBench(t).onChain()
	lost := c.bundle("A", protocol.ID{}, time.Second, 1)
	late := c.bundle("B", lost.ID, time.Second+150*time.Millisecond, 1)
	c.send(late, c.bundle("C", late.ID, 2*time.Second, 1))
	c.commitFor(900 * time.Millisecond)
	c.advance(150 * time.Millisecond)
	c.certify()
	c.advance(200 * time.Millisecond) // so B has expired, but is not dead yet
	c.expectLane("")
	c.finalize()
	c.expectLane("BC")
	c.commit()
}

func TestWhatIsDeadIsNeitherListedNorKept(t *testing.T) {
	c, client := newBench(t).onChain(), new(refusals)
	lost := c.bundle("A", protocol.ID{}, time.Second, 1)
	second := c.bundle("B", lost.ID, time.Second, 1)
	c.read(Frame{Stamp: c.now.Clock, Items: []pool.Item{second}, Client: client})
	c.commitFor(3 * time.Second)
	c.take(1, c.report(1, pool.Stubs, lost))
	c.pass(relayRetry)
	if c.expectLane(""); c.listing.held.bytes != 0 || c.exchange.wants.Stands(lack{pool.Draft(lost).Name(), true}) {
		t.Error("one is still held, or the other is wanted")
	}
	c.sent.unsynced = nil
	c.listing.answer()
	if c.sync(); !slices.Equal(*client, refusals{{ID: second.ID, Code: protocol.CodeExpired}}) || c.listing.awaited.txs != 0 {
		t.Errorf("the client is told %v", *client)
	}
}

func TestALostSegmentShutsTheGateAgain(t *testing.T) {
	for name, lose := range map[string]func(*chainBench){
		"a stale disk": func(c *chainBench) { c.restart(true) },
		"a chain that the log still has": func(c *chainBench) {
			c.listing.restartLane(func(protocol.ID) bool { return true })
			c.advance(time.Millisecond)
			c.sealOwn()
			c.restart(false)
		},
		"a stale disk whose lane a join has pruned": func(c *chainBench) {
			c.bench = c.reopened()
			c.lanes.Prune(&consensus.Block{Cut: slices.Repeat([]consensus.Tip{c.latestTip(c.Self)}, c.Genesis.N())})
			c.listing.rejoin(true)
			c.listing.noteStale(false)
		},
		"a stale disk that a block has passed": func(c *chainBench) {
			passed := *c.tip
			passed.Cut = slices.Clone(passed.Cut)
			passed.Cut[c.Self].Height += 100
			c.lanes.Finalize(&passed)
			c.listing.rejoin(true)
			c.listing.noteStale(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newBench(t).onChain()
			chain := c.chain("AB")
			c.send(chain[0])
			c.sealOwn()
			lose(c)
			c.send(chain[1])
			c.expectLane("")
			c.send(chain[0])
			c.expectLane("AB")
		})
	}
}

func TestARestartKeepsTheGateOpenBehindWhatTheLaneLists(t *testing.T) {
	c := newBench(t).onChain()
	chain := c.chain("AB")
	c.send(chain[0])
	c.sealOwn()
	c.restart(false)
	c.send(chain[1], chain[0])
	c.expectLane("AB")
}

func TestARelistedEntryStaysInTime(t *testing.T) {
	c := benchOf(t, 5).onChain()
	first := c.bundle("A", protocol.ID{}, time.Second, 1)
	second := c.bundle("B", first.ID, time.Second, 1)
	// Only the own lane and one more have them in time, which is just enough.
	c.send(first, second)
	c.peerLists(1, first, second)
	c.sealOwn()
	stamp := c.stampOf(second)
	c.advance(1500 * time.Millisecond)
	c.certifyPeers(c.tip.Cut[c.Self])
	c.finalize()
	c.listing.restartLane(c.execution.dead())
	if c.expectLane("AB"); c.stampOf(second) != stamp {
		t.Errorf("B's stamp has moved by %v", (c.stampOf(second) - stamp).Duration())
	}
	c.commit()
}

func TestABundleDeepInARelistedBacklogDoesNotDie(t *testing.T) {
	c := benchOf(t, 5).onChain()
	for range 2 * lane.MaxSegmentTxs / protocol.MaxBundleCalls {
		c.send(c.bundle("", protocol.ID{}, 20*time.Second, protocol.MaxBundleCalls))
	}
	item := c.bundle("A", protocol.ID{}, time.Second, 1)
	c.send(item)
	c.peerLists(1, item) // so f+1 have received it
	for range 50 {       // the own lane is cut off, and the others are slow to relay
		c.advance(100 * time.Millisecond)
		c.certifyPeers(c.tip.Cut[c.Self])
		c.finalize()
	}
	c.listing.restartLane(c.execution.dead())
	if c.sealOwn(); c.listing.stranded() {
		t.Error("the new chain is stranded at once")
	}
	c.commitFor(500 * time.Millisecond)
	c.peerLists(2, item)
	c.commitFor(500 * time.Millisecond)
	c.expectFeed(item)
}

func TestACrashInARestartOfTheLaneKeepsAChainsStamps(t *testing.T) {
	c := newBench(t).onChain()
	var last pool.Item
	for range 18 {
		c.advance(10 * time.Millisecond)
		last = c.bundle("A", last.ID, 10*time.Second, protocol.MaxBundleCalls)
		c.send(last)
		c.sealOwn()
	}
	stamp := c.stampOf(last)
	c.advance(time.Second)
	c.listing.restartLane(c.execution.dead())
	if c.sealOwn(); c.listing.own.writer.Unsealed() != 2 {
		t.Fatal("the first segment does not have 16 of them")
	}
	if c.restart(false); len(c.entries()) != 18 || c.stampOf(last) != stamp {
		t.Errorf("the lane has %d of 18, or the last has moved", len(c.entries()))
	}
}

func TestOneRefusedBundleCostsNoFetch(t *testing.T) {
	c := newBench(t).onChain()
	chain := c.chain("ABCD")
	c.refuse(chain[0])
	c.send(chain[1:3]...)
	c.take(1, c.report(1, pool.Short, chain[0]))
	c.expectLane("ABC")
	c.send(chain[3])
	c.pass(relayRetry)
	if c.expectLane("ABCD"); c.counts.Wanted != 0 || c.counts.Relayed != 1 {
		t.Errorf("%d runs were asked for, and %d relayed", c.counts.Wanted, c.counts.Relayed)
	}
}

func TestARelayOrASweepFirstBringsInThePredecessors(t *testing.T) {
	for name, relay := range map[string]func(*chainBench, pool.Item){
		"a relay": func(c *chainBench, last pool.Item) {
			for author := 1; author <= c.Genesis.F()+1; author++ {
				c.deliver(author, c.report(author, pool.Bodies, last))
			}
			c.settleDown()
		},
		"a sweep": func(c *chainBench, last pool.Item) {
			c.sweepUp(c.pendingIn(c.pool.Adopt(pool.Draft(last)).Txs[0], 1, 1, 2, 3))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newBench(t).onChain()
			chain := c.chain("ABCD")
			c.refuse(chain[1], chain[0])
			c.send(chain[3])
			relay(c, chain[2])
			if c.expectLane("ABCD"); c.counts.Relayed != 3 {
				t.Errorf("%d were relayed", c.counts.Relayed)
			}
		})
	}
}

// A liar could otherwise bring in all that the doors have refused, for the price of one relay.
func TestOneLanesWordBringsInNothingThatItDoesNotList(t *testing.T) {
	c := newBench(t).onChain()
	chain := c.chain("ABC")
	c.refuse(chain[:2]...)
	c.sweepUp(c.pendingIn(c.pool.Adopt(pool.Draft(chain[1])).Txs[0], 1, 1))
	c.peerLists(1, chain[2], c.chain("X")[0])
	c.expectLane("X")
	c.send(chain[:2]...)
	c.expectLane("XABC")
}

func TestBundlesWaitForAFinalBlockThatTakesThem(t *testing.T) {
	c, client := &chainBench{bench: newBench(t).ready(), names: map[protocol.ID]string{}}, new(refusals)
	c.advance(time.Millisecond)
	chain := c.chain("AB")
	c.read(Frame{Items: chain[:1], Client: client})
	c.peerLists(1, chain...)
	if c.expectLane(""); c.Status().Bundles || !slices.Equal(*client, refusals{{ID: chain[0].ID, Code: protocol.CodeBehind}}) {
		t.Errorf("the client is told %v", *client)
	}
	if c.lanes.Latest(1) == nil || c.lanes.Frontier(1) < c.now.Clock {
		t.Fatal("the peer's segment is not stored")
	}
	c.tip = c.execution.chain.base.Block
	c.commit()
	c.pass(relayRetry)
	if c.expectLane("AB"); !c.Status().Bundles {
		t.Error("the status does not say so")
	}
}

func TestTheDeskHearsOfAHorizonOnlyOnceTheArchiveHasItsBlock(t *testing.T) {
	c := newBench(t).onChain()
	c.unheard(c.chain("A")...)
	c.commitFor(500 * time.Millisecond)
	if horizon := c.Status().Horizon; horizon != 0 {
		t.Fatalf("it hears of %d before any sync", horizon)
	}
	if c.sync(); c.Status().Horizon != c.now.Clock || c.Archive.Size() != 3 {
		t.Errorf("it hears of %d, with %d calls in the archive", c.Status().Horizon, c.Archive.Size())
	}
}

func TestNoWayToListPassesTheGate(t *testing.T) {
	c := newBench(t).onChain()
	c.listing.own.list(c.pool.Adopt(pool.Draft(c.chain("AB")[1])), c.now.Clock, pool.Short, func(int) bool { return false })
	c.expectLane("")
}

// Each bundle is listed before the ledger has read the last, so one skipped report could silence the lane on that chain for good.
func TestTrapOneSkippedReportDoesNotKeepABusyChainOutOfTurn(t *testing.T) {
	c := newBench(t).onChain()
	c.Published = nil
	chain := c.chain("ABCD")
	c.refuse(chain[0])
	markListed(c.pool.Single(c.pool.Known(chain[0].Ref)), true) // in a block that a join has passed over
	c.send(chain[1])
	c.sealOwn()
	taken := c.latestTip(c.Self)
	c.advance(time.Millisecond)
	c.send(chain[2])
	c.certifyPeers(taken)
	c.send(chain[3])
	c.expectLane("BC")
	c.send(chain[:3]...)
	c.expectLane("BCABCD")
}

func TestASkippedReportShutsTheGateBehindItsPredecessorToo(t *testing.T) {
	c := newBench(t).onChain()
	chain := c.chain("AB")
	c.send(chain...)
	c.listed()
	c.listing.forgetSkipped([]ledger.Skip{{Lane: c.Self, Tx: c.pool.Known(chain[1].Ref), Why: ledger.OutOfTurn}}, nil)
	c.send(chain[1], chain[0])
	c.expectLane("AB")
}

// A rewind takes final blocks from the sealer until it has sealed them again.
func TestARewindKeepsNoBundleWaiting(t *testing.T) {
	c := newBench(t).onChain()
	chain := c.chain("AB")
	c.unheard(chain[0])
	c.commitFor(500 * time.Millisecond)
	c.pool.Known(chain[0].Ref).Reached = pool.Unread // as in a namesake that the pool took in later
	c.execution.rewind()
	c.settleDown()
	c.send(chain[1])
	c.expectLane("")
	c.execute()
	c.expectLane("B")
}

func TestAJoinOpensTheGateBehindWhatItPassesOver(t *testing.T) {
	ahead := newBench(t).onChain()
	chain := ahead.chain("ABC")
	ahead.unheard(chain[0])
	ahead.commitFor(ledger.CheckpointInterval.Duration() - 200*time.Millisecond)
	ahead.peerLists(1, chain[1])
	ahead.commitFor(200 * time.Millisecond)
	ahead.sync()

	c := newBench(t).onChain()
	c.names = ahead.names
	c.send(chain[1:]...)
	joined, err := c.execution.rebuild(ahead.execution.chain.base, ahead.Archive.Entries)
	if must(t, err); len(joined.pending) != 1 {
		t.Fatalf("the checkpoint has %d pending, want B", len(joined.pending))
	}
	c.execution.install(joined)
	c.settleDown()
	c.expectLane("BC")
}

// What the archive has beyond the checkpoint is taken as verified, but a bundle's verdict must come with its body.
func TestARestartRemembersNoVerdictWithoutABody(t *testing.T) {
	c := newBench(t).onChain()
	c.commitFor(ledger.CheckpointInterval.Duration())
	chain := c.chain("AB")
	c.unheard(chain[0])
	c.commitFor(500 * time.Millisecond)
	c.sync()
	found, err := c.reopened().replay()
	must(t, err)

	again := &chainBench{bench: newBench(t).ready(), names: c.names}
	again.Archive, again.now = c.Archive, c.now
	must(t, again.execution.restore(found.last, ledgerState{}))
	if tx := again.pool.Known(chain[0].Ref); tx.Body != nil || tx.Check.Verdict() != pool.Unknown {
		t.Error("the bundle has a verdict, or the test has given it a body")
	}
	again.send(chain[1])
	again.expectLane("B")
}

// askCounter counts the questions about decided IDs.
type askCounter struct {
	executionForListing
	asked int
}

func (a *askCounter) decided(id protocol.ID) bool {
	a.asked++
	return a.executionForListing.decided(id)
}

func TestALongChainWithNoHeadIsWalkedOnce(t *testing.T) {
	c := newBench(t).onChain()
	chain, counter := c.chain(strings.Repeat("A", 200)), &askCounter{executionForListing: c.listing.gate.execution}
	c.listing.gate.execution = counter
	slices.Reverse(chain)
	c.peerLists(1, chain[:len(chain)-1]...)
	if c.expectLane(""); counter.asked > 5*len(chain) {
		t.Errorf("%d bundles took %d steps", len(chain), counter.asked)
	}
	c.send(chain[len(chain)-1])
	c.expectLane(strings.Repeat("A", len(chain)))
}

func TestAChainThatOverflowsTheGateIsWalkedOnce(t *testing.T) {
	c := newBench(t).onChain()
	chain, counter := c.chain(strings.Repeat("A", 200)), &askCounter{executionForListing: c.listing.gate.execution}
	c.listing.gate.execution = counter
	c.listing.held.bytes = maxHeldBytes - 20*heldOverhead
	c.peerLists(1, chain[1:]...)
	if c.expectLane(""); counter.asked > 5*len(chain) {
		t.Errorf("%d bundles took %d steps", len(chain), counter.asked)
	}
	c.send(chain...)
	c.expectLane(strings.Repeat("A", len(chain)))
}

func TestWhatOverflowedTheGateIsRelayedInItsTurn(t *testing.T) {
	c := newBench(t).onChain()
	chain := c.chain("ABCDEFGH")
	c.listing.held.bytes = maxHeldBytes - 4*heldOverhead
	c.peerLists(1, chain[1:]...)
	c.peerLists(2, chain...)
	c.expectLane("ABCDEFGH")
}

// A quote that is held is listed even after its expiry, when its cancel can no longer be sent again.
func TestACancelIsHeldWithTheQuoteThatFollowsADeadBundle(t *testing.T) {
	for _, urgent := range []bool{false, true} {
		c := newBench(t).onChain()
		lost := c.bundle("A", protocol.ID{}, time.Second, 1)
		quote := c.bundle("B", lost.ID, 10*time.Second, 1)
		expiry := advice.ExpiryAfter(quote.ID.UnitExpiry(), 0, protocol.MaxStamp, urgent)
		cancel := c.bundle("C", quote.ID, (expiry - c.now.Clock).Duration(), 1)
		c.execution.chain.result.Time = lost.ID.UnitExpiry() + 1 // and the horizon stays behind
		c.send(quote, cancel)
		c.settleDown()
		c.commitFor(2 * time.Second)
		c.expectLane("BC")
	}
}
