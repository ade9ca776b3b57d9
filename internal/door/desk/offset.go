package desk

import (
	"time"

	"tidewater/internal/door/deskapi"
)

const (
	// drift is the inverse of how fast two machines' stopwatches usually part.
	drift = 5000
	// reading is for how long the quickest batch and round trip are sought.
	reading = 500 * time.Millisecond
	// linkWait is how long the quickest batch may have waited for its link, which no round trip shows.
	linkWait = 5 * time.Millisecond
)

// offset turns a door's stopwatch into the desk's.
//
// A batch's lead is the desk's stopwatch when the batch arrived, minus the
// door's when it left. The true offset is up to one round trip below the lead,
// so the middle is the best guess. The guess stays while the link is congested,
// and falls as soon as a reading rules it out.
type offset struct {
	value time.Duration
	doubt time.Duration // how far it may be out

	// These are of the reading under way, which began at the door's time since.
	since, lead, delay time.Duration
	begun              bool
	trusted            bool // value is from a whole reading
}

// observe takes a batch's Sent and lead, and half of the last round trip.
func (o *offset) observe(sent, lead, delay time.Duration) {
	if !o.begun {
		o.since, o.lead, o.delay, o.begun = sent, lead, delay, true
	}
	o.lead, o.delay = min(o.lead, lead), min(o.delay, delay)
	if lead < o.value { // it would have come before it left
		o.trusted = false
	}
	whole := sent-o.since >= reading
	if whole {
		o.doubt += (sent - o.since) / drift
	}
	if !o.trusted || whole && (o.delay <= o.doubt || o.value < o.lead-2*o.delay-linkWait) {
		o.value, o.doubt = o.lead-min(o.delay, deskapi.MaxTrail/2), o.delay
	}
	if whole {
		o.since, o.lead, o.delay, o.trusted = sent, lead, delay, true
	}
}
