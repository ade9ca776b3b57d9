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

// It takes far more than f liars, but then this operator's commits look as guilty as theirs.
func TestConflictingQuorumsOfPreparesGetOneCommitForEachRank(t *testing.T) {
	s, rival := newScript(t), child(origin, 0, 2)
	s.judge.liars[s.node.operator] = true // so that it lets the conflict pass
	for _, b := range []*Block{child(origin, 0, 1), child(rival, 0, 2)} {
		s.propose(b)
		s.step(1, s.certify(b))
	}
	s.run(100 * ms) // until it asks for the missing block
	s.step(1, &Blocks{[]*Block{rival}})
	committed := map[Rank]Commit{}
	var seen error
	for _, m := range s.sent {
		if c, ok := m.(*Commit); ok {
			if earlier, again := committed[c.rank()]; again && earlier.Block != c.Block {
				seen = errors.New("it committed two blocks at one rank")
			}
			committed[c.rank()] = *c
		}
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
