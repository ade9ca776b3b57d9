// Package budget meters what a peer or a client may make this node do. It has no clock:
// callers give the time since any fixed moment.
package budget

import "time"

// Rate is how much may be spent, and how much may be saved up.
type Rate struct{ PerSecond, Burst int }

// Meter is one account of spending at a Rate, which must be the same in every call.
// The zero value is full. It belongs to one goroutine.
type Meter struct {
	rate  Rate
	spent float64 // and not yet earned back, as of at
	at    time.Duration
}

func (m *Meter) spentAt(now time.Duration) float64 {
	return max(m.spent-max(now-m.at, 0).Seconds()*float64(m.rate.PerSecond), 0)
}

// Left reports whether anything is left.
func (m *Meter) Left(now time.Duration) bool {
	return m.rate == Rate{} || m.spentAt(now)+1 <= float64(m.rate.Burst)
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
	*m = Meter{r, min(m.spentAt(now)+float64(min(cost, r.Burst)), float64(2*r.Burst)), now}
}

// Ration is a Meter that, once it runs dry, refuses everything for drySpell.
// Use it for remedies that help with a little trouble but make a lot of trouble
// worse.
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
