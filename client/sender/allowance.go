package sender

import (
	"math"
	"slices"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// In an overload each door gives the connection an allowance, and admits what keeps to it. The client holds all that
// it sends to one bucket: new calls, copies and cancels. What it holds back costs the operators nothing.

// A client takes no more calls of format 1 while it has had stalledCalls open, and no receipt, for protocol.MaxLag. All
// clients replay together after an outage, and many more would expire before their turn.
const stalledCalls = 10_000

// Allowance returns how much weight the client may send each second, or zero if there is no limit.
func (s *Sender) Allowance() float32 { return float32(s.bucket.Rate()) }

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
		s.bucket.SetRate(now.Sub(s.began), float64(s.vouched(func(l *link) float32 { return l.allowance })))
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

// allowsCalls charges for calls that are yet to be signed, and reports whether they may be.
func (s *Sender) allowsCalls(calls []protocol.UnsignedCall, urgent bool, now time.Time) bool {
	if s.bucket.Rate() == 0 {
		return true
	}
	var weight float32
	for _, call := range calls {
		weight += advice.WeighCall(len(call.Payload))
	}
	return s.allows(weight, urgent, advice.CallBurst, now)
}

// allowsItems is allowsCalls for the open ones among some items of a flight.
func (s *Sender) allowsItems(items []item, burst time.Duration, now time.Time) bool {
	if s.bucket.Rate() == 0 {
		return true
	}
	var weight float32
	var space [1]advice.Share
	for i := range items {
		if !items[i].ended {
			for _, share := range items[i].shares(space[:0]) {
				weight += share.Weight
			}
		}
	}
	f := items[0].flight
	return s.allows(weight, f.bundle != nil && advice.Urgent(f.lastExpiry), burst, now)
}

func (s *Sender) allows(weight float32, urgent bool, burst time.Duration, now time.Time) bool {
	if urgent {
		s.bucket.Force(now.Sub(s.began), float64(weight))
		return true
	}
	return s.bucket.Take(now.Sub(s.began), float64(weight), burst)
}

// holdBack ends what is not to be sent of a new flight that was signed elsewhere.
func (s *Sender) holdBack(f *Flight, now time.Time) {
	blocked := s.wouldGoStale((f.lastExpiry - f.born).Duration()) || s.stalled(f, now)
	for i := range f.items {
		if it := &f.items[i]; !it.ended && (blocked || !s.allowsItems(f.items[i:i+1], advice.CallBurst, now)) {
			s.end(it, Outcome{Err: ErrNotSent})
		}
	}
}

// stalled reports whether a new flight would only add to a backlog that does not move.
// Strangers must not be able to bring that about for each other.
func (s *Sender) stalled(f *Flight, now time.Time) bool {
	if s.open-f.calls() < stalledCalls {
		s.moved = now
	}
	return now.Sub(s.moved) > protocol.MaxLag.Duration() && !f.unasked && !s.config.IgnoreAdvice && !s.config.ForStrangers
}
