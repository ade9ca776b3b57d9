package lane

import (
	"time"

	"tidewater/internal/pool"
)

// A leader holds a lane whose tips made voters fetch to what a quorum acknowledges. That
// costs every client a network delay, and honest lanes stall voters now and then. So a hold
// is brief, and grows fourfold only if the lane does it again within relapse of its end.
const (
	firstHold   = 250 * time.Millisecond
	longestHold = 16 * time.Second
	relapse     = 2 * time.Second
)

// stalls is a leader's record of the voters that one lane kept waiting.
type stalls struct {
	askers          pool.Set
	since           time.Duration // when the first of them asked
	hold, heldUntil time.Duration
}

// Stalled notes that a voter had to fetch a lane's segments to judge a block.
func (l *Lanes) Stalled(lane, voter int) {
	s, now := &l.chains[lane].doubt.stalls, l.now.Since
	if now-s.since > time.Second {
		s.askers, s.since = pool.Set{}, now
	}
	s.askers.Add(voter)
	if s.askers.Len() <= l.g.F() || lane == l.self {
		return
	}
	switch {
	case s.hold == 0 || now > s.heldUntil+relapse:
		s.hold = firstHold
	case now > s.heldUntil:
		s.hold = min(4*s.hold, longestHold)
	}
	s.askers, s.since, s.heldUntil = pool.Set{}, now, now+s.hold
}
