package sender

import (
	"cmp"
	"slices"
	"time"

	"tidewater/protocol"
)

const (
	// A call is stale once it has waited to be written for one part in staleParts of its life.
	staleParts = 4
	// gaugeEvery is the time over which the connections' speed is measured.
	gaugeEvery = 2 * protocol.Heartbeat
)

// backlog measures what waits because the connections are too slow. The f
// slowest do not count, since their nodes get the calls from peers. A place is
// a count of bytes queued since the first call.
type backlog struct {
	place     int64 // of the first flight that waits
	replaying bool

	// speed is how fast place moved, in bytes a second, until it reached mark at
	// the time marked. It is valid if gauged is set.
	speed  float64
	gauged bool
	mark   int64
	marked time.Time
}

// gauge follows the backlog.
func (s *Sender) gauge(now time.Time) {
	b, l := &s.backlog, s.laggard()
	if l == nil || now.Before(s.heldUntil) || s.queue.total-l.cursor.place < writeBytes {
		*b = backlog{}
		return
	}
	b.place, b.replaying = l.cursor.place, l.replaying
	switch elapsed := now.Sub(b.marked); {
	case b.marked.IsZero() || b.place < b.mark:
		b.gauged, b.mark, b.marked = false, b.place, now
	case elapsed >= gaugeEvery:
		b.speed = float64(b.place-b.mark) / elapsed.Seconds()
		b.gauged, b.mark, b.marked = true, b.place, now
	}
}

// laggard returns the (f+1)-th slowest link, or the forwarding link. It returns
// nil if that link has nothing to write.
func (s *Sender) laggard() *link {
	var space [protocol.MaxOperators]*link
	behind, spared := space[:0], s.Vouchers()-1
	if s.config.Forward {
		spared = 0
	}
	for _, l := range s.links {
		if l.up && l.cursor != nil && (!s.config.Forward || l == s.source) {
			behind = append(behind, l)
		}
	}
	if len(behind) <= spared {
		return nil
	}
	slices.SortFunc(behind, func(a, b *link) int { return cmp.Compare(a.cursor.place, b.cursor.place) })
	return behind[spared]
}

// wouldGoStale reports whether a new flight with the given life could not be
// written in time. A replay is slow on purpose, so behind a replay the flight
// may wait its whole life.
func (s *Sender) wouldGoStale(life time.Duration) bool {
	b := &s.backlog
	if !b.gauged {
		return false
	}
	wait := max(life, gaugeEvery)
	if !b.replaying {
		wait /= staleParts
	}
	return float64(s.queue.total-b.place) > b.speed*wait.Seconds()
}
