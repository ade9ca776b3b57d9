package doorlink

import (
	"errors"
	"math"
	"time"

	"tidewater/internal/door/deskapi"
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
// stopwatch has lost more than deskapi.MaxTrail. Its frames would then seem old, and pass those that the lane holds back.
func (l *leastLead) frozen(now, lead, trip time.Duration) bool {
	if l.lead += (now - l.at) / maxDrift; l.at == 0 || lead < l.lead {
		l.lead = lead
	}
	l.at = now
	return lead-trip > l.lead+deskapi.MaxTrail
}

// soundings is how many round trips in a row show that a door's stopwatch ran. The first may have queued behind what
// the core wrote during a freeze, and so be slow enough to explain the delay.
const soundings = 2

// timekeeper tells a door's line how far to trust its stopwatch.
//
// A late timestamp means network delay or a suspended door. The core doubts the
// door until it knows which. The doubt ends when a timestamp comes on time,
// which a stopwatch that lost time cannot fake, or when fresh round trips show
// that the link is that slow.
type timekeeper struct {
	line  Line
	least leastLead
	// slow is the lateness that the link is known to explain, and claimed that which is being sounded.
	slow, claimed time.Duration
	// owed is how many round trips that still needs. The next must begin at asked or later.
	owed  int
	asked time.Duration
}

// take takes a door's times that came at now, and their round trip. It returns an error if the link must end.
func (k *timekeeper) take(now, trip time.Duration, t times) error {
	if k.line.SetDelay(trip / 2); k.least.frozen(now, now-t.now, trip) {
		k.line.Doubt(true)
		return errFrozen
	}
	if k.owed > 0 && t.last >= k.asked {
		if k.owed, k.asked = k.owed-1, now; k.owed == 0 {
			k.slow = k.claimed
		}
	}
	if late := now - t.now - k.least.lead; late <= k.slow+deskapi.MaxTrail {
		k.slow, k.owed = min(k.slow, late), 0
	} else if k.owed == 0 {
		k.claimed, k.owed, k.asked = late, soundings, now
	}
	k.line.Doubt(k.owed > 0)
	return nil
}
