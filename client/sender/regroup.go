package sender

import "time"

// After an outage, connections return one by one. If the first got the backlog
// at once, its operator would see the calls early, and the others would get
// them by relay, sometimes swapped. So a client that has lost most operators
// writes to none until all but f are ready, or regroupWait has passed. It waits
// for them to be ready because starting operators would each refuse a different
// part of the backlog.
const regroupWait = time.Second

// regroup follows a change in the number of connections, or of those that are ready.
func (s *Sender) regroup(change int, now time.Time) {
	f, connected := s.genesis.F(), s.up.count()
	switch {
	case s.config.Forward:
	case change > 0 && connected == 1:
		for _, l := range s.links {
			s.transport.Redial(l.number)
		}
		s.holdWrites(now)
	case change != 0 && connected == 2*f && s.regrouped: // once, or liars could renew the wait by coming and going
		s.holdWrites(now)
	case !s.regrouped && s.view.ready >= len(s.links)-f:
		s.heldUntil, s.regrouped = time.Time{}, true
		s.wakeLinks()
	}
}

func (s *Sender) holdWrites(now time.Time) {
	if len(s.links) > 1 {
		s.heldUntil, s.regrouped = now.Add(regroupWait), false
	}
}

// resumeWrites ends a wait that has run out.
func (s *Sender) resumeWrites(now time.Time) {
	if !s.heldUntil.IsZero() && !now.Before(s.heldUntil) {
		s.heldUntil = time.Time{}
		s.wakeLinks()
	}
}

func (s *Sender) wakeLinks() {
	for _, l := range s.links {
		l.wake()
	}
}
