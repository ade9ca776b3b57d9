package consensus

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/knownbug"
)

// Any f of the leaders may lie, each is known only once it has had time to lead, and that time is some round trips.
func TestEightEmptyLeadersInARowStopOutputForUnderFiveSecondsOnLongLinks(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1, 33, 100*ms).startAll()
	w.delay = func(int, int) time.Duration { return 120 * ms }
	var seen error
	if pause := w.pauseUnderEmptyLeaders(); pause > 5*time.Second {
		seen = fmt.Errorf("output paused for %v", pause)
	}
	knownbug.Always(t, seen)
}

// A proof of never needs a final block past the expiry, and is promised within 3 s.
func TestFiveEmptyLeadersInARowLeaveTimeForAProofOfNever(t *testing.T) {
	t.Parallel()
	var seen error
	if pause := newWorld(t, 100*ms, 0).startAll().pauseUnderEmptyLeaders(); pause > 3*time.Second {
		seen = fmt.Errorf("no block passed an expiry for %v", pause)
	}
	knownbug.Always(t, seen)
}
