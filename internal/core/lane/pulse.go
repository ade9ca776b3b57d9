package lane

import "tidewater/protocol"

// While no block takes a lane, its empty segments say nothing but the time, and each must
// be stored, fetched and cut once the outage ends. So past eagerSegments they come ever
// more slowly, and a day adds fewer than 200. In between the author sends pulses.
const (
	eagerSegments = 128
	// An empty segment must lengthen the wait of its lane by one part in restDivisor.
	restDivisor = 16
)

// Pulse says that a lane's author is alive, and has signed nothing after one segment.
type Pulse struct {
	Height uint64
	Hash   protocol.Hash
}

// Resting reports whether the own lane should send a pulse in place of an empty segment.
func (l *Lanes) Resting() bool {
	open, _ := l.Open()
	if len(open) < eagerSegments {
		return false
	}
	first, last := open[0].Frontier, open[len(open)-1].Frontier
	return l.now.Clock-last < (last-first)/restDivisor
}

// Hear takes a pulse from a lane's author. The lane is not silent if all of it is held,
// and otherwise the rest is fetched.
func (l *Lanes) Hear(lane int, p Pulse) {
	c := &l.chains[lane]
	if c.announced = min(p.Height, maxHeight); c.have.Hash == p.Hash {
		c.advanced = l.now.Since
	}
}

// Rested returns how much further the lanes would take the watermark if each pulse were a segment.
func (l *Lanes) Rested() protocol.Stamp {
	heard := highest(l.g.N()-l.g.F(), l.g.N(), func(lane int) protocol.Stamp {
		switch c := &l.chains[lane]; {
		case l.out(lane):
			return c.final.Frontier
		case lane == l.self && l.Resting():
			return l.now.Clock
		case lane != l.self && c.announced > 0 && c.announced == c.acked.Height:
			return l.now.Clock - protocol.SpanOf(l.Silent(lane))
		}
		return l.chains[lane].acked.Frontier
	})
	return max(heard-l.reach(), 0)
}
