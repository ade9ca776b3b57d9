package doorlink

import (
	"math"
	"time"
)

// A round trip is remembered for one to two delayWindows, so that a longer route is noticed.
const delayWindow = 10 * time.Second

// leastTrip finds a link's least round trip of late.
type leastTrip struct {
	window       time.Duration // the number of the current one
	this, before time.Duration
}

func newLeastTrip() leastTrip { return leastTrip{this: math.MaxInt64, before: math.MaxInt64} }

// add takes a round trip that ended at now, and returns the least.
func (l *leastTrip) add(now, trip time.Duration) time.Duration {
	if window := now / delayWindow; window != l.window {
		l.window, l.before, l.this = window, l.this, math.MaxInt64
	}
	l.this = min(l.this, max(trip, 0))
	return min(l.this, l.before)
}
