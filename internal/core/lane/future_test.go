package lane

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/protocol"
)

// A lying leader restarts its lane, which all acknowledge. Its block then makes them fetch a cut's worth of the old
// chain, from the future. No vote takes that, so no honest leader may propose it.
func TestNoLeaderProposesALaneFarIntoTheFuture(t *testing.T) {
	const liar = 1
	w := newWorld(t)
	last := w.round(nothing, all...)
	parent, old := tips(last), *w.writers[liar]
	w.pass(time.Second)
	w.writers[liar].Restart()
	last = w.rounds(100*time.Millisecond, last)

	lie := slices.Clone(parent)
	var future []*Segment
	for range maxCutSegments {
		s := old.Seal(w.now.Clock+3600*protocol.Second, nothing)
		future, lie[liar] = append(future, s), s.after(lie[liar])
	}
	for _, s := range slices.Backward(future) {
		if w.lanes.Check(parent, lie, liar); w.lanes.Wanted(&s.Header, s.Hash) {
			w.lanes.Add(s)
		}
	}
	if verdict := w.lanes.Check(parent, lie, liar); verdict != consensus.Wait {
		t.Fatalf("the lie has the verdict %v", verdict)
	}

	for range 10 {
		last = w.rounds(time.Second, last)
		cut, ok := w.lanes.Propose(parent)
		if verdict := w.lanes.Check(parent, cut, 0); !ok || verdict != consensus.Valid {
			t.Errorf("its own cut has the verdict %v, and takes the lane %v ahead", verdict, (cut[liar].Frontier - w.now.Clock).Duration())
		}
	}
}
