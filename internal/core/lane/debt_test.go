package lane

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
)

// say has some authors sign a segment now, and delivers it.
func (w *world) say(acks []uint64, lanes ...int) (segments []*Segment) {
	for _, lane := range lanes {
		s := w.writers[lane].Seal(w.now.Clock, acks)
		w.lanes.Add(s)
		segments = append(segments, s)
	}
	w.lanes.Synced(w.writers[0].Height())
	return segments
}

func TestALiarAndALaggardCannotHideALane(t *testing.T) {
	w := newWorld(t)
	first := w.round(nothing, all...)
	w.pass(20 * time.Millisecond)
	cut := slices.Concat(tips(w.say(heights(first), 0, 1)), tips(w.say(nothing, 2, 3)), genesis[4:])
	if w.lanes.Check(genesis, cut, 3) == consensus.Valid {
		t.Error("a cut that hides a lane got a vote")
	}
	if cut[4] = tips(first)[4]; w.lanes.Check(genesis, cut, 3) != consensus.Valid {
		t.Error("a cut that takes the lane got none")
	}
}

func TestALaneThatOnlyOneHonestOperatorHoldsDelaysNoBlock(t *testing.T) {
	w := newWorld(t)
	first := w.round(nothing, 0, 1, 2, 3)
	w.pass(20 * time.Millisecond)
	w.say(nothing, 0, 1, 2)
	w.say(heights(first), 3)
	cut, ok := w.lanes.Propose(genesis)
	if !ok || watermarkOf(cut) != w.now.Clock || w.lanes.Check(genesis, cut, 0) != consensus.Valid {
		t.Errorf("the leader proposed %v", cut)
	}
}

func TestVotersDemandNoWatermarkThatWouldOweWhatTheyLack(t *testing.T) {
	w := newWorld(t)
	first := w.round(nothing, 0, 1, 2, 3)
	w.pass(20 * time.Millisecond)
	w.say(nothing, 0, 1)
	w.say(heights(first), 2, 3)
	cut, ok := w.lanes.Propose(genesis)
	if !ok || w.lanes.Proposable() > watermarkOf(cut) || w.lanes.Check(genesis, cut, 0) != consensus.Valid {
		t.Errorf("it demands %v of a leader, and would itself propose %v", w.lanes.Proposable(), cut)
	}
}
