package lane

import "tidewater/protocol"

// An operator that is short of processors reports late, and while f others are away every block waits for it. So it
// postdates its lane: it adds the same time to each stamp and to the frontier. Its reports then keep their order and
// their gaps, as those of an operator further from every client would, and they come before they are due.
// See journal/postdating.md.

const (
	// MaxPostdate leaves room under maxAhead for a peer whose doors trail.
	MaxPostdate = 800 * protocol.Millisecond
	// No distance parts two lanes by FarApart.
	FarApart = 200 * protocol.Millisecond
	// The time that is added falls by one part in easing of the time that passes, which shortens gaps by as much.
	easing = 8
)

// Postdated reports whether a lane is well ahead of a time, and of the other lanes, since the clock may be slow.
func (l *Lanes) Postdated(lane int, now protocol.Stamp) bool {
	ahead := l.Frontier(lane) - MaxPostdate/4
	return ahead > now && ahead > l.reach()+FarApart
}

// Postdate adds MaxPostdate to what arrives at a time, and ever less to what follows.
func (w *Writer) Postdate(from protocol.Stamp) { w.truthful = from + easing*MaxPostdate }

// Postdated returns what is added to the stamp of what arrives at a time.
func (w *Writer) Postdated(at protocol.Stamp) protocol.Stamp {
	return min(max(w.truthful-at, 0)/easing, MaxPostdate)
}
