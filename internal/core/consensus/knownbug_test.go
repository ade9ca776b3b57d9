package consensus

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/knownbug"
)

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

// Voters judge a leader once a tick, and allow a new one two ticks.
func TestFiveEmptyLeadersInARowStopOutputForUnderFiveSecondsAtAnyTick(t *testing.T) {
	t.Parallel()
	var seen error
	if pause := newWorld(t, 500*ms, 0).startAll().pauseUnderEmptyLeaders(); pause > 5*time.Second {
		seen = fmt.Errorf("output paused for %v", pause)
	}
	knownbug.Always(t, seen)
}
