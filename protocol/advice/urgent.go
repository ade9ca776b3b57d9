package advice

import "tidewater/protocol"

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
