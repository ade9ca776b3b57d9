package sender

import (
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

const (
	// A client that is cut off keeps outageCalls, whatever its window. All clients
	// replay together afterwards, and many more would expire before their turn.
	outageCalls = 10_000
	// A full window still lets a flight out each scoutEvery. Its receipt shows that the older ones are in no queue.
	scoutEvery = time.Second
)

// holdBack ends what is not to be sent of a new flight.
func (s *Sender) holdBack(f *Flight, now time.Time) {
	s.count(f, -f.open) // the window is asked about what was open before it
	g := s.gate(f.calls(), (f.lastExpiry - f.born).Duration(), now)
	s.count(f, f.open)
	var space [1]advice.Share
	for i := range f.items {
		it := &f.items[i]
		if it.ended {
			continue
		}
		// A repeat is free, or anyone who saw a transaction could use up its account's rate at a follower.
		repeat := s.pending[it.id] != nil
		if repeat && (g.stale || !g.room) || !repeat && !s.passes(&g, advice.Lot(&it.id), it.shares(space[:0])) {
			s.end(it, Outcome{Err: ErrNotSent})
		}
	}
}

// gate is what new calls must pass at one moment.
type gate struct {
	at     time.Duration
	advice float64
	stale  bool // they could not be written in time
	room   bool // the window has some
	moving bool // calls are being answered
}

// gate tells the window of so many new calls, which have so long a life.
func (s *Sender) gate(calls int, life time.Duration, now time.Time) gate {
	g := gate{at: now.Sub(s.began), advice: s.advice(now), stale: s.wouldGoStale(life)}
	g.room = s.config.IgnoreAdvice || s.config.ForStrangers || s.withinWindow(calls, now)
	g.moving = s.queue.counted == nil || now.Sub(s.queue.counted.awaited) < slowRetry
	s.throttle.Overloaded = s.window.Overloaded()
	return g
}

// passes reports whether to send calls that go together or not at all.
func (s *Sender) passes(g *gate, lot uint32, shares []advice.Share) bool {
	if g.stale || s.config.IgnoreAdvice {
		return !g.stale
	}
	// In an overload, steady accounts may pass a window that the client's other
	// accounts have filled, since operators keep admitting them. That stops if no
	// receipts come at all.
	steady := s.throttle.Overloaded
	for _, share := range shares {
		steady = s.throttle.Overloaded && s.throttle.Steady(g.at, share) && steady
	}
	return (g.room || steady && g.moving) && s.throttle.PassAll(g.at, g.advice, lot, shares...)
}

// noteBusy tells the window of an item, once, when more nodes than can lie have said busy.
func (s *Sender) noteBusy(it *item, now time.Time) {
	f := it.flight
	if f.bundle != nil && (f.bundle.chain != nil || !s.widely(f, it.shedders)) {
		return // a chain has no window, and what some admit will be ordered
	}
	if !it.busy && !s.config.ForStrangers && f.refusals != nil && occurrences(s.refusalsOf(it), protocol.CodeBusy) >= s.enough(f) {
		it.busy = true
		for range f.width() {
			s.window.Busy(now.Sub(s.began))
		}
	}
}

// withinWindow reports whether a new flight may be sent.
func (s *Sender) withinWindow(calls int, now time.Time) bool {
	s.window.SetTick(s.genesis.Latest().Params.Tick.Duration())
	s.setAside(now)
	open, waited := s.open-s.aside, time.Duration(0)
	switch cutOff, first := s.source == nil || now.Before(s.heldUntil) || s.changingDoors(now), s.queue.counted; {
	case cutOff && open < outageCalls:
		open, s.unreached = 0, now
	case first == nil:
	case cutOff:
		waited = now.Sub(first.awaited)
	default:
		waited = min(now.Sub(first.awaited), now.Sub(s.unreached))
	}
	return s.window.Admit(now.Sub(s.began), calls, open, waited) || now.Sub(s.queue.joined) > scoutEvery
}

// changingDoors reports whether doors that the client is about to leave put more than f nodes out of its reach. Its calls are then in no queue.
func (s *Sender) changingDoors(now time.Time) bool {
	out, leaving := 0, false
	for _, l := range s.links {
		if !l.up || !l.speaking(now) && !l.strained(now) {
			out++
			leaving = leaving || s.transport.HasOtherDoor(l.number)
		}
	}
	return leaving && out > s.genesis.F() && !s.window.Overloaded()
}

// setAside takes out of the window the oldest flights that show no queue: they have lapsed, or a later one has its receipt.
func (s *Sender) setAside(now time.Time) {
	q := &s.queue
	for ; q.counted != nil; q.counted = q.counted.newer {
		switch f := q.counted; {
		case f.aside:
		case f.lapsed(s.Clock(now)), f.created.Before(s.answered) && !f.inLine():
			f.aside = true
			s.aside += f.calls()
		default:
			return
		}
	}
}
