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
	// maxCutback leaves a trickle, which shows when the demand has fallen.
	maxCutback = 0.98
	// The demand is taken to be at most hiddenTimes the most that was offered. So those who ignore
	// a cutback cannot push those who heed it below that part of their share.
	hiddenTimes = 2
	// heedQueue is how much the queue may grow while the doors wait for a cutback to show.
	heedQueue = 800 * time.Millisecond
)

// demand estimates what clients would offer with no cutback.
type demand struct {
	offer
	most float64 // the highest offer in this cutback
	// heard follows the cutback as the clients do, and shown as the measured offer does. Each has the usual part, and the rest.
	heard, shown [2]float64
	unheeded     time.Duration // the queue that an excess has lately added
}

// add takes the offer, and the cutback in force. While doors refuse, chains stop at their holes, so a low offer proves nothing.
func (d *demand) add(o offer, agreed protocol.Cutback, refusing bool, elapsed time.Duration) {
	for i, part := range [2]float32{agreed.Usual, agreed.Rest} {
		followOver(&d.heard[i], min(float64(part), maxCutback), elapsed, heedTime)
		follow(&d.shown[i], d.heard[i], elapsed)
	}
	if d.most = max(d.most, o.all); agreed.Rest == 0 {
		d.most = o.all
	}
	room := hiddenTimes*d.most - o.reserved
	usual := min(o.usual/(1-d.shown[0]), room)
	rest := min((o.all-o.reserved-o.usual)/(1-d.shown[1]), room-usual)
	latest := offer{all: o.reserved + usual + rest, reserved: o.reserved, usual: usual}
	if latest.all > d.all {
		d.offer = latest
	} else if !refusing {
		var step float64
		followOver(&step, 1, elapsed, smoothing*2/3)
		d.offer = d.plus(d.offer, -step).plus(latest, step)
	}
}

// cutback returns what leaves a rate of the demand.
func (d *demand) cutback(rate float64) protocol.Cutback {
	var l Level
	l.Usual, l.Rest = d.share(rate)
	return protocol.Cutback{Usual: min(1-l.chance(0, 1), maxCutback), Rest: min(1-l.Rest, maxCutback)}
}

// heeded reports whether clients may yet be cutting back, given how many times too much they offer.
func (d *demand) heeded(excess float64, elapsed time.Duration) bool {
	d.unheeded = min(max(d.unheeded+time.Duration((excess-1)*float64(elapsed)), 0), response)
	return d.unheeded < heedQueue
}

// cutBack sets the wish for a cutback that leaves a rate. It returns the rate for the doors, which is no limit while that may be enough.
func (c *Controller) cutBack(rate float64, elapsed time.Duration) float64 {
	offered, g := c.gauge.offer(), &c.governor
	c.demand.add(offered, c.level.Cutback, c.shut || c.level.Rest < 1, elapsed)
	if c.wish.Cutback = (protocol.Cutback{}); c.gauge.long.chained >= 1 {
		c.wish.Cutback = c.demand.cutback(max(rate*adviceShare, minRate))
	}
	heeded := c.demand.heeded(offered.all/max(rate*(1+ripple), g.capacity), elapsed)
	if heeded && c.gauge.mostlyChains() && c.admitting >= 1 && offered.all < g.limit && !g.overrunDoors() {
		return unlimited
	}
	return rate
}
