package catchup

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// The boost falls faster than it rises, since a queue is noticed late. One that goes unused halves in boostLasts.
	boostDoubles, boostHalves, boostLasts = time.Second / 2, time.Second / 4, time.Second
	// maxBoost is beyond any disk.
	maxBoost = 64
)

// pace finds what the links can carry of old data, as a multiple of the least rates. It
// rises for as long as it is the limit and no queue builds up, and otherwise falls.
type pace struct {
	free    atomic.Bool
	limited atomic.Bool   // It has been the limit since the last steering.
	extra   atomic.Uint64 // The bits of a float64: the boost less one.
	steered time.Duration
	// bindsUntil outlasts the pause of a peer that was told to wait.
	bindsUntil time.Duration
}

// SetLinksFree says whether the links to the peers are without queues. It takes no lock.
func (s *Service) SetLinksFree(free bool) { s.pace.free.Store(free) }

func (p *pace) boost() float64 { return 1 + math.Float64frombits(p.extra.Load()) }

// allows reports whether a bucket is out of debt, at a boosted rate.
func (p *pace) allows(now time.Duration, b *bucket, least int) bool {
	rate := float64(least) * p.boost()
	open := b.open(now, rate)
	if b.tokens < rate/8 { // Half of it is used, so it will soon hold something back.
		p.limited.Store(true)
	}
	return open
}

// steer raises the boost only while it binds, so that a new hole never starts with a rush.
// A refill that is paused may be why its node fell behind, so the boost then falls fastest.
func (p *pace) steer(now time.Duration, paused bool) {
	elapsed, boost := float64(min(now-p.steered, boostHalves)), p.boost()
	if p.limited.Swap(false) {
		p.bindsUntil = now + 2*busyPause
	}
	switch {
	case paused:
		boost /= math.Exp2(2 * elapsed / float64(boostHalves))
	case !p.free.Load():
		boost /= math.Exp2(elapsed / float64(boostHalves))
	case now < p.bindsUntil:
		boost = min(boost*math.Exp2(elapsed/float64(boostDoubles)), maxBoost)
	default:
		boost /= math.Exp2(elapsed / float64(boostLasts))
	}
	p.steered = now
	p.extra.Store(math.Float64bits(max(boost, 1) - 1))
}

// bucket is a rate limit that may run into debt, as a cost is known only afterwards.
type bucket struct {
	tokens float64
	filled time.Duration
}

// open refills the bucket, to at most a quarter second's worth, and reports
// whether it is out of debt.
func (b *bucket) open(now time.Duration, rate float64) bool {
	if now > b.filled {
		b.tokens, b.filled = min(rate/4, b.tokens+(now-b.filled).Seconds()*rate), now
	}
	return b.tokens >= 0
}
