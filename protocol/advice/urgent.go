package advice

import (
	"time"

	"tidewater/protocol"
)

// Operators and clients keep to these, so that no stall lets a taker pass a cancel. See journal/cancels-through-any-stall.md.
const (
	// Hiccup is the shortest stall that operators heed. No shorter one costs a client its connection or its cancel.
	Hiccup = 300 * time.Millisecond
	// LeastCancelLife is the shortest lifetime of a cancel. It outlasts a Hiccup, and is the least that a network has as its default.
	LeastCancelLife = 500 * time.Millisecond
	// RedialWithin is how long a client with a cancel waits for a dial or an answer, before it dials again beside that.
	RedialWithin = time.Second
	// ReofferWithin is the longest that a client leaves a cancel that a full door has turned away. One of 0.7.0 takes ResendWithin.
	ReofferWithin = 500 * time.Millisecond
	// ResendWithin is the longest that a client leaves a refused cancel before it sends it again.
	ResendWithin = 3 * time.Second
	// ReplaceWithin is how long it may take to get the proof that a cancel has expired, and to place another.
	ReplaceWithin = 2 * time.Second
)

// A bundle is urgent, as a cancel is, if the last four bits of its expiry in milliseconds are set. In an overload its
// connection's share goes to such bundles first. The expiry is signed, so the mark passes through any relay and any release.
const urgentBits = 15

// Urgent reports whether a bundle's expiry has that mark.
func Urgent(expiry protocol.Stamp) bool { return expiry/protocol.Millisecond&urgentBits == urgentBits }

// Expiry returns the last expiry, up to latest, that has the mark or lacks it.
func Expiry(latest protocol.Stamp, urgent bool) protocol.Stamp {
	for Urgent(latest) != urgent {
		latest -= protocol.Millisecond
	}
	return latest
}

// ExpiryAfter returns the expiry of a bundle that should live until wanted, and follows one that expires at after.
// An urgent one is rounded up to the mark. Others stay under the last mark before furthest, so that their cancels fit.
func ExpiryAfter(after, wanted, furthest protocol.Stamp, urgent bool) protocol.Stamp {
	wanted = min(wanted, Expiry(furthest, true))
	if urgent {
		return Expiry(max(wanted, after)+urgentBits*protocol.Millisecond, true)
	}
	return max(Expiry(wanted, false), after)
}
