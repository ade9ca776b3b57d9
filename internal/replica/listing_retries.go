package replica

import (
	"time"

	"tidewater/internal/fifo"
	"tidewater/protocol"
)

// retries says when each run that waits to be relayed is prepared again. A run has the flag queued
// from add until end, and is meanwhile in one of the queues, or with the caller of takeDue.
type retries struct {
	first, again fifo.Queue[retry]          // each in order of due time
	queued       [protocol.MaxOperators]int // on each lane's account
}

type retry struct {
	sighting
	tries int
	due   time.Duration
}

// add takes a run that is not queued, unless its lane has maxRelays.
func (q *retries) add(seen sighting, due time.Duration) {
	if q.queued[seen.lane] < maxRelays {
		seen.run.Relay |= queued
		q.queued[seen.lane]++
		q.first.Push(retry{sighting: seen, due: due})
	}
}

// takeDue returns a retry that is due, which the caller must give to repeat or end. A run that is renewed starts its tries again.
func (q *retries) takeDue(now time.Duration) (next retry, due bool) {
	for _, queue := range [...]*fifo.Queue[retry]{&q.first, &q.again} {
		if queue.First() != nil && queue.First().due <= now {
			if later := queue.At(warmAhead); later != nil {
				later.run.WarmName()
				later.run.Warm()
			}
			if next = queue.Pop(); next.run.Relay&renewed != 0 {
				next.run.Relay, next.tries = next.run.Relay&^renewed, 0
			}
			return next, true
		}
	}
	return retry{}, false
}

func (q *retries) repeat(next retry, due time.Duration) {
	next.due = due
	q.again.Push(next)
}

func (q *retries) end(next retry) {
	if next.run.Relay&queued == 0 || q.queued[next.lane] == 0 {
		panic("replica: a relay ends that was not queued")
	}
	next.run.Relay &^= queued
	q.queued[next.lane]--
}

func (q *retries) forget() {
	for _, queue := range [...]*fifo.Queue[retry]{&q.first, &q.again} {
		for queue.Len() > 0 {
			q.end(queue.Pop())
		}
	}
}
