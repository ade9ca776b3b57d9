package admit

import (
	"time"

	"tidewater/protocol"
)

// Refusals cannot steer chains. One that loses its lot stops, and then tries until it wins, so the level swings, and each
// swing splits the operators. Busy clients are therefore asked to cut back before they sign, and the doors wait
// to see whether they do. journal/cutting-back.md has the measurements.

const (
	// heedTime is how long a cutback takes to reach the clients and come back in their calls.
	heedTime = protocol.Heartbeat + Interval
	// demandSpan is the time over which the demand is averaged. It is twice the longest that a cutback takes to show.
	demandSpan = 5 * protocol.Heartbeat
	// leadShare of a correction that has yet to show is counted as made. With none the rate swings by half.
	leadShare = 0.8
	// maxCutback leaves a trickle, which shows when the demand has fallen.
	maxCutback = 0.98
	// The demand is taken to be at most hiddenTimes the most that was offered. So those who ignore
	// a cutback cannot push those who heed it below that part of their share.
	hiddenTimes = 2
	// heedQueue is how much the queue may grow while the doors wait for a cutback to show.
	heedQueue = 800 * time.Millisecond
)

// demand estimates what clients would offer with no cutback. It divides the mean offer by the mean share that was
// left, so it does not matter how late clients heed one.
type demand struct {
	offered offer
	wanted  offer   // the estimate in use, which falls only slowly while a queue stands
	most    float64 // the highest offer in this cutback
	// heard follows the cutback as the clients do, and shown as offered does. Each has the usual part, and the rest.
	heard, shown [2]float64
	unheeded     time.Duration // the queue that an excess has lately added
	owed         float64       // how far above the capacity the last few cutbacks have aimed
}

// add takes the offer, and the cutback in force.
func (d *demand) add(o offer, agreed protocol.Cutback, elapsed time.Duration) {
	if agreed.Rest == 0 && d.shown[1] < margin {
		d.offered, d.most, d.heard, d.shown = o, o.all, [2]float64{}, [2]float64{}
		return
	}
	var step float64
	followOver(&step, 1, elapsed, demandSpan)
	d.offered, d.most = d.offered.plus(d.offered, -step).plus(o, step), max(d.most, o.all)
	for i, part := range [2]float32{agreed.Usual, agreed.Rest} {
		followOver(&d.heard[i], min(float64(part), maxCutback), elapsed, heedTime+smoothing)
		d.shown[i] += (d.heard[i] - d.shown[i]) * step
	}
}

func (d *demand) estimate() offer {
	o := d.offered
	room := max(hiddenTimes*d.most-o.reserved, 0)
	usual := min(o.usual/(1-d.shown[0]), room)
	rest := min((o.all-o.reserved-o.usual)/(1-d.shown[1]), room-usual)
	return offer{all: o.reserved + usual + rest, reserved: o.reserved, usual: usual}
}

// lead returns the rate to aim at. The governor's rate corrects a backlog, which lacks the calls that earlier cutbacks will let through.
func (d *demand) lead(rate, capacity float64, elapsed time.Duration) float64 {
	all := d.estimate().all
	if rate >= all && d.shown[1] == 0 {
		d.owed = 0
		return rate
	}
	aim := max(rate-leadShare*d.owed, 0)
	follow(&d.owed, min(aim, all)-capacity, elapsed)
	return aim
}

// cutback returns what leaves a rate of a demand.
func (o offer) cutback(rate float64) protocol.Cutback {
	var l Level
	l.Usual, l.Rest = o.share(rate)
	return protocol.Cutback{Usual: min(1-l.chance(0, 1), maxCutback), Rest: min(1-l.Rest, maxCutback)}
}

// heeded reports whether clients may yet be cutting back, given how many times too much they offer.
// A flood would fill the queue before any could.
func (d *demand) heeded(excess float64, elapsed time.Duration) bool {
	d.unheeded = min(max(d.unheeded+time.Duration((excess-1)*float64(elapsed)), 0), response)
	return max(d.unheeded, time.Duration((excess-1)*float64(heedTime))) < heedQueue
}

// aim returns the rate that a cutback should leave, given the governor's.
func (d *demand) aim(g *governor, rate float64, elapsed time.Duration) float64 {
	aim := d.lead(rate, g.capacity, elapsed)
	if g.lumpy || rate < g.capacity/3 { // the governor then corrects little, or is braking
		aim = rate
	}
	if g.lumpy { // a cutback splits no operators, so it can work a queue off
		aim *= min(max(1-(g.samples.last().queue-g.excused-targetWait.Seconds())/g.response().Seconds(), 0.5), 1)
	}
	return max(aim, minRate)
}

// cutBack sets the wish for a cutback that leaves a rate. It returns the rate for the doors, which is no limit while that may be enough.
func (c *Controller) cutBack(rate, bound float64, elapsed time.Duration) float64 {
	offered, g := c.gauge.offer(), &c.governor
	rate = min(rate, bound)
	c.demand.add(offered, c.level.Cutback, elapsed)
	if g.trial > smoothing && offered.all < min(g.capacity, bound)*2/3 { // the surge is over, and those who ignored the cutback would keep it up
		followOver(&c.demand.most, 0, elapsed, response/2)
	}
	var wanted offer
	if c.gauge.long.chained >= 1 {
		wanted = c.demand.estimate()
	}
	// A chain that is late or has a hole offers nothing for a while, and then all at once.
	if g.standing > 0 && wanted.all < c.demand.wanted.all {
		var step float64
		if c.level.Rest >= 1 && g.capacity/2 < offered.all && offered.all < leastShare*g.capacity { // chains flow, and are cut back too far
			followOver(&step, 1, elapsed, recall)
		}
		wanted = c.demand.wanted.plus(c.demand.wanted, -step).plus(wanted, step)
	}
	c.demand.wanted = wanted
	c.wish.Cutback, g.demand = wanted.cutback(c.demand.aim(g, rate, elapsed)), wanted.all

	carried := g.samples.last().carried
	excess := offered.all / max(min(rate*(1+ripple), offered.all), min(g.capacity, max(bound, carried)), minRate)
	if g.overrun > 0 { // it hides in the sockets
		excess = max(excess, 2)
	}
	safe := min(offered.all, c.gauge.offerOf(&c.gauge.quick).all) < min(max(g.limit, carried), max(bound, largeSurge*carried)) // or the backlog, at least, is not growing
	hopeful := c.gauge.recent.mostlyChains() && offered.unheeding < g.capacity                                                 // a crowd does not cut back
	// Doors that cannot catch up would soon refuse by themselves. They would differ, and have to fetch what others took.
	swamped := g.overrun > 0 && g.full()
	if c.demand.heeded(excess, elapsed) && hopeful && c.admitting >= 1 && safe && !swamped {
		return unlimited
	}
	return rate
}
