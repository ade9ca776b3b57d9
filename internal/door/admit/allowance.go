package admit

import (
	"math"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// A lot would punch holes in a chain of bundles, and all that follows a hole is stuck. So a bundle that names a
// predecessor draws none. It earns its chance of its cost for its connection, which spends that on its oldest bundles.
// A chain thus gets what lots would have given it, in order. That needs a client with a window: see chains.go.

const (
	// allowanceSpan is how long an Allowance remembers, and about the longest wait that is worth its while.
	allowanceSpan = 2 * time.Second
	// burst is how far a connection may run ahead of its usual rate. It spans the pulses of trading flow.
	burst = (hardLimit - 1) * 1000 * time.Millisecond
)

// Share is what Judge makes of a paced bundle.
type Share struct {
	cost float64
	// earned is what lots would admit of that, and usual the part of it that is owed to usual and reserved rates.
	earned, usual float64
	limited       bool // one of its accounts is over its limit
	fresh         bool
}

// Allowance paces one connection's bundles. The zero value is ready for use.
type Allowance struct {
	credit float64
	// earned and usual are sums of its shares, which fade over allowanceSpan.
	earned, usual float64
	// ahead is how much of its usual rate it has earned before the time.
	ahead       float64
	waiting     float64 // the cost of what has earned, and neither paid nor left
	at, limited time.Duration
	open        bool // nothing need wait for load
}

// Advance moves the time on. A client that stops to wait for its queue earns no more, so its usual rate goes on for a while.
func (a *Allowance) Advance(now time.Duration, level Level) {
	if now > a.at {
		faded := -math.Expm1((a.at - now).Seconds() / allowanceSpan.Seconds())
		a.ahead -= a.usual * faded
		a.credit, a.ahead = min(a.credit-min(a.ahead, 0), max(a.credit, a.waiting)), max(a.ahead, 0)
		a.at, a.earned, a.usual = now, a.earned*(1-faded), a.usual*(1-faded)
	}
	a.open = level.Rest >= 1
}

func (a *Allowance) usualIn(span time.Duration) float64 {
	return a.usual * float64(span) / float64(allowanceSpan)
}

// Earn takes a bundle that has just come. Pay or Drop must follow in the end.
func (a *Allowance) Earn(s Share) {
	a.credit, a.waiting, a.earned, a.usual = a.credit+s.earned, a.waiting+s.cost, a.earned+s.earned, a.usual+s.usual
	a.ahead = min(a.ahead, a.usualIn(Interval)) + s.usual
	if s.limited {
		a.limited = a.at + burst
	}
}

// Pay reports whether a bundle may go on, and then charges for it. A connection with a usual rate may go one bundle into debt.
// One that passes the queue, as a cancel does that follows its order alone, may go further than the queue ever does.
func (a *Allowance) Pay(s Share, passing bool) bool {
	slack := lightRate + a.usualIn(burst)
	if passing {
		slack *= 2
	}
	switch {
	case a.open && a.at >= a.limited:
		a.credit = s.cost
	case a.open && !s.limited: // it has earned its cost, and another account's debt is not its own
	case a.credit+slack < s.cost-min(s.cost, a.usualIn(time.Second)):
		return false
	}
	a.credit -= s.cost
	a.Drop(s)
	return true
}

// Drop forgets a bundle that will not pay. No credit is saved up beyond what waits.
func (a *Allowance) Drop(s Share) {
	a.waiting = max(a.waiting-s.cost, 0)
	a.credit = min(a.credit, a.waiting)
}

// Full reports whether more waits than could go on before it is stale.
func (a *Allowance) Full() bool { return a.waiting > lightRate+a.earned*fullAt }

var drain, fullAt = float32(Knob("DRAIN", 1.2)), Knob("FULL", 0.7)

// Passed takes the shares that have been paid for, which only now count as admitted.
func (c *Controller) Passed(shares []Share) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range shares {
		if s.fresh {
			c.count, c.admitted = c.count+1, c.admitted+s.cost
		}
	}
}

// shareOut is judgeFrame for a paced bundle. What is a little over its account's limit waits too, and only the rest draws a lot.
func (c *Controller) shareOut(id *protocol.ID, claims []claim, code *protocol.Code, f *Frame) {
	if !claims[0].open {
		return
	}
	s, mesh, sending := Share{fresh: claims[0].fresh}, 1-f.Sifted, &c.accounts.sending
	for i := range claims {
		claim := &claims[i]
		rate, limit := c.offered(claim)
		if rate > hardLimit*limit && draw(c.level.Salt, id) >= hardLimit*limit/rate || claim.tally.admitted*sending.perUnit > hardLimit*limit {
			*code = protocol.CodeRateLimited
		}
		within := min(limit/rate, 1)
		chance, usual := c.meter(claim, min(rate, limit), within/mesh)
		if f.Chosen {
			chance = min(chance/deskapi.LeastMesh, 1) * drain
		}
		earning := claim.cost * max(within, 1/hardLimit)
		s.cost, s.earned, s.usual, s.limited = s.cost+float64(claim.cost), s.earned+float64(earning*chance), s.usual+float64(earning*usual), s.limited || within < 1
	}
	if s.fresh {
		c.sums.check(float32(s.cost), f.Age)
	}
	if c.shut && *code == 0 {
		*code = protocol.CodeBusy
	}
	for i := range claims {
		if claim := &claims[i]; claim.owed && *code == 0 {
			claim.tally.admitted += claim.weight * sending.unit
		}
	}
	f.Share = s
}
