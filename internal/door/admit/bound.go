package admit

import (
	"cmp"

	"tidewater/internal/core/backlog"
)

// windowShare is how full the agreed level lets the lane's window get. Windows fill at different
// moments, so what a full one refuses other operators may admit.
const windowShare = 0.85

// bound returns the most that may be admitted, whatever the governor believes, and what that is while the window is full.
// A light load goes on then. So do usual rates in a flood, for as long as the feed carries a third as much.
func (g *governor) bound(w backlog.State, o offer) (most, least float64) {
	if w.Limit == 0 {
		return unlimited, unlimited
	}
	least = max(min(g.spared(o, (o.reserved+o.usual)*(1+2*ripple)/usualShare, w.Rate), 3*w.Rate), minRate)
	// Room is given out slowly, since clients go on sending for heedTime after it is gone.
	room := windowShare*w.Limit - w.Waiting
	most = w.Rate + min(room/(2*smoothing).Seconds(), room/smoothing.Seconds())
	return max(min(most, cmp.Or(w.Pace, most)), least), least
}

// chainShare of what has lately become final stays open to chains on full processors. The backlog still shrinks at that rate.
const chainShare = 0.7

// keptForChains returns the rate below which a cut would do more harm than good. However short it is, it holes the chains that it
// refuses, and all that they send for the next 4 s is checked in vain. Full processors would then be cut back again for that work.
func (c *Controller) keptForChains(w backlog.State) float64 {
	if !c.governor.full() || !c.gauge.long.mostlyChains() {
		return 0
	}
	return chainShare * w.Mean
}

// raise has a level admit at least a rate of an offer.
func (l *Level) raise(o offer, rate float64) {
	if usual, rest := o.share(rate); rate > 0 {
		l.Usual, l.Rest = max(l.Usual, usual), max(l.Rest, rest)
	}
}

// inForce returns the level that frames are judged by. No poll can lift that of a full window.
func (c *Controller) inForce() Level {
	level := c.level
	if c.admitted >= c.room {
		level.Usual, level.Rest = min(level.Usual, c.full.Usual), min(level.Rest, c.full.Rest)
	}
	return level
}
