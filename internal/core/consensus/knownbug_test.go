package consensus

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/knownbug"
)

// The disk and the answers are just those of an operator that crashed before it voted, and
// that must vote again while one peer is down. So no rule can tell the two apart.
func TestAnOldDiskThatNoAnswerExposesSignsNoConflict(t *testing.T) {
	s := newScript(t)
	s.judge.liars[s.node.operator] = true // so that it lets the conflict pass
	old := s.node.disk.clone()
	s.propose(child(origin, 0, 1))
	first := s.node.machine.promises.prepared

	s.restart(old)
	s.answer(&Answer{}, 1, 2, 3) // only the leader had its vote
	s.propose(child(origin, 0, 2))
	var seen error
	if second := s.node.machine.promises.prepared; second.Rank == first.Rank && second.Block != first.Block {
		seen = errors.New("it prepared two blocks at one rank")
	}
	knownbug.Always(t, seen)
}

// Each is known only by its lag, which takes a fixed time and some ticks to show.
func TestFEmptyLeadersInARowStopOutputForUnderFiveSecondsAtALongTick(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 100*ms, 0).startAll()
	w.run(3 * time.Second)
	for _, node := range w.nodes[:5] {
		w.judge.liars[node.operator], node.cheat = true, slowBy(time.Hour)
	}
	began := w.now
	w.run(10 * time.Second)
	w.settle(0)
	var seen error
	if pause := w.longestPause(began); pause > 5*time.Second {
		seen = fmt.Errorf("output paused for %v", pause)
	}
	knownbug.Always(t, seen)
}
