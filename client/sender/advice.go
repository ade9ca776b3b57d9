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

// withinWindow reports whether a new flight may be sent. A client that is cut off keeps all
// calls, since its wait says nothing about the network.
func (s *Sender) withinWindow(f *Flight, now time.Time) bool {
	if s.source == nil || now.Before(s.heldUntil) {
		return true
	}
	var waited time.Duration
	if oldest := s.queue.oldest; oldest != nil {
		waited = now.Sub(oldest.awaited)
	}
	return s.window.Admit(now.Sub(s.began), len(f.items), s.open-s.unasked, waited)
}

// holdBack ends a new flight for which the window has no room, or else its items that are over their
// accounts' usual rates plus the advice.
func (s *Sender) holdBack(f *Flight, room bool) {
	if s.config.IgnoreAdvice {
		return
	}
	if !room {
		for i := range f.items {
			s.end(&f.items[i], Outcome{Err: ErrNotSent})
		}
		return
	}
	advice := s.advice(f.created)
	for i := range f.items {
		// A repeat is free, or anyone who saw a transaction could use up its account's rate at a follower.
		if it := &f.items[i]; s.pending[it.id] == nil && !s.throttle.Pass(f.created.Sub(s.began), advice, it.tx, &it.id) {
			s.end(it, Outcome{Err: ErrNotSent})
		}
	}
}
