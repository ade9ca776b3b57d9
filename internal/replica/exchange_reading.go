package replica

import (
	"slices"
	"time"

	"tidewater/internal/net/fetch"
	"tidewater/protocol"
)

// Answers share the links with segments. An operator whose processor is full reads both late, and if it asked
// again for whatever is late, the copies would keep it so. So it asks only once it has read its links up to when
// the answer was due. Each peer's segments and pulses tell it how far that is. See journal/reading-before-asking.md.

// reading is how far the link from one peer has been read.
type reading struct {
	opened time.Duration
	// until is the peer's clock in the latest that it has sent on this connection, or zero.
	until protocol.Stamp
	moved time.Duration // when until last did
}

// noteRead takes the time in a peer's own segment or pulse.
func (xc *exchange) noteRead(from int, at protocol.Stamp) {
	// A peer that may not sign yet still serves its old segments.
	if r := &xc.inbox.senders[from].reading; xc.now.InStep && (xc.now.trueClock()-at).Duration() <= xc.now.Since-r.opened && at > r.until {
		r.until, r.moved = at, xc.now.Since
	}
}

// linkWait returns how long messages wait on the link from a peer, or zero if that is not known.
func (xc *exchange) linkWait(from int) time.Duration {
	until := xc.inbox.senders[from].reading.until
	if until == 0 {
		return 0
	}
	interval := max(xc.period(), xc.idlePeriod()/2) // some peers may still be idle
	return (xc.now.trueClock() - until - interval).Duration() - xc.RoundTrip(from)/2
}

// speaks reports whether a peer's own segments or pulses have been read lately.
func (xc *exchange) speaks(from int) bool {
	return xc.now.Since-xc.inbox.senders[from].reading.moved < waitAgain
}

// backedUp reports whether a link is late and not silent, so that more is on its way.
func (xc *exchange) backedUp(from int) bool {
	return xc.now.Since-xc.inbox.senders[from].reading.moved < min(waitAgain, xc.linkWait(from)-windowSlack)
}

// unread returns how far this node is behind in reading its links. It takes the
// (f+1)-th shortest wait, so that liars cannot lengthen it. A silent network
// looks the same, so it is capped at fetch.Patience.
func (xc *exchange) unread() time.Duration {
	var room [protocol.MaxOperators]time.Duration
	waits := room[:0]
	for from := range xc.inbox.senders {
		if from != xc.Self {
			waits = append(waits, xc.linkWait(from))
		}
	}
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return min(max(waits[xc.Genesis.F()], 0), fetch.Patience)
}
