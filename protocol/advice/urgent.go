package advice

import (
	"time"

	"tidewater/protocol"
)

// Operators hold takers back after an outage for as long as these need, so a client that keeps to them gets its cancel in first.
const (
	// ResendWithin is the longest that a client leaves a refused cancel before it sends it again.
	ResendWithin = 3 * time.Second
	// ReplaceWithin is how long it may take to get the proof that a cancel has expired, and to place another.
	ReplaceWithin = 2 * time.Second
)

// A bundle is urgent, as a cancel is, if the last four bits of its expiry in milliseconds are set. In an overload its
// connection's share goes to such bundles first. The expiry is signed, so the mark passes through any relay and any release.
const urgentBits = 15

// UrgentSlack is the most that the mark takes off an expiry. Clients add it to the lifetime first.
const UrgentSlack = urgentBits * protocol.Millisecond

// Urgent reports whether a bundle's expiry has that mark.
func Urgent(expiry protocol.Stamp) bool { return expiry/protocol.Millisecond&urgentBits == urgentBits }

// Expiry returns the last expiry, up to latest, that has the mark or lacks it.
func Expiry(latest protocol.Stamp, urgent bool) protocol.Stamp {
	for Urgent(latest) != urgent {
		latest -= protocol.Millisecond
	}
	return latest
}
