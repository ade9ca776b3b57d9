package replica

import (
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
