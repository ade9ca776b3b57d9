package replica

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/join"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/net/peer"
	"tidewater/internal/store/catchup"
	"tidewater/protocol"
)

// joinUpTo takes the join's machine to a phase.
func (b *bench) joinUpTo(phase join.Phase) {
	facts := join.Facts{Behind: true, Offer: join.Offer{Height: 1, Vouched: true, Whole: phase >= join.Settling, Proved: phase == join.Restoring}}
	for b.execution.joining.Phase() != phase {
		b.execution.joining.Step(facts)
	}
}

// Its vote may be in the certificate, and nobody else may have the bodies. A kill between the two must not keep only the checkpoint.
func TestAJoinArchivesWhatTheNodeHadSealedBeforeItStoresTheCheckpoint(t *testing.T) {
	b := newBench(t)
	b.Start()
	item := signedItem(t, b.Genesis, 2)
	sealed := firstSealed(t, b.Genesis, b.frame, item)
	b.recorder.Bodies(sealed.Txs)
	s := &step{block: sealed.Block, hash: sealed.Block.Hash(), work: work{ordered: new(ledger.Ordered), sealed: sealed}}
	b.execution.chain.steps, b.execution.chain.ordering, b.execution.chain.ordered, b.execution.chain.sealing, b.execution.chain.sealed = []*step{s}, 1, 1, 1, 1

	b.execution.pledged = sealed.Block.Height

	certificate := &protocol.Certificate{Commit: protocol.Commit{Block: protocol.Hash{1}, Result: sealed.Result}}
	b.execution.restoreJoined(&catchup.Joined{Certificate: certificate, Checkpoint: ledger.GenesisCheckpoint(b.Genesis), Proofs: []*catchup.Proof{{Certificate: certificate, Span: sealed.Span}}})
	for _, release := range b.sent.unsynced {
		release()
	}
	for _, work := range b.sent.work {
		work()
	}
	if p, err := b.Archive.At(0); err != nil || p.Entries[0].ID != item.ID {
		t.Errorf("the archive has %v: %v", p, err)
	}
}

func TestAJoinerFetchesNoOldDataWhileNothingBecomesFinal(t *testing.T) {
	ex := &newBench(t).execution
	ex.now.Since = startYield
	ex.joining.Landed(startYield, false)
	ex.now.Clock = ex.lanes.Watermark() + maxLag
	if ex.pause() == catchup.PauseAll {
		t.Error("small holes wait, though the network goes on")
	}
	if ex.now.Clock++; ex.pause() != catchup.PauseAll {
		t.Error("it fetches old data while the network stands still")
	}
	if ex.now.Since += startYield; ex.pause() != catchup.PauseNothing {
		t.Error("old data waits for as long as the network does")
	}
}

// It would otherwise fetch old data for a peer that is joining, while the quorum waits for its vote.
func TestAJoinerWithFinalBlocksToOrderCatchesUpThoughTheNetworkStandsStill(t *testing.T) {
	ex := &newBench(t).execution
	if ex.state = Stalled; ex.catchesUp() {
		t.Error("it catches up with nothing to order")
	}
	if ex.head.Height++; !ex.catchesUp() {
		t.Error("it does not catch up with a final block to order")
	}
}

func TestANodeJoinsRatherThanHoldTooMuchThatLacksACertificate(t *testing.T) {
	for _, certificate := range []*protocol.Certificate{nil, {}} {
		ex := &newBench(t).execution
		ex.UnprovenCalls, ex.now.Since = 2500, catchupTick
		for range 3 {
			ex.chain.steps = append(ex.chain.steps, &step{final: true, work: work{ordered: &ledger.Ordered{Calls: 1000}}})
		}
		ex.chain.ordering, ex.chain.ordered, ex.chain.steps[2].certificate = 3, 3, certificate
		if ex.tickJoining(); ex.joining.Phase().Searches() != (certificate == nil) {
			t.Errorf("with the certificate %v, it is %v", certificate, ex.joining.Phase())
		}
	}
}

func TestARestartedLaneKeepsTimeInAJoinOnceTheCutsHavePassedItsOldChain(t *testing.T) {
	for _, taken := range []bool{false, true} {
		b := newBench(t).ready()
		b.listing.own.writer = lane.NewWriter(b.Genesis, 0, keyOf(0))
		b.read(Frame{Stamp: 1, Items: []pool.Item{b.frame}})
		b.advance(time.Second)
		b.listing.sealLane()
		old := b.lanes.Latest(0)
		b.listing.requireRestart()
		b.state, b.head.Time = Joining, 5*protocol.Second
		b.advance(4 * time.Second)
		if b.listing.sealLane(); b.lanes.Latest(0) != old {
			t.Fatal("it restarted before it knew what had become of the old chain")
		}
		cut := slices.Repeat([]consensus.Tip{{Frontier: b.head.Time}}, b.Genesis.N())
		if cut[0] = (consensus.Tip{}); taken {
			cut[0] = consensus.Tip{Height: old.Height, Hash: old.Sum(), Frontier: old.Frontier}
		}
		b.lanes.Finalize(&consensus.Block{Cut: cut})
		b.advance(time.Second)
		b.listing.sealLane()
		if _, relisted := b.lastChain(); b.lanes.Latest(0).Frontier != b.now.Clock || (relisted == 0) != taken {
			t.Errorf("taken: %t; its lane reaches %v, and lists %d again", taken, b.lanes.Latest(0).Frontier, relisted)
		}
	}
}

func TestAStartLeavesTheRelaysInItsLogToAJoinIfTheNetworkHasGoneOn(t *testing.T) {
	for head, parked := range map[protocol.Result]bool{{}: false, {Time: 3 * protocol.Second, Size: 450_000}: true} {
		b := newBench(t)
		b.parked, b.head = true, head
		if b.unpark(); !b.parked {
			t.Error("it relays before it has heard from its peers")
		}
		if b.ready().unpark(); b.parked != parked {
			t.Errorf("with the head at %+v, parked is %t", head, b.parked)
		}
	}
}

func TestAJoinHoldsUpOnlyTheBlocksThatTheNodeCannotHaveCommittedTo(t *testing.T) {
	for pledged := range uint64(2) {
		b := newBench(t)
		b.execution.pledged = pledged
		b.execution.certified(&consensus.Block{Height: 1, Parent: b.execution.chain.base.Block.Hash(), Cut: make([]consensus.Tip, b.Genesis.N())})
		b.joinUpTo(join.Fetching)
		if b.execution.execute(); uint64(b.execution.chain.ordering) != pledged {
			t.Errorf("with %d blocks pledged, it orders %d", pledged, b.execution.chain.ordering)
		}
	}
}

// The links hold its lock while they write a window to the disk.
func TestTheVoterNeverWaitsForCatchUp(t *testing.T) {
	b := newBench(t).ready()
	held, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	service := catchup.New(catchup.Config{Genesis: b.Genesis, Archive: b.Archive, Send: func(to int, _ []byte) {
		if to == 1 {
			close(held)
			<-release
		}
	}})
	b.execution.joining.service = service
	go service.Join(0, 1)
	<-held
	b.joinUpTo(join.Fetching)
	b.now.Since += catchupTick
	passed := make(chan struct{})
	go func() {
		b.execution.tickJoining()
		b.Connected(1, peer.Bulk)()
		close(passed)
	}()
	select {
	case <-passed:
	case <-time.After(time.Minute):
		t.Error("the pass waits for the lock")
	}
}
