package sender

import (
	"time"

	"tidewater/protocol"
)

const (
	// A client that is cut off keeps outageCalls, whatever its window. All clients
	// replay together afterwards, and many more would expire before their turn.
	outageCalls = 10_000
	// A full window still lets a flight out each scoutEvery. Its receipt shows that the older ones are in no queue.
	scoutEvery = time.Second
)

// holdBack counts a new flight as open, and ends what is not to be sent of it.
func (s *Sender) holdBack(f *Flight, now time.Time) {
	stale, heeding := s.jammed || s.wouldGoStale(f), !s.config.IgnoreAdvice
	room := !heeding || s.config.ForStrangers || s.withinWindow(f, now)
	s.count(f, len(f.items))
	s.throttle.Overloaded = s.window.Overloaded()
	// One client may have many accounts. Its steady ones pass a window that
	// others have filled, since operators keep their rates, unless nothing is answered at all.
	moving := s.queue.counted == nil || now.Sub(s.queue.counted.awaited) < slowRetry
	at, advice := now.Sub(s.began), s.advice(now)
	passes := func(it *item) bool {
		// A repeat is free, or anyone who saw a transaction could use up its account's rate at a follower.
		if s.pending[it.id] != nil {
			return room
		}
		steady := s.throttle.Overloaded && s.throttle.Steady(at, it.tx)
		return (room || steady && moving) && s.throttle.Pass(at, advice, it.tx, &it.id)
	}
	for i := range f.items {
		if it := &f.items[i]; stale || heeding && !passes(it) {
			s.end(it, Outcome{Err: ErrNotSent})
		}
	}
}

// noteBusy tells the window of an item, once, when more nodes than can lie have said busy.
func (s *Sender) noteBusy(it *item, now time.Time) {
	f := it.flight
	if !it.busy && !s.config.ForStrangers && f.refusals != nil && occurrences(s.refusalsOf(it), protocol.CodeBusy) >= s.enough(f) {
		it.busy = true
		s.window.Busy(now.Sub(s.began))
	}
}

// withinWindow reports whether a new flight may be sent.
func (s *Sender) withinWindow(f *Flight, now time.Time) bool {
	s.setAside(now)
	open, waited := s.open-s.aside, time.Duration(0)
	if cutOff := s.source == nil || now.Before(s.heldUntil); cutOff && open < outageCalls {
		open = 0
	} else if first := s.queue.counted; first != nil {
		waited = now.Sub(first.awaited)
	}
	return s.window.Admit(now.Sub(s.began), len(f.items), open, waited) || now.Sub(s.queue.joined) > scoutEvery
}

// setAside takes out of the window the oldest flights that show no queue: they have lapsed, or a later one has its receipt.
func (s *Sender) setAside(now time.Time) {
	q := &s.queue
	for ; q.counted != nil; q.counted = q.counted.newer {
		switch f := q.counted; {
		case f.aside:
		case f.lapsed(s.Clock(now)), f.created.Before(s.answered):
			f.aside = true
			s.aside += f.open
		default:
			return
		}
	}
}
