// Package budget meters what a peer or a client may make this node do. It has no clock:
// callers give the time since any fixed moment.
package budget

import (
	"time"

	"golang.org/x/time/rate"
)

// Rate is how much may be spent, and how much may be saved up.
type Rate struct{ PerSecond, Burst int }

// Meter is one account of spending at a Rate, which must be the same in every call.
// The zero value is full. It belongs to one goroutine.
type Meter struct{ limiter *rate.Limiter }

func moment(since time.Duration) time.Time { return time.Unix(0, 0).Add(since) }

// Left reports whether anything is left.
func (m *Meter) Left(now time.Duration) bool {
	return m.limiter == nil || m.limiter.TokensAt(moment(now)) >= 1
}

// Take spends cost if anything is left, so no single cost is too large.
func (m *Meter) Take(r Rate, now time.Duration, cost int) bool {
	left := m.Left(now)
	if left {
		m.Fine(r, now, cost)
	}
	return left
}

// Fine spends cost even if nothing is left, up to a debt of one burst.
func (m *Meter) Fine(r Rate, now time.Duration, cost int) {
	if m.limiter == nil {
		m.limiter = rate.NewLimiter(rate.Limit(r.PerSecond), r.Burst)
	}
	at := moment(now)
	m.limiter.ReserveN(at, min(cost, r.Burst, r.Burst+int(m.limiter.TokensAt(at))))
}

// Ration is a Meter for a remedy that suits a trickle and worsens a flood. Once
// it runs dry it gives nothing for a while.
type Ration struct {
	meter    Meter
	dryUntil time.Duration
}

const drySpell = 4 * time.Second

// Take is Meter.Take.
func (r *Ration) Take(rate Rate, now time.Duration, cost int) bool {
	if now >= r.dryUntil && !r.meter.Take(rate, now, cost) {
		r.dryUntil = now + drySpell
	}
	return now >= r.dryUntil
}
