package replica

import (
	"bytes"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
)

func TestAVoterTakesOnlyOneBlockAViewThatCannotMoveAnOldWatermark(t *testing.T) {
	b := newBench(t)
	b.now.Clock += 2 * maxLag
	parent := consensus.GenesisBlock(b.Genesis.N())
	for view, want := range []consensus.Verdict{consensus.Wait, consensus.Valid} {
		if got := (host{b.Replica}).Check(parent, &consensus.Block{View: uint64(view), Height: 1, Cut: parent.Cut}); got != want {
			t.Errorf("in view %d the verdict is %v, want %v", view, got, want)
		}
	}
}

func TestALeaderProposesItsOwnSegmentOnlyOnceItsLogIsSynced(t *testing.T) {
	b := newBench(t).ready()
	b.lanes.SetTime(b.now.Time)
	b.read(Frame{Items: []pool.Item{b.frame}, Stamp: b.now.Clock, Checked: true})
	segment := b.listing.own.writer.Seal(b.now.Clock, b.lanes.Acks())
	b.listing.publishSegment(segment)
	proposed := func() uint64 {
		b.now.Since += b.idlePeriod().Duration()
		cut, ok := host{b.Replica}.Propose(consensus.GenesisBlock(b.Genesis.N()))
		if !ok {
			t.Fatal("it proposes nothing")
		}
		return cut[b.Self].Height
	}
	if proposed() != 0 {
		t.Error("the block takes a segment that no voter can have")
	}
	for _, release := range b.sent.unsynced {
		release()
	}
	if proposed() != segment.Height {
		t.Error("the block leaves out a segment that is synced")
	}
}

func TestALeadersBlockGoesAheadOfItsSyncAndItsVoteDoesNot(t *testing.T) {
	b := newBench(t)
	proposal := &consensus.Proposal{Block: &consensus.Block{Height: 1, Cut: consensus.GenesisBlock(b.Genesis.N()).Cut}}
	expect := func(count int, last consensus.Message) {
		t.Helper()
		if len(b.sent.all) != count || !bytes.Equal(b.sent.last[1:], consensus.Encode(nil, last)) {
			t.Fatalf("it sent %d messages; want %d, and %T last", len(b.sent.all), count, last)
		}
	}
	host{b.Replica}.Broadcast(proposal)
	expect(1, &consensus.Blocks{Chain: []*consensus.Block{proposal.Block}})
	for _, release := range b.sent.unsynced {
		release()
	}
	expect(2, proposal)
}

func TestAPageWaitsOnlyForItsOwnSyncAndForEarlierWork(t *testing.T) {
	b := newBench(t)
	b.sent.work, b.sent.unsynced = nil, nil
	b.recorder.Consensus([]byte("its commit"))
	committed := b.Log.End()
	expect := func(started int, complaint string) {
		t.Helper()
		if b.storeAfter(committed, func() {}); len(b.sent.work) != started {
			t.Fatal(complaint)
		}
	}
	expect(0, "it was stored before its commit was durable")
	_, err := b.Log.Sync()
	must(t, err)
	expect(0, "it passed earlier work")
	for _, release := range b.sent.unsynced {
		release()
	}
	b.recorder.Consensus([]byte("a later vote"))
	expect(3, "it waits for a later record's sync")
}
