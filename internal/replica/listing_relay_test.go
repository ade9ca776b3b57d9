package replica

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// forgeries returns the nth frame of badly signed transactions.
func (b *bench) forgeries(nth, count int) []pool.Item {
	items := make([]pool.Item, count)
	for i := range items {
		body := slices.Clone(b.frame.Body)
		binary.BigEndian.PutUint32(body[len(body)-32:], uint32(nth<<16+i))
		items[i].Body = body
		items[i].ID, items[i].Ref = body.Names(b.Genesis.Network())
	}
	return items
}

func TestOnlyWhatIsWellSignedIsRelayedOnOneLanesWord(t *testing.T) {
	b := newBench(t).ready()
	good, forged := signedItem(t, b.Genesis, 2), b.forgeries(0, 1)[0]
	b.hear(1, pool.Bodies, pool.Draft(forged, good))
	if got := b.listed(); !slices.Equal(got, []protocol.Ref{good.Ref}) {
		t.Errorf("relayed %v", got)
	}
}

// Lanes that an earlier release wrote do list forgeries, and with f+1 reports one blocks what follows it.
func TestTrapAForgeryThatFPlusOneLanesListIsRelayed(t *testing.T) {
	b := newBench(t).ready()
	forged := b.forgeries(0, 1)[0]
	for lister := 1; lister <= b.Genesis.F()+1; lister++ {
		b.hear(lister, pool.Bodies, pool.Draft(forged))
		if listed := b.listing.own.writer.Unsealed(); (listed == 1) != (lister > b.Genesis.F()) {
			t.Errorf("with %d listers the lane lists %d", lister, listed)
		}
	}
}

func TestALaneThatListsForgeriesIsPutOutAndCostsFewChecks(t *testing.T) {
	b := newBench(t).ready()
	for nth := range 64 {
		b.hear(2, pool.Bodies, pool.Draft(b.forgeries(nth, pool.MaxRun)...))
	}
	b.hear(1, pool.Bodies, pool.Draft(b.frame))
	if checked := b.checker.Forged.Load(); b.out(1) || !b.out(2) || checked > uint64(junkRate.Burst+2*pool.MaxRun) || b.listing.own.writer.Unsealed() != 1 {
		t.Errorf("out: honest %v, forger %v, after %d forgeries", b.out(1), b.out(2), checked)
	}
}

// A lane that is out is still relayed while the watermark needs it, so that alone does not bound its forgeries.
func TestForgeriesUseUpALanesRelaysLongBeforeGoodTransactionsWould(t *testing.T) {
	b := newBench(t)
	relayed := func(lister int, verdict pool.Verdict) (txs int) {
		run := madeUp(lister)
		run.Listers.Add(lister)
		for _, tx := range run.Txs {
			tx.Check.Settle(verdict)
		}
		b.listing.junk[lister].meter.Fine(junkRate, 0, junkRate.Burst)
		for ; b.listing.vetting.allowed[lister].Take(b.listing.relayRate(), 0, len(run.Txs)); txs += len(run.Txs) {
			b.listing.blameForgers(run)
		}
		return txs
	}
	if good, forged := relayed(1, pool.Valid), relayed(2, pool.Invalid); good < b.listing.relayRate().Burst || forged > good/8 {
		t.Errorf("%d good transactions were relayed, and %d forgeries", good, forged)
	}
}

// An order and its cancel that only one operator read must not change places in the others' lanes.
func TestRelaysKeepTheirLanesOrder(t *testing.T) {
	for name, skipped := range map[string]bool{"the order's body is late": false, "the order's segment is late": true} {
		b := newBench(t).ready()
		order, cancel := signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3)
		first, second := b.sealed(1, pool.Stubs, pool.Draft(order)), b.sealed(1, pool.Bodies, pool.Draft(cancel))
		if !skipped {
			b.take(1, first)
		}
		b.take(1, second)
		b.pass((relayTries - 2) * relayRetry)
		b.take(1, first)
		b.pass(2 * grace)
		b.take(1, pool.Draft(order).Append([]byte{TagSupply}, pool.Bodies))
		if got := b.listed(); !slices.Equal(got, []protocol.Ref{order.Ref, cancel.Ref}) {
			t.Errorf("%s: relayed %v", name, got)
		}
	}
}

func TestASecondListerDoesNotLetARelayPassOneThatAwaitsItsBody(t *testing.T) {
	b := newBench(t).ready()
	order, cancel := signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3)
	for lister := 1; lister <= 2; lister++ {
		b.hear(lister, pool.Stubs, pool.Draft(order))
		b.hear(lister, pool.Bodies, pool.Draft(cancel))
	}
	b.pass(2 * grace)
	b.take(1, pool.Draft(order).Append([]byte{TagSupply}, pool.Bodies))
	if got := b.listed(); !slices.Equal(got, []protocol.Ref{order.Ref, cancel.Ref}) {
		t.Errorf("relayed %v", got)
	}
}

func TestARelayThatHadNoRoomIsNotPassedOnceThereIs(t *testing.T) {
	for name, cramp := range map[string]func(*ownLane){
		"full":    func(own *ownLane) { own.room = 0 },
		"crowded": func(own *ownLane) { own.lonely = 1 << 30 },
	} {
		b := newBench(t).ready()
		order, cancel, room := signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3), b.listing.own.room
		cramp(&b.listing.own)
		b.hear(1, pool.Bodies, pool.Draft(order))
		b.pass(2 * grace)
		b.listing.own.room, b.listing.own.lonely = room, 0
		b.hear(1, pool.Bodies, pool.Draft(cancel))
		if b.pass(2 * relayRetry); !slices.Equal(b.listed(), []protocol.Ref{order.Ref, cancel.Ref}) {
			t.Errorf("%s: they are not both relayed, in order", name)
		}
	}
}

func TestWhatFPlusOneLanesListPassesAFloodInOrder(t *testing.T) {
	b := newBench(t).ready()
	b.listing.own.lonely = 1 << 30
	order, cancel := signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3)
	for lister := 1; lister <= b.Genesis.F()+1; lister++ {
		b.hear(lister, pool.Bodies, pool.Draft(signedItem(t, b.Genesis, uint64(10+lister))))
		b.hear(lister, pool.Stubs, pool.Draft(order))
		b.hear(lister, pool.Bodies, pool.Draft(cancel))
	}
	b.pass(2 * grace)
	b.take(1, pool.Draft(order).Append([]byte{TagSupply}, pool.Bodies))
	if got := b.listed(); !slices.Equal(got, []protocol.Ref{order.Ref, cancel.Ref}) {
		t.Errorf("relayed %v", got)
	}
}

func TestARefusedFrameThatOthersListWaitsItsTurn(t *testing.T) {
	b := newBench(t).ready()
	order, cancel := signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3)
	for lister := 1; lister <= b.Genesis.F()+1; lister++ {
		b.hear(lister, pool.Stubs, pool.Draft(order), pool.Draft(cancel))
	}
	b.read(Frame{Items: []pool.Item{cancel}, Refused: []bool{true}, Checked: true})
	b.pass(2 * grace)
	b.take(1, pool.Draft(order).Append([]byte{TagSupply}, pool.Bodies))
	if got := b.listed(); !slices.Equal(got, []protocol.Ref{order.Ref, cancel.Ref}) {
		t.Errorf("relayed %v", got)
	}
}

func TestAWithheldBodyHoldsUpOnlyItsOwnLaneAndNotForLong(t *testing.T) {
	b := newBench(t).ready()
	shared, later := signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3)
	b.hear(1, pool.Stubs, pool.Draft(b.frame))
	b.hear(1, pool.Bodies, pool.Draft(shared), pool.Draft(later))
	if b.hear(2, pool.Bodies, pool.Draft(shared)); b.listing.own.writer.Unsealed() != 1 {
		t.Errorf("%d are relayed at once, and not the one that an honest lane lists", b.listing.own.writer.Unsealed())
	}
	if b.pass(1830 * time.Millisecond); b.listing.own.writer.Unsealed() != 2 {
		t.Errorf("%d are relayed in the end", b.listing.own.writer.Unsealed())
	}
}

// How long a relay takes is how far a client can stagger its sends, and so how much a liar can tilt the order.
func TestALiarThatListsARunFirstDoesNotDelayItsRelay(t *testing.T) {
	const liar, honest = 1, 3
	for name, prepare := range map[string]func(b *bench){
		"with budgets left": func(*bench) {},
		"past its relays": func(b *bench) {
			b.listing.vetting.allowed[liar].Fine(b.listing.relayRate(), 0, b.listing.relayRate().Burst)
			b.listing.vetting.allowed[liar].Fine(b.listing.relayRate(), 0, b.listing.relayRate().Burst)
		},
	} {
		for early := time.Duration(0); early < 2*time.Second; early += 35 * time.Millisecond {
			b := newBench(t).ready()
			prepare(b)
			b.hear(liar, pool.Stubs, pool.Draft(b.frame))
			b.pass(early)
			b.hear(honest, pool.Stubs, pool.Draft(b.frame))
			if b.pass(grace); !slices.Contains(b.sent.to, honest) {
				t.Fatalf("%s and %v early, it keeps the honest lister from being asked", name, early)
			}
			b.pass(b.RoundTrip(honest))
			if b.take(honest, pool.Draft(b.frame).Append([]byte{TagSupply}, pool.Bodies)); !slices.Equal(b.listed(), []protocol.Ref{b.frame.Ref}) {
				t.Fatalf("%s and %v early, it keeps the run from being relayed", name, early)
			}
		}
	}
}

func TestWithheldBodiesHoldUpWhatTheOrderNeedsFor600MsAtMost(t *testing.T) {
	b := newBench(t).ready()
	needed := signedItem(t, b.Genesis, 2)
	for lister := 1; lister <= b.Genesis.F()+1; lister++ {
		b.hear(lister, pool.Stubs, pool.Draft(signedItem(t, b.Genesis, uint64(10+lister))))
		b.hear(lister, pool.Bodies, pool.Draft(needed))
	}
	if b.pass(2 * grace); b.listing.own.writer.Unsealed() != 0 {
		t.Fatal("it did not wait for its turn")
	}
	b.now.Clock += 600 * protocol.Millisecond
	if b.pass(600*time.Millisecond - 2*grace); !slices.Equal(b.listed(), []protocol.Ref{needed.Ref}) {
		t.Error("it is not relayed")
	}
}

// withholding returns a replica whose listers have named twice as many references without bodies as they may.
func withholding(t *testing.T, listers ...int) *bench {
	b := newBench(t).ready()
	for nth := range 2 * junkRate.Burst / pool.MaxRun {
		for _, lister := range listers {
			b.hear(lister, pool.Stubs, madeUp(nth))
		}
	}
	return b
}

func TestALaneThatWithholdsIsPutOutOnceItHasHadItsTime(t *testing.T) {
	b := withholding(t, 1)
	if b.pass(4 * relayRetry); b.out(1) {
		t.Error("the lane is out early")
	}
	if b.pass(grace + relayRetry + 40*time.Millisecond); !b.out(1) {
		t.Error("the lane is not out")
	}
}

func TestAListerThatIsAskedLateHasAsLongToAnswer(t *testing.T) {
	b := withholding(t, 1, 2)
	var askedAt time.Duration
	for b.now.Since < (relayTries+1)*relayRetry {
		if b.pass(time.Millisecond); askedAt == 0 && slices.Contains(b.sent.to, 2) {
			askedAt = b.now.Since
		}
		if waited := b.now.Since - askedAt; b.out(2) && waited < 4*relayRetry {
			t.Fatalf("the second lister is out %v after it was asked", waited)
		}
	}
	if !b.out(1) || !b.out(2) {
		t.Errorf("neither answered, and out are: the first %v, the second %v", b.out(1), b.out(2))
	}
}

// A liar lists references, and another peer hands over their bodies. If that peer
// were charged for them, f liars could depose it whenever it led.
func TestAPeerThatOnlyHandsOnForgeriesIsNotChargedForThem(t *testing.T) {
	const liar, honest = 1, 2
	b := newBench(t).ready()
	for nth := range 18 {
		b.hear(liar, pool.Stubs, pool.Draft(b.forgeries(nth, pool.MaxRun)...))
		b.exchange.wants.suppliers[honest].owed.Add(pool.MaxRun)
		b.take(honest, pool.Draft(b.forgeries(nth, pool.MaxRun)...).Append([]byte{TagSupply}, pool.Bodies))
	}
	if b.standing.Caught(honest) || !b.standing.Caught(liar) {
		t.Errorf("caught: the honest peer %v, the liar %v", b.standing.Caught(honest), b.standing.Caught(liar))
	}
}

// An honest lane is out too if its bodies are late enough. Were it then silent to agreement,
// liars could depose its author at will, or pause their own lanes so that no quorum is heard
// and no leader blamed.
func TestALaneThatWasPutOutForLateBodiesIsStillHeard(t *testing.T) {
	b := withholding(t, 1)
	b.pass(withheldAfter * relayRetry)
	if silent := (host{b.Replica}).Silent(1); !b.out(1) || silent > time.Second {
		t.Errorf("out %v, and silent for %v", b.out(1), silent)
	}
}

func TestAClientCannotDriveAnHonestLaneToItsLonelyCap(t *testing.T) {
	r := newBench(t).ready()
	r.listing.own.lonely = ledger.MaxLonely(r.Genesis) * 3 / 4
	r.listing.own.room = ledger.MaxRoom(r.Genesis) - r.listing.own.lonely
	for i, test := range []struct {
		frame  Frame
		listed int
	}{
		{Frame{Source: &pool.Source{}}, 0},
		{Frame{Source: &pool.Source{Credit: probation}, Forward: true}, 0},
		{Frame{Source: &pool.Source{Credit: probation, PartialUntil: suspicion}}, 0},
		{Frame{Source: &pool.Source{Credit: probation}}, 1},
	} {
		test.frame.Items = []pool.Item{signedItem(t, r.Genesis, uint64(i))}
		if r.read(test.frame); r.listing.own.writer.Unsealed() != test.listed {
			t.Errorf("after frame %d the lane lists %d", i, r.listing.own.writer.Unsealed())
		}
	}
}

func TestARelayIsNotStampedEarlyWhileADoorHangs(t *testing.T) {
	b := newBench(t).ready()
	b.now.Trail = protocol.SpanOf(100 * time.Millisecond)
	b.hear(1, pool.Bodies, pool.Draft(signedItem(t, b.Genesis, 2)))
	b.now.Clock += b.now.Trail - 1
	if b.pass(grace); len(b.listed()) != 0 {
		t.Fatal("it was stamped before it was heard of")
	}
	b.now.Clock++
	if b.pass(grace); len(b.listed()) != 1 {
		t.Error("it was not relayed")
	}
}

func TestWhatFPlusOneLanesListIsRelayedWhileTheWholeNetworkIsLate(t *testing.T) {
	c := newBench(t).onChain()
	owed, lonely := c.bundle("A", protocol.ID{}, 10*time.Second, 1), c.bundle("B", protocol.ID{}, 10*time.Second, 1)
	c.certify()
	c.advance(maxLag.Duration() + time.Second/2)
	c.finalize()
	c.peerLists(c.Genesis.N()-1, lonely)
	for lister := 1; lister <= c.Genesis.F()+1; lister++ {
		c.take(lister, c.report(lister, pool.Stubs, owed))
	}
	if c.pass(2 * grace); c.counts.Wanted == 0 {
		t.Error("its body is not wanted")
	}
	c.take(1, pool.Draft(owed).Append([]byte{TagSupply}, pool.Bodies))
	c.expectLane("A")
}

// After a join, one pass once relayed seconds of the feed, and the lane stood still meanwhile.
func TestABacklogOfRelaysIsSpreadOverPasses(t *testing.T) {
	b := newBench(t).ready()
	b.pool.Reserve(1 << 18) // as an operator does; in a small table a bucket may be full
	var runs []*pool.Run
	for _, item := range b.forgeries(0, 2*maxTurns+1) {
		runs = append(runs, pool.Draft(item))
	}
	b.adopt(runs)
	for lister := 1; lister <= b.Genesis.F()+1; lister++ {
		b.deliver(lister, b.sealed(lister, pool.Short, runs...))
	}
	for _, want := range []int{maxTurns, 2 * maxTurns, len(runs)} {
		if b.listing.moveLines(); b.listing.own.writer.Unsealed() != want {
			t.Fatalf("the lane lists %d, want %d", b.listing.own.writer.Unsealed(), want)
		}
	}
}

func TestALateNetworkRelaysWhatAbsentLanesKeepAlive(t *testing.T) {
	for absent, want := range map[int]string{1: "", 2: "A"} {
		c := newBench(t).onChain()
		for range 50 {
			c.advance(100 * time.Millisecond)
			c.sealOwn()
			block := &consensus.Block{Height: c.tip.Height + 1, Parent: c.tip.Hash(), Edition: c.Rules.Newest()}
			for author := range c.Genesis.N() {
				if author > absent {
					c.deliver(author, c.report(author, pool.Short))
				}
				block.Cut = append(block.Cut, c.latestTip(author))
			}
			c.tip = block
			c.execution.certified(block)
			c.execute()
			c.finalize()
		}
		c.advance(maxLag.Duration() + time.Millisecond)
		c.execution.published = c.now.Clock
		c.peerLists(5, c.bundle("A", protocol.ID{}, 10*time.Second, 1))
		if c.pass(relayRetry); c.state != Late || c.lane() != want {
			t.Errorf("with %d absent it is %v, and lists %q", absent, c.state, c.lane())
		}
	}
}
