package doorlink

import (
	"errors"
	"math"
	"time"

	"tidewater/internal/door/seam"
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

// maxDrift is the inverse of the most by which two running stopwatches part.
const maxDrift = 500

var errFrozen = errors.New("its stopwatch has stood still, as in a suspended machine")

// leastLead is the least by which the core's stopwatch has seemed ahead of a door's, and so no less than it truly is.
type leastLead struct{ lead, at time.Duration }

// frozen takes the lead of a door's times that came at now, and their round trip. It reports whether the door's
// stopwatch has lost more than seam.MaxTrail. Its frames would then seem old, and pass those that the lane holds back.
func (l *leastLead) frozen(now, lead, trip time.Duration) bool {
	if l.lead += (now - l.at) / maxDrift; l.at == 0 || lead < l.lead {
		l.lead = lead
	}
	l.at = now
	return lead-trip > l.lead+seam.MaxTrail
}
