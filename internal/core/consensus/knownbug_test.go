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

// Any f of the leaders may lie, each is known only once it has had time to lead, and that time is some round trips.
func TestEightEmptyLeadersInARowStopOutputForUnderFiveSeconds(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1, 33, 100*ms).startAll()
	var seen error
	if pause := w.pauseUnderEmptyLeaders(); pause > 5*time.Second {
		seen = fmt.Errorf("output paused for %v", pause)
	}
	knownbug.Always(t, seen)
}
