package lane

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/standing"
)

// rounds lets a time pass in which every lane acknowledges the round before, but for the lanes shunned.
func (w *world) rounds(length time.Duration, last []*Segment, shunned ...int) []*Segment {
	for end := w.now.Since + length; w.now.Since < end; {
		acks := heights(last)
		for _, lane := range shunned {
			acks[lane] = 0
		}
		last = w.round(acks, all...)
	}
	return last
}

func TestAForkedLaneIsOwedAgainOnceBlocksHaveLeftTheForkBehind(t *testing.T) {
	w := newWorld(t)
	twin := *w.writers[4]
	last := w.round(nothing, all...)
	other := twin.Seal(w.now.Clock+1, nothing)
	w.lanes.Accuse(w.lanes.Conflict(&other.Header, other.Hash))
	mayLeaveOut := func() bool {
		parent := tips(last)
		last = w.rounds(100*time.Millisecond, last)
		cut := tips(last)
		cut[4] = parent[4]
		return w.lanes.Check(parent, cut, 1) == consensus.Valid
	}
	if !mayLeaveOut() {
		t.Fatal("a cut owes a lane whose acks may be of another branch")
	}
	last = w.rounds(6*time.Second, last)
	w.lanes.Finalize(&consensus.Block{Cut: tips(last)})
	if mayLeaveOut() {
		t.Fatal("a leader may censor the lane for ever")
	}

	twin = *w.writers[4]
	last = w.round(nothing, all...)
	other = twin.Seal(w.now.Clock+1, nothing)
	if !w.lanes.Accuse(w.lanes.Conflict(&other.Header, other.Hash)) || !mayLeaveOut() {
		t.Fatal("a second fork is not told, or does not excuse the leader")
	}
}

func TestALeaderThatBringsInAShunnedOffenderIsCaught(t *testing.T) {
	for _, shunned := range [][]int{nil, {4}} {
		w := newWorld(t)
		last := w.rounds(3*ackPatience, w.round(nothing, all...), shunned...)
		parent := tips(last)
		last = w.rounds(100*time.Millisecond, last, shunned...)
		// A leader that has seen no offence itself goes by the others' acks.
		if honest, _ := w.lanes.Propose(parent); (honest[4] == parent[4]) != (shunned != nil) {
			t.Fatalf("with %v shunned, an honest leader takes the lane from %v to %v", shunned, parent[4], honest[4])
		}
		w.lanes.standing.Charge(4, standing.Burdened)
		if w.lanes.Check(parent, tips(last), 1) != consensus.Valid || w.lanes.standing.Caught(1) != (shunned != nil) {
			t.Errorf("with %v shunned, the leader is caught: %v", shunned, w.lanes.standing.Caught(1))
		}
	}
}

func TestALaneThatIsOutIsHeardButNotLetOffOnItsOwnWord(t *testing.T) {
	w := newWorld(t)
	w.round(nothing, all...)
	w.lanes.standing.Charge(4, standing.Burdened)
	for range 100 {
		w.lanes.Note(&w.round(nothing, 0, 1, 2, 3)[4].Header)
	}
	if silent := w.lanes.Silent(4); !w.lanes.out(4) || silent > 0 || slices.Index(w.lanes.Nearest(), 4) != 3 {
		t.Fatalf("out %v, silent for %v, and asked in the order %v", w.lanes.out(4), silent, w.lanes.Nearest())
	}
	for range 30 {
		w.lanes.Note(&w.round(nothing, 0, 1, 2)[4].Header)
	}
	if !w.lanes.out(4) {
		t.Error("it is let off, with all its backlog, because one lane is 600 ms late")
	}
}

func TestALaneThatIsOutIsTakenAheadOfItsAcksOnlyWhileTheyGoOnAndOnlyByACut(t *testing.T) {
	for name, c := range map[string]struct {
		shunned        time.Duration
		runs, segments int // the runs in each segment, and how many are taken
	}{
		"empty":   {0, 0, maxCutSegments - 1},
		"full":    {0, MaxSegmentTxs / pool.MaxRun, maxCutTxs / MaxSegmentTxs},
		"shunned": {ackPatience, 0, 0},
	} {
		w := newWorld(t)
		w.rounds(100*time.Millisecond, w.round(nothing, all...))
		w.lanes.standing.Charge(4, standing.Burdened)
		w.pass(c.shunned)
		taken := 0
		for range 2 * maxCutSegments {
			for range c.runs {
				w.writers[4].List(w.run(pool.MaxRun), w.now.Clock)
			}
			s := w.writers[4].Seal(w.now.Clock+1, nothing)
			if !w.lanes.Wanted(&s.Header, s.Hash) {
				break
			}
			w.lanes.Add(s)
			taken++
		}
		if taken != c.segments {
			t.Errorf("%s: %d segments are taken, not %d", name, taken, c.segments)
		}
	}
}

func TestAHoldIsBriefUnlessTheLaneKeepsStallingVoters(t *testing.T) {
	w := newWorld(t)
	var holds []time.Duration
	for _, pause := range []time.Duration{0, time.Second, time.Second, time.Second, time.Second, time.Second, 5 * time.Minute} {
		last := w.rounds(pause, w.round(nothing, all...))
		w.lanes.Finalize(&consensus.Block{Cut: tips(last)})
		w.lanes.Stalled(4, 1)
		w.lanes.Stalled(4, 2)
		w.lanes.Stalled(4, 3) // too late to matter, and no second offence
		began := w.now.Since
		for w.lanes.offered(4) < last[4].Height {
			last = w.round(heights(last), all...)
		}
		holds = append(holds, (w.now.Since - began).Truncate(250*time.Millisecond))
	}
	const s = time.Second
	if want := []time.Duration{s / 4, s, 4 * s, 16 * s, 60 * s, 60 * s, s / 4}; !slices.Equal(holds, want) {
		t.Errorf("the lane was held for %v, want %v", holds, want)
	}
}

func TestALeaderTakesItsOwnLaneOnlyAsFarAsItIsSynced(t *testing.T) {
	w := newWorld(t)
	sent, unsent := w.round(nothing, all...), w.unsyncedRound(nothing, all...)
	if cut, _ := w.lanes.Propose(genesis); cut[0].Height != sent[0].Height || cut[1].Height != unsent[1].Height {
		t.Errorf("the cut takes its own lane to %d and a peer's to %d, want %d and %d", cut[0].Height, cut[1].Height, sent[0].Height, unsent[1].Height)
	}
}

// An operator that is overloaded has every lane late, and the liars' would add to its load.
func TestALaneThatIsOutIsNotLetOffBecauseAllAreLate(t *testing.T) {
	w := newWorld(t)
	w.rounds(time.Second, w.round(nothing, all...))
	w.lanes.standing.Charge(4, standing.Burdened)
	w.pass(5 * time.Second)
	if !w.lanes.out(4) {
		t.Error("it is let off, though the watermark would gain nothing")
	}
}

// Terms end at different times. Voters would have to fetch the lane's backlog, and would blame the leader for the wait.
func TestALaneThatWasOutIsProposedOnlyOnceAQuorumHasIt(t *testing.T) {
	w := newWorld(t)
	last := w.round(nothing, 0, 1, 2, 3)
	w.lanes.standing.Charge(4, standing.Burdened)
	for w.lanes.out(4) {
		acks := heights(last)
		acks[4] = 0
		last = w.round(acks, 0, 1, 2, 3)
	}
	w.writers[4].Restart()
	last = w.rounds(ackPatience/2, last, 4)
	if offered := w.lanes.offered(4); offered > 0 {
		t.Fatalf("it is proposed to height %d", offered)
	}
	w.round(heights(last), all...)
	if offered := w.lanes.offered(4); offered != last[4].Height {
		t.Errorf("it is proposed to height %d, though all hold %d", offered, last[4].Height)
	}
}

func TestWhatIsCertifiableIsWhatAQuorumAcknowledges(t *testing.T) {
	w := newWorld(t)
	first := w.round(nothing, all...)
	second := w.round(heights(first), all...)
	w.pass(time.Second)
	for acknowledging, writer := range w.writers {
		want := first[0].Frontier
		if acknowledging >= w.g.Quorum() {
			want = second[0].Frontier
		}
		if got := w.lanes.Certifiable(); got != want {
			t.Errorf("with %d acks of the second round it is %v, want %v", acknowledging, got, want)
		}
		w.lanes.Add(writer.Seal(w.now.Clock, heights(second)))
	}
}

func TestWhatAnOperatorSupportsIsWhatItAcknowledges(t *testing.T) {
	w := newWorld(t)
	first := w.round(nothing, all...)
	second := w.round(heights(first), all...)
	w.pass(time.Second)
	w.lanes.Add(w.writers[1].Seal(w.now.Clock, heights(second)))
	for operator, want := range map[int]*Segment{1: second[0], 2: first[0]} {
		if got := w.lanes.SupportedBy(operator); got != want.Frontier {
			t.Errorf("operator %d supports %v, want %v", operator, got, want.Frontier)
		}
	}
}

func TestAForkerIsLetOffForALaneThatHasStoppedButNotForASlowOne(t *testing.T) {
	w := newWorld(t)
	w.round(nothing, all...)
	w.lanes.standing.Charge(4, standing.Forked)
	var late []*Segment
	for round := range 200 {
		if late = append(late, w.round(nothing, 0, 1, 2)[3]); round >= 100 {
			w.lanes.Add(late[round-100])
			if w.lanes.Tick(); round > 100 && !w.lanes.out(4) {
				t.Fatalf("it is let off in round %d, because one lane is 2 s late", round)
			}
		}
	}
	for range 60 {
		w.round(nothing, 0, 1, 2)
	}
	if w.lanes.out(4) {
		t.Error("it stays out, though the watermark stands still without it")
	}
}
