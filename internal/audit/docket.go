package audit

import (
	"tidewater/internal/core/order"
	"tidewater/protocol"
)

// A client decides when each operator gets its transaction, so it can give an honest lane any stamps that a liar
// would sign, with one exception: it cannot hold a transaction back, because operators relay what their peers list.
// Only a report that is later than any relay counts against an operator, and only if nothing else explains it.
const (
	// A report that is overdue plus a tick after the median stamp is later than
	// any relay. A segment and a fetch half way round the world take 500 ms.
	overdue = 800 * protocol.Millisecond
	// fetchTime is more than it takes to get a body from the nearest of 2f+1 holders.
	fetchTime = 500 * protocol.Millisecond
	// slow is how long after the median a report counts as a relay's work. A lane that lists nothing for as long has stalled.
	slow = 200 * protocol.Millisecond
	// sameTurn is how far apart a lane stamps what it lists in one go.
	sameTurn = protocol.Millisecond / 4

	// Clients can make an honest lane late by giving it more to relay than it can
	// fetch. So a lane that had over swampedLoad calls to relay in a window is
	// excused for swampedFor. Every loadBytes of their bodies count as one more
	// call.
	swampedLoad = 5000
	swampedFor  = 10 * protocol.Second
	loadBytes   = 512
	// Lost packets make a few relays overdue. They excuse up to one in lostShare
	// of a window's relays.
	lostShare = 10

	// One incident, or a few transactions, are not enough for a verdict.
	leastWindows = 3
	leastCases   = 20
)

// docket is the evidence about one operator.
type docket struct {
	Suspect
	favoured        tally[[2]protocol.ID] // with an example
	harmed, delayed tally[struct{}]

	unexplained, held, windows uint64
	swampedUntil               protocol.Stamp
	now                        struct{ load, slow, overdue, held uint64 } // of the current window
}

func newDocket(seat int, name string) *docket {
	return &docket{Suspect: Suspect{Operator: seat, Name: name}, favoured: tally[[2]protocol.ID]{}, harmed: tally[struct{}]{}, delayed: tally[struct{}]{}}
}

// noteUnplaced counts references that took no position, since every lane may have had to relay them.
func (q *inquiry) noteUnplaced(count int) {
	for _, d := range q.dockets[:len(q.headers)] {
		d.now.load += uint64(count)
	}
}

func (q *inquiry) noteDelays(s *sighting) {
	for seat, at := range s.stamps {
		if at-s.median <= slow {
			continue
		}
		d := q.dockets[seat]
		if d.now.load += uint64(s.calls + s.size/loadBytes); s.waited(seat) {
			continue
		}
		d.now.slow++
		// An omission proves nothing: an operator does not relay what is ordered before it has the body.
		if at == order.Missing || at-s.median <= overdue+q.tick || q.headers.longestSilence(seat, s.median, at) > slow {
			continue
		}
		d.now.overdue++
		d.delayed.add(s.account)
		if q.headers.heard(seat, at-fetchTime, s.stamps) > 2*q.f {
			d.now.held++
		}
	}
}

// waited reports whether a lane may have held a bundle until its predecessor,
// as the rule demands. Such a lane lists the two closer together than most
// lanes do, or lists the bundle only once the predecessor is decided. That
// delay does not count against the lane.
func (s *sighting) waited(seat int) bool {
	p := s.predecessor
	if p == nil || p.median == 0 || p.stamps[seat] == order.Missing {
		return s.linked()
	}
	return s.stamps[seat]-p.stamps[seat] <= (s.median-p.median)/2+sameTurn
}

func (d *docket) gain(winner, loser *sighting) {
	d.Gained++
	d.favoured.add(winner.account).more = [2]protocol.ID{winner.id, loser.id}
	d.harmed.add(loser.account)
}

func (d *docket) closeWindow(end protocol.Stamp) {
	if d.now.load > swampedLoad {
		d.swampedUntil = end + swampedFor
	}
	if d.Overdue += d.now.overdue; end > d.swampedUntil && d.now.overdue*lostShare > d.now.slow {
		d.unexplained, d.held, d.windows = d.unexplained+d.now.overdue, d.held+d.now.held, d.windows+1
	}
	d.now.load, d.now.slow, d.now.overdue, d.now.held = 0, 0, 0, 0
}

// verdict returns the finding about the operator, or "". Gains count only if
// they are at least a quarter of mostGained, the most of any lane.
func (d *docket) verdict(mostGained uint64) Verdict {
	switch sure := d.windows >= leastWindows && d.unexplained >= leastCases; {
	case sure && d.held*2 > d.unexplained:
		return HeldBack
	case sure:
		return Unheard
	case d.Overdue >= leastCases, d.Gained >= max(leastCases, mostGained/4):
		return CannotTell
	}
	return ""
}
