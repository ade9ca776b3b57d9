package sender

import (
	"math"
	"slices"
	"time"

	"tidewater/protocol"
)

// advice returns how many transactions a second the nodes ask of each account, or
// infinity. Operators must be f+1 to lower it, so that liars cannot hold the client
// back; relays come with no such bound, and must all agree.
func (s *Sender) advice(now time.Time) float64 {
	var space [protocol.MaxOperators]float64
	rates, speaking := space[:0], 0
	for _, l := range s.links {
		if l.speaking(now) {
			if speaking++; l.advising(now) {
				rates = append(rates, float64(l.advice))
			}
		}
	}
	needed := s.Vouchers()
	if s.config.Relayed {
		needed = max(speaking, 1)
	}
	if len(rates) < needed {
		return math.Inf(1)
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
