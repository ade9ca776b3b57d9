package replica

import "time"

// allowance is a rate, and the burst that may be saved up.
type allowance struct{ perSecond, burst int }

// bucket meters use of an allowance. The zero value is full.
type bucket struct {
	used int
	at   time.Duration
}

// take spends cost if anything is left, so no single cost is too large.
func (b *bucket) take(a allowance, now time.Duration, cost int) bool {
	if earned := int(min(now-b.at, time.Minute).Seconds() * float64(a.perSecond)); earned > 0 {
		b.used, b.at = max(b.used-earned, 0), now
	}
	if b.used >= a.burst {
		return false
	}
	b.used += cost
	return true
}

// fine spends cost even if nothing is left, up to a debt of one burst.
func (b *bucket) fine(a allowance, now time.Duration, cost int) {
	b.take(a, now, 0)
	b.used = min(b.used+cost, 2*a.burst)
}

// ration is a bucket for a remedy that suits a trickle and worsens a flood. Once
// it runs dry it gives nothing for a while.
type ration struct {
	bucket
	dryUntil time.Duration
}

const drySpell = 4 * time.Second

func (r *ration) dry(now time.Duration) bool { return now < r.dryUntil }

func (r *ration) take(a allowance, now time.Duration, cost int) bool {
	if !r.dry(now) && !r.bucket.take(a, now, cost) {
		r.dryUntil = now + drySpell
	}
	return !r.dry(now)
}
