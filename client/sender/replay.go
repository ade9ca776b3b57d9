package sender

import (
	"time"

	"tidewater/protocol/advice"
)

const (
	// A backlog is replayed at replaySpeed times the speed at which it was made. Any fixed
	// rate would be a flood from one client, and never let another catch up. After an outage
	// all clients replay together, into operators that admit little at first.
	replaySpeed    = 2
	maxReplayPause = 25 * time.Millisecond
	// A write of a replay stops at what its pause pays for, once it has leastReplayBytes.
	// Otherwise only the largest makers would be paced, and the rest of a crowd is a flood too.
	leastReplayBytes = 4 << 10
	// A replay slows, down to leastReplaySpeed, to keep each account to replayRate. Past its limit the
	// backlog would be refused, and any slower new calls would wait too long behind it.
	replayRate       = advice.AccountLimit * 3 / 4
	leastReplaySpeed = 1.5
	// It slows further, to mostReplayRate, if no account of the backlog was made faster than that. One
	// that was may have a larger reserved rate, and would never catch up.
	mostReplayRate = advice.AccountLimit * 9 / 10
	// The pace gives way where it would leave a transaction less than replayMargin to live.
	replayMargin = time.Second
)

// replay puts l's cursor back to the oldest flight.
func (l *link) replay() {
	l.cursor, l.replaying, l.weighed = l.sender.queue.oldest, true, false
	l.wake()
}

// pause returns the wait after a write of calls that took so long to make, and had so much weight of one account.
func (l *link) pause(weight float32, made time.Duration) time.Duration {
	if !l.weighed {
		l.weighed, l.modest = true, l.sender.modest()
	}
	pause := max(min(made/replaySpeed, maxReplayPause), min(timeFor(weight, replayRate), time.Duration(float64(made)/leastReplaySpeed)))
	if l.modest {
		return max(pause, timeFor(weight, mostReplayRate))
	}
	return pause
}

// modest reports whether each account's open calls were made at under mostReplayRate.
func (s *Sender) modest() bool {
	var weights tally
	for f := s.queue.oldest; f != nil; f = f.newer {
		weights.add(f.heaviestShare())
	}
	return timeFor(weights.heaviest.Weight, mostReplayRate) < s.queue.newest.created.Sub(s.queue.oldest.created)
}

func timeFor(weight float32, rate float64) time.Duration {
	return time.Duration(float64(weight) / rate * float64(time.Second))
}

func (l *link) paced() bool { return l.replaying && l.cursor.call > l.sender.rushed }

// rush lifts the pace of replays as far as the last flight that would expire for it.
func (s *Sender) rush(now time.Time) {
	var next *Flight
	for _, l := range s.links {
		if l.up && l.replaying && l.cursor != nil && (next == nil || l.cursor.call < next.call) {
			next = l.cursor
		}
	}
	clock := s.Clock(now)
	for f := next; f != nil; f = f.newer {
		if f.firstExpiry >= clock && f.firstExpiry < s.Clock(now.Add(f.created.Sub(next.created)/replaySpeed+replayMargin)) {
			s.rushed = max(s.rushed, f.call)
		}
	}
}
