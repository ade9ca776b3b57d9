package admit

import "time"

// trust is how far the doors' count may move the offer from what the checked frames show. What it counts may be forged.
const trust = 1.4

// sums is what has come from the doors in one interval, or the rates of that.
type sums struct {
	// offer is estimated from the frames that were checked.
	offer offer
	// read and missed are those of seam.Flow.
	read, missed float64
	// checked is a weight, and waited the seconds that each part of it spent at its door.
	checked, waited float64
}

// blend moves rates towards the sums of the time that has elapsed. They remember about a span.
func (s *sums) blend(latest sums, elapsed, span time.Duration) {
	move := func(rate *float64, sum float64) { followOver(rate, sum/elapsed.Seconds(), elapsed, span) }
	move(&s.offer.all, latest.offer.all)
	move(&s.offer.reserved, latest.offer.reserved)
	move(&s.offer.usual, latest.offer.usual)
	move(&s.offer.unheeding, latest.offer.unheeding)
	move(&s.read, latest.read)
	move(&s.missed, latest.missed)
	move(&s.checked, latest.checked)
	move(&s.waited, latest.waited)
}

// drawn is how many of those read the checked frames stand for.
func (s *sums) drawn() float64 { return max(s.read-s.missed, s.read/100, 1) }

// gauge measures the offer, and the wait at the doors.
type gauge struct{ quick, recent, long sums }

func (g *gauge) add(latest sums, elapsed time.Duration) {
	g.quick.blend(latest, elapsed, 2*Interval)
	g.recent.blend(latest, elapsed, smoothing)
	g.long.blend(latest, elapsed, patience)
}

// wait counts a light load's wait for less, since that has some other cause.
func (g *gauge) wait() time.Duration {
	return time.Duration(g.quick.waited / max(g.quick.checked, minRate) * float64(time.Second))
}

// offer returns the rates that are offered. Few frames are checked in a flood, and a level that followed their luck
// would swing. So the doors' count gives the rate, and the checked frames say what it consists of.
func (g *gauge) offer() offer {
	s := &g.recent
	if g.wait() > doorWait && g.quick.read > s.read { // a surge has just begun
		s = &g.quick
	}
	o := s.offer
	counted := s.drawn() * g.long.offer.all / g.long.drawn()
	factor := min(max(counted/max(o.all, 1), 1/trust), trust) * max(s.read/s.drawn(), 1)
	return offer{o.all * factor, o.reserved * factor, o.usual * factor, o.unheeding * factor}
}
