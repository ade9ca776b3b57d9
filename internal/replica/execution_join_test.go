package replica

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/catchup"
	"tidewater/protocol"
)

// Its vote may be in the certificate, and nobody else may have the bodies.
func TestAJoinArchivesWhatTheNodeHadSealed(t *testing.T) {
	b := newBench(t)
	item := signedItem(t, b.Genesis, 2)
	sealed := firstSealed(t, b.Genesis, b.frame, item)
	b.recorder.Bodies(sealed.Txs)
	s := &step{block: sealed.Block, hash: sealed.Block.Hash(), work: work{ordered: new(ledger.Ordered), sealed: sealed}}
	b.execution.chain.steps, b.execution.chain.ordering, b.execution.chain.ordered, b.execution.chain.sealing, b.execution.chain.sealed = []*step{s}, 1, 1, 1, 1

	state, err := b.execution.rebuild(sealed.Checkpoint, func(from, to uint64) ([]protocol.Entry, error) { return sealed.Entries[from:to], nil })
	must(t, err)
	b.execution.jump(state, &protocol.Certificate{Commit: protocol.Commit{Block: s.hash, Result: sealed.Result}})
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
	ex.now.Since, ex.joining.joinedAt = startYield, startYield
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

func TestANodeJoinsRatherThanHoldTooMuchThatLacksACertificate(t *testing.T) {
	for _, certificate := range []*protocol.Certificate{nil, {}} {
		ex := &newBench(t).execution
		ex.UnprovenCalls, ex.now.Since = 2500, catchupTick
		for range 3 {
			ex.chain.steps = append(ex.chain.steps, &step{final: true, work: work{ordered: &ledger.Ordered{Calls: 1000}}})
		}
		ex.chain.ordering, ex.chain.ordered, ex.chain.steps[2].certificate = 3, 3, certificate
		if ex.tickJoining(); ex.joining.searching != (certificate == nil) {
			t.Errorf("with the certificate %v, searching is %v", certificate, ex.joining.searching)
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

func TestAStartLeavesTheWorkInItsLogToAJoinIfTheNetworkHasGoneOn(t *testing.T) {
	for head, parked := range map[protocol.Result]bool{{}: false, {Time: 3 * protocol.Second, Size: 450_000}: true} {
		b := newBench(t)
		b.parked, b.head = true, head
		b.execution.certified(&consensus.Block{Height: 1, Parent: b.execution.chain.base.Block.Hash(), Cut: make([]consensus.Tip, b.Genesis.N())})
		step := func() (ordering bool) {
			b.unpark()
			b.execution.execute()
			return b.execution.chain.ordering > 0
		}
		if step() {
			t.Error("it orders before it has heard from its peers")
		}
		if b.ready(); step() == parked {
			t.Errorf("with the head at %+v, parked is %t", head, b.parked)
		}
	}
}
