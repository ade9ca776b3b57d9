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

// reviewAllowance follows an Allowance, an Advice, or a change in the connections.
//
// A client that forwards gets an allowance from only one node. It takes that one's word while enough
// others shed load too, but for no less than they advise, which is what they would give a newcomer.
func (s *Sender) reviewAllowance(now time.Time) {
	rate := s.vouched(func(l *link) float32 { return l.allowance })
	if source := s.source; rate == 0 && s.config.Forward && source != nil && limits(source.allowance) {
		if least := s.Advised(now); least > 0 {
			rate = max(source.allowance, least)
		}
		s.Refresh(now) // the others do not speak unasked
	}
	if !s.config.IgnoreAdvice {
		s.restraint.allow(rate, now)
	}
}

// whyHeldBack returns the error of a call that is not sent. It names the limit on passes, if that is why most nodes give an allowance.
func (s *Sender) whyHeldBack() error {
	var space [protocol.MaxOperators]protocol.Code
	codes := space[:0]
	for _, l := range s.links {
		if l.up && limits(l.allowance) {
			codes = append(codes, l.limit)
		}
	}
	if code := Commonest(codes); code.OfPasses() {
		return NotSent(code.Err())
	}
	return ErrNotSent
}

func limits(rate float32) bool { return rate > 0 && rate <= math.MaxFloat32 }

// vouched returns the lowest limit that enough nodes give, where zero is none. It takes f+1 operators, so
// that liars cannot hold the client back. Any number of relays may lie, so they must all agree.
func (s *Sender) vouched(limit func(*link) float32) float32 {
	var space [protocol.MaxOperators]float32
	rates, needed := space[:0], s.Vouchers()
	for _, l := range s.links {
		if rate := limit(l); l.up && limits(rate) {
			rates = append(rates, rate)
		}
	}
	if s.config.Relayed {
		needed = max(s.up.count(), 1)
	}
	if len(rates) < needed {
		return 0
	}
	slices.Sort(rates)
	return rates[needed-1]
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
