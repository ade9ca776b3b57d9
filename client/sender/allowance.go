package sender

import (
	"math"
	"slices"
	"time"

	"tidewater/protocol"
)

// Allowance returns how much weight the client may send each second, or zero if there is no limit.
func (s *Sender) Allowance() float32 { return float32(s.restraint.bucket.Rate()) }

// Advised returns the rate that the nodes ask of each account of a client of 0.6.0, or zero while they shed nothing.
func (s *Sender) Advised(now time.Time) float32 {
	return s.vouched(func(l *link) float32 {
		if l.advising(now) {
			return l.advice
		}
		return 0
	})
}

// reviewAllowance follows an Allowance, or a change in the connections.
func (s *Sender) reviewAllowance(now time.Time) {
	if !s.config.IgnoreAdvice {
		s.restraint.allow(s.vouched(func(l *link) float32 { return l.allowance }), now)
	}
}

// vouched returns the lowest limit that enough nodes give, where zero is none. It takes f+1 operators, so
// that liars cannot hold the client back. Any number of relays may lie, so they must all agree.
func (s *Sender) vouched(limit func(*link) float32) float32 {
	var space [protocol.MaxOperators]float32
	limits, needed := space[:0], s.Vouchers()
	for _, l := range s.links {
		if rate := limit(l); l.up && rate > 0 && rate <= math.MaxFloat32 {
			limits = append(limits, rate)
		}
	}
	if s.config.Relayed {
		needed = max(s.up.count(), 1)
	}
	if len(limits) < needed {
		return 0
	}
	slices.Sort(limits)
	return limits[needed-1]
}

// shedding reports whether more nodes than can lie have lately said that they shed load. They advise for as long as they do.
func (s *Sender) shedding(now time.Time) bool {
	advisers := 0
	for _, l := range s.links {
		if l.up && l.advising(now) {
			advisers++
		}
	}
	return advisers >= s.Vouchers()
}
