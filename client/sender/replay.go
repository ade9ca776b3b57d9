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
	// Once a replay's write has leastReplayBytes, it takes only as many flights
	// as one pause covers. Otherwise small clients would not be paced, and
	// together they are a flood too.
	leastReplayBytes = 4 << 10
	// A replay slows, as far as leastReplaySpeed, to keep each account to
	// replayRate. Operators would refuse a replay that passed an account's limit,
	// and new calls would wait too long behind a slower one.
	replayRate       = advice.AccountLimit * 3 / 4
	leastReplaySpeed = 1.5
	// A replay slows further to keep to mostReplayRate, unless an account made
	// its calls faster. Such an account may have a larger reserved rate, and
	// would never catch up.
	mostReplayRate = advice.AccountLimit * 9 / 10
	// A replay does not pause if that would leave a transaction less than
	// replayMargin before its expiry.
	replayMargin = time.Second
)

// replay puts l's cursor back to the oldest flight.
func (l *link) replay() {
	l.cursor, l.replaying, l.weighed = l.sender.queue.oldest, true, false
	l.wake()
}

// pause returns the wait after a replay's write. made is the time over which
// its calls were made, and weight is that of their heaviest account.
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

// rush turns off pacing up to the last flight that pacing would bring too close
// to its expiry.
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
