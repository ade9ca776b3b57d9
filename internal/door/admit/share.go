package admit

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/pass"
	"tidewater/protocol/advice"
)

const (
	// usualShare of the budget is the most that usual rates get, so that newcomers are never shut out.
	usualShare = 0.9
	// lightRate is the rate below which a connection is not worth a grant. Those are too many, and draw lots.
	lightRate = advice.LightRate
	// A connection that uses wanting of its grant is taken to want more.
	wanting = 0.6
	// smoothing is the time over which rates are averaged. It spans the pulses of trading flow.
	smoothing = 300 * time.Millisecond
	// The share rises by at most a factor of e in easing, or by a budget among the busy connections in a second.
	// So a flood which pauses does not return unchecked.
	easing = 250 * time.Millisecond
	// leastRate is the smallest share.
	leastRate = 0.01
	// leastPassed is the smallest part of passes' quotas, which may add up to far more than any network carries.
	leastPassed = 1e-9
)

// Level divides a budget. A connection is allowed its reserved rates, Usual times its usual rates, Passed times
// what its passes cover beyond those, and Share.
type Level struct {
	Usual, Passed, Share float64
}

// open limits no connection.
var open = Level{1, 1, unlimited}

// Sheds reports whether any connection is limited.
func (l Level) Sheds() bool { return l.Share < unlimited }

// within returns what both levels allow.
func (l Level) within(other Level) Level {
	return Level{min(l.Usual, other.Usual), min(l.Passed, other.Passed), min(l.Share, other.Share)}
}

func (l Level) allows(c *Connection) float64 {
	owed := float64(c.reserved) + l.Usual*float64(c.usual) + l.Passed*float64(c.passed)
	return max(owed, min(owed, leeway*float64(c.rate))*c.youth) + c.share(l.Share)
}

// Connection is what admission knows of one client's stream. It belongs to the Controller once it has been in a Frame.
type Connection struct {
	// Door and Stream say where its grants go. It gets none without a Door.
	Door   any
	Stream deskapi.Stream
	Source pass.Source

	began, at               time.Duration // of its first frame, and of its rate
	rate                    float32       // what it offers, over about a second
	usual, reserved, passed float32       // its part of its accounts' rates
	route                   route         // of its last frame
	uncovered               uncovered
	*busy                   // nil while it is light
}

// busy is the state of a connection that is heavy enough for a grant.
type busy struct {
	sent  float64 // since the last Observe
	using float64 // the rate of that
	// grant is what it was last told, or zero. granted is its mean, over the same time as the rate.
	grant, granted float64
	// metered is like the rate, but in grants, and only of what came while it had one.
	metered float64
	// youth makes up for a rate that has had under a second to build up.
	youth float64
}

// uses returns what a connection would send of an allowance.
func (d *demand) uses(c *Connection, allowance float64) float64 {
	if d.hidden || c.grant > 0 && float64(c.rate) > wanting*c.granted {
		return allowance
	}
	return min(c.using, allowance)
}

// light sums what light connections offer.
type light struct {
	reserved, usual, passed, rest float64
	// lots is what they get for each call a second of the share, until that is all of rest.
	lots float64
	// passing is the whole of their passes beyond their usual rates, of which they use passed.
	passing float64
}

// demand is what all connections offer.
type demand struct {
	busy        []*Connection
	light, sent [routes]light // rates, and the sums since the last Observe
	hidden      bool          // the doors are too late to pass on all that is offered
}

// note adds a connection to the busy ones, if it has become one and there is room.
func (d *demand) note(c *Connection) {
	if c.busy == nil && c.rate > lightRate && c.Door != nil && len(d.busy) < deskapi.MaxGrants {
		c.busy, d.busy = &busy{youth: 1}, append(d.busy, c)
	}
}

// measure turns the sums into rates, and returns all that is offered and the part of it within reserved and usual rates.
func (d *demand) measure(now, elapsed time.Duration) (offered, protected float64) {
	dt, quick, slow := elapsed.Seconds(), stride(elapsed, smoothing), stride(elapsed, time.Second)
	follow := func(mean *float64, sum float64) { *mean += (sum/dt - *mean) * quick }
	for route, sent := range d.sent {
		light := &d.light[route]
		follow(&light.reserved, sent.reserved)
		follow(&light.usual, sent.usual)
		follow(&light.passed, sent.passed)
		follow(&light.passing, sent.passing)
		follow(&light.rest, sent.rest)
		follow(&light.lots, sent.lots)
		offered, protected = offered+light.reserved+light.usual+light.passed+light.rest, protected+light.reserved+light.usual
	}
	clear(d.sent[:])
	d.busy = slices.DeleteFunc(d.busy, func(c *Connection) bool {
		follow(&c.using, c.sent)
		c.sent, c.granted = 0, c.granted+(c.grant-c.granted)*slow
		if c.fade(now); c.rate < lightRate/2 && (c.grant == 0 || float64(c.rate) < c.grant/4) {
			c.busy = nil
			return true
		}
		c.youth = 1 / stride(max(now-c.began, Interval), time.Second)
		offered, protected = offered+c.using, protected+min(c.using, float64(c.reserved+c.usual))
		return false
	})
	return offered, protected
}

func (c *Connection) fade(now time.Duration) {
	if now <= c.at {
		return
	}
	left := math.Exp((c.at - now).Seconds())
	if c.rate, c.at = c.rate*float32(left), now; c.busy != nil {
		c.metered *= left
	}
}

// stride returns how far a mean over a span moves to its latest value.
func stride[T time.Duration | float64](elapsed, span T) float64 {
	return -math.Expm1(-float64(elapsed) / float64(span))
}

// at returns what would be admitted at a level, of the calls that take each route.
func (d *demand) at(levels [routes]Level) (sums [routes]float64) {
	for route, l := range levels {
		light := &d.light[route]
		passed := min(l.Passed*light.passing, light.passed)
		sums[route] = light.reserved + l.Usual*light.usual + passed + min(l.Share*light.lots, light.rest+(1-l.Usual)*light.usual+light.passed-passed)
	}
	for _, c := range d.busy {
		sums[c.route] += d.uses(c, levels[c.route].allows(c))
	}
	return sums
}

// divide returns the level that admits a budget, given the last one. A level uses what at says of the budget.
func (d *demand) divide(budget float64, last Level, elapsed time.Duration, at func(Level) float64) Level {
	most := last.Share * math.Exp(elapsed.Seconds()/easing.Seconds())
	if budget < unlimited {
		most = max(most, last.Share+budget*elapsed.Seconds()/float64(1+len(d.busy)))
	}
	if whole := at(Level{1, 1, min(most, budget)}); whole <= budget && most > min(budget, whole, advice.AccountLimit) {
		return open
	}
	l := Level{1, 1, most}
	if budget == unlimited {
		return l
	}
	l.Usual = highest(leastRate, 1, func(usual float64) bool { return at(Level{usual, 0, 0}) <= usualShare*budget })
	l.Passed = highest(leastPassed, 1, func(passed float64) bool { return at(Level{l.Usual, passed, 0}) <= usualShare*budget })
	l.Share = highest(leastRate, min(most, budget), func(share float64) bool { return at(Level{l.Usual, l.Passed, share}) <= budget })
	return l
}

// highest returns about the highest number between two positive ones that fits, or the lower.
func highest(low, high float64, fits func(float64) bool) float64 {
	if fits(high) {
		return high
	}
	for high > 1.002*low {
		if middle := math.Sqrt(low * high); fits(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// Grants renews the allowances of one door's connections, and returns them. Call it once in each protocol.Heartbeat,
// and when the level begins to shed.
func (c *Controller) Grants(door any) (grants []deskapi.Grant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.demand.busy {
		switch level := c.levelOf(conn); {
		case conn.Door != door:
		case !c.holdsToPasses(conn) && !level.Sheds():
			conn.grant = 0
		default:
			conn.renew(level.allows(conn))
			grants = append(grants, deskapi.Grant{Stream: conn.Stream, Rate: float32(conn.grant), Limit: conn.uncovered.limit})
		}
	}
	return grants
}

func (c *Connection) renew(grant float64) {
	if c.grant == 0 {
		c.granted = max(grant, float64(c.rate))
	}
	c.grant = grant
}
