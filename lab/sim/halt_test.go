package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/internal/store/disk"
)

func TestEveryOperatorSaysWhenTooManyDisksAreStale(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	w := newWorld(story(30*second), &log)
	outcome := w.guard(func() {
		w.begin()
		w.runUntil(2 * second)
		var current []*disk.Memory
		for _, m := range w.machines[1:3] {
			m.end(Stop, 0)
			current, m.disk, m.stale = append(current, m.disk), disk.NewMemory(1), true
		}
		w.runUntil(20 * second)
		for _, m := range w.machines {
			line := fmt.Sprintf(`%v: msg="the network is halted: operators [1 2] have stale disks, and at most 1 can`, m)
			if stale := w.status(m.index).Consensus.Deadlocked; !slices.Equal(stale, []int{1, 2}) || strings.Count(log.String(), line) != 1 {
				t.Errorf("%v blames %v, and has logged so %d times", m, stale, strings.Count(log.String(), line))
			}
			if behind := w.status(m.index).Behind; !strings.Contains(behind, "the network is halted: operators [1 2] have stale disks") {
				t.Errorf("%v is %q", m, behind)
			}
		}
		for i, m := range w.machines[1:3] {
			m.end(Stop, 0)
			m.disk, m.stale = current[i], false
		}
		w.finish() // whose judge lets no operator go on saying so
	})
	if outcome.Violation != nil {
		t.Error(outcome.Violation)
	}
}

// Every receipt has an honest signer among the other three: see journal/bug-h5-stale-disks.md.
func TestThreeCurrentDisksOfFiveResumeTheNetwork(t *testing.T) {
	t.Parallel()
	var seen error
	w := newWorld(story(30*second), nil)
	outcome := w.guard(func() {
		w.begin()
		w.runUntil(2 * second)
		for _, m := range w.machines[1:3] {
			m.end(Stop, 0)
			m.disk, m.stale = disk.NewMemory(1), true
		}
		w.runUntil(15 * second)
		if lag := (w.trueTime() - w.judge.finalTime()).Duration(); lag > orderWithin {
			seen = fmt.Errorf("the feed trails by %v", lag)
		}
	})
	if outcome.Violation != nil {
		t.Fatal(outcome.Violation)
	}
	knownbug.Always(t, seen)
}
