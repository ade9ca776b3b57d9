package peer

import "time"

const (
	// copiesSuffix ends the ALPN name of a bulk connection whose ends both take copies.
	copiesSuffix = "+copies"
	// maxCopyBacklog is how much may wait on a connection that is given a copy.
	// Behind more, the copy would come too late to help.
	maxCopyBacklog = 256 << 10
)

// SendCopy queues a message that also travels by another route, and reports whether
// it did. It uses the bulk connection, which is idle in a healthy network and loses
// other packets than the first route does. The message waits for up to hold, so that
// several share a packet. It is dropped if the connection is busy, or if the peer's
// version knows no copies.
func (m *Mesh) SendCopy(to int, message []byte, hold time.Duration) bool {
	l := m.link(to, Bulk)
	if l == nil {
		return false
	}
	s := l.session.Load()
	return s != nil && s.takesCopies && int(s.queued.Load())+len(message)+frameCost <= min(maxCopyBacklog, l.limits.Queue/2, l.limits.Message) &&
		s.enqueueFor(frame{kindMessage, message}, hold)
}

// Distance returns the least round trip of the connections to a peer, which a
// stall of one of them does not change. It is zero while none is known.
func (m *Mesh) Distance(peer int) (least time.Duration) {
	for class := range Class(Classes) {
		if s := m.Stats(peer, class); s.Connected && s.RTT > 0 && (least == 0 || s.RTT < least) {
			least = s.RTT
		}
	}
	return least
}
