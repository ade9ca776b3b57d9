package lane

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/standing"
	"tidewater/protocol"
)

func TestAJoinKeepsOnlyWhatIsPledgedOrWasVotedForAfterItsCheckpoint(t *testing.T) {
	for _, c := range []struct {
		voted, pledged bool
		later          protocol.Stamp // the checkpoint, than the block's parent
		held           bool
	}{{true, false, 0, true}, {false, false, 0, false}, {true, false, 10 * protocol.Second, false}, {true, true, 10 * protocol.Second, true}} {
		w := newWorld(t)
		parent, cut := tips(w.round(nothing, all...)), tips(w.round(nothing, all...))
		if c.voted && w.lanes.Check(parent, cut, 1) != consensus.Valid {
			t.Fatal("the cut was meant to be valid")
		}
		w.pass(time.Minute)
		pledged := parent
		if c.pledged {
			pledged = cut
		}
		w.lanes.PruneArrivals(w.now.Clock-protocol.Second, watermarkOf(parent)+c.later, pledged)
		if _, verdict := w.lanes.Between(parent, cut, 1); (verdict == consensus.Valid) != c.held {
			t.Errorf("%+v: got %v", c, verdict)
		}
	}
}

func TestAVoterThatRestartsKeepsAnOldSegmentOfABlockThatItPrepared(t *testing.T) {
	w := newWorld(t)
	old := w.round(nothing, all...)
	w.pass(time.Minute)
	first, second := w.round(nothing, all...), w.round(nothing, all...)
	final, prepared := tips(first), tips(second)
	final[1], prepared[1] = consensus.Tip{}, tips(old)[1]
	w.lanes = New(w.g, 0, w.pool, standing.New(5))
	for _, s := range append(append(old, first...), second...) {
		w.lanes.Add(s)
	}
	w.lanes.KeepUpTo(prepared)
	w.lanes.Finalize(&consensus.Block{Cut: final})
	w.lanes.Prune(&consensus.Block{Cut: final})
	if _, verdict := w.lanes.Between(final, prepared, 1); verdict != consensus.Valid {
		t.Error("it dropped a segment of a block that it had prepared")
	}
}

// The ledger may order such a block again, after a rewind, and a join would otherwise pass over it.
func TestARestartOfTheLaneKeepsItsSegmentsOfABlockThatWasVotedFor(t *testing.T) {
	for _, c := range []struct{ voted, passed, held bool }{{true, false, true}, {false, false, false}, {true, true, false}} {
		w := newWorld(t)
		parent, cut := tips(w.round(nothing, all...)), tips(w.round(nothing, all...))
		if c.voted && w.lanes.Check(parent, cut, 1) != consensus.Valid {
			t.Fatal("the cut was meant to be valid")
		}
		w.lanes.Abandon()
		if open, _ := w.lanes.Open(); len(open) > 0 {
			t.Errorf("%+v: %d segments are still open", c, len(open))
		}
		if c.passed {
			w.lanes.Prune(&consensus.Block{Cut: slices.Repeat([]consensus.Tip{{Frontier: watermarkOf(cut) + 1}}, len(cut))})
		}
		if _, verdict := w.lanes.Between(parent, cut, 1); (verdict == consensus.Valid) != c.held {
			t.Errorf("%+v: got %v", c, verdict)
		}
	}
}
