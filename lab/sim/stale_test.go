package sim

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/internal/store/disk"
)

// Six current disks are no quorum, and only a quorum can tell an empty disk what it may have signed.
func TestSixCurrentDisksOfNineResumeTheNetwork(t *testing.T) {
	t.Parallel()
	var seen error
	s := story(30 * second)
	s.Operators = 9
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		w.begin()
		w.runUntil(2 * second)
		for _, m := range w.machines[1:3] {
			m.end(Stop, 0)
			m.disk, m.stale = disk.NewMemory(1), true
		}
		w.machines[3].end(Kill, 20*second)
		w.runUntil(12 * second)
		if lag := (w.trueTime() - w.judge.finalTime()).Duration(); lag > orderWithin {
			seen = fmt.Errorf("the feed trails by %v", lag)
		}
	})
	if outcome.Violation != nil {
		t.Fatal(outcome.Violation)
	}
	knownbug.Always(t, seen)
}
