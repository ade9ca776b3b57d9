package admit

import "time"

// trust is how far the doors' count may move the offer from what the checked frames show. What it counts may be forged.
const trust = 1.4

// largeSurge is how many times as much as is read may hide behind it.
const largeSurge = 3

// sums is what has come from the doors in one interval, or the rates of that.
type sums struct {
	// offer is estimated from the frames that were checked, and backlogged is its part from sockets that hold more.
	offer, backlogged offer
	// read and missed are those of deskapi.Flow.
	read, missed float64
	// checked is a weight, and waited the seconds that each part of it spent at its door.
	checked, waited float64
	// chained is the part of checked that came in chains.
	chained float64
}

func (s *sums) check(cost float32, age time.Duration) {
	s.checked, s.waited = s.checked+float64(cost), s.waited+float64(cost)*age.Seconds()
}

// blend moves rates towards the sums of the time that has elapsed. They remember about a span.
func (s *sums) blend(latest sums, elapsed, span time.Duration) {
	var step float64
	followOver(&step, 1, elapsed, span)
	gain := step / elapsed.Seconds()
	s.offer = s.offer.plus(s.offer, -step).plus(latest.offer, gain)
	s.backlogged = s.backlogged.plus(s.backlogged, -step).plus(latest.backlogged, gain)
	move := func(rate *float64, sum float64) { *rate += sum*gain - *rate*step }
	move(&s.read, latest.read)
	move(&s.missed, latest.missed)
	move(&s.checked, latest.checked)
	move(&s.chained, latest.chained)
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

func (s *sums) mostlyChains() bool { return s.chained > s.checked/2 }

// offer returns the rates that are offered. Few frames are checked in a flood, and a level that followed their luck
// would swing. So the doors' count gives the rate, and the checked frames say what it consists of.
func (g *gauge) offer() offer {
	if g.wait() > doorWait && g.long.read > g.recent.read { // late doors read less, but no less is offered
		return g.offerOf(&g.long)
	}
	return g.offerOf(&g.recent)
}

func (g *gauge) offerOf(s *sums) offer {
	counted := s.drawn() * g.long.offer.all / g.long.drawn()
	return offer{}.plus(s.offer, min(max(counted/max(s.offer.all, 1), 1/trust), trust)*max(s.read/s.drawn(), 1))
}

// suddenOffer is like offer, for doors that are overrun. Such doors read no
// faster than they check, so a surge's size shows only once enough of it is
// refused. Until then, suddenOffer assumes a rate of up to feared.
func (g *gauge) suddenOffer(feared float64) offer {
	o, more := g.offer(), g.quick.backlogged
	if g.quick.read > g.recent.read {
		o = g.offerOf(&g.quick)
	}
	return o.plus(more, min(max(feared-o.all, 0)/max(more.all, 1), largeSurge))
}
