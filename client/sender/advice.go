package sender

import (
	"math"
	"slices"
	"time"

	"tidewater/protocol"
)

// Advised returns what the nodes ask of clients, or zeros while they shed nothing.
func (s *Sender) Advised(now time.Time) (rate float32, cutback protocol.Cutback) {
	if advised := s.advice(now); !math.IsInf(advised, 1) {
		return float32(advised), s.cutback(now)
	}
	return 0, cutback
}

// advice returns how many transactions a second the nodes ask of each account, or infinity.
func (s *Sender) advice(now time.Time) float64 {
	return s.advised(now, func(l *link) float32 { return l.advice })
}

// A node that has been silent for cutbackLife sends this client no heartbeats, so its cutback may have ended.
const cutbackLife = protocol.SlowHeartbeat * 3 / 2

// cutback returns what the nodes ask of the client's chains.
func (s *Sender) cutback(now time.Time) protocol.Cutback {
	if !s.shedding(now) {
		return protocol.Cutback{}
	}
	part := func(of func(*link) float32) float32 {
		return float32(max(-s.advised(now, func(l *link) float32 {
			if l.silence(now) >= cutbackLife {
				return 0
			}
			return -of(l)
		}), 0))
	}
	return protocol.Cutback{Usual: part(func(l *link) float32 { return l.cutback.Usual }), Rest: part(func(l *link) float32 { return l.cutback.Rest })}
}

// evenLot returns lots that step by the golden ratio. So a deep cutback leaves no long gaps by chance.
func (s *Sender) evenLot() uint32 {
	s.lastLot += 0x9e3779b9
	return s.lastLot
}

// advised returns the lowest limit that enough nodes advise, or infinity. It
// takes f+1 operators, so that liars cannot hold the client back. Any number of
// relays may lie, so they must all agree.
func (s *Sender) advised(now time.Time, limit func(*link) float32) float64 {
	var space [protocol.MaxOperators]float64
	rates, speaking := space[:0], 0
	for _, l := range s.links {
		if l.speaking(now) {
			if speaking++; l.advising(now) {
				rates = append(rates, float64(limit(l)))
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
