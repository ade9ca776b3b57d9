package node

import (
	"slices"
	"sync"

	"tidewater/protocol"
)

// awaitFrames holds a link until the pool has the frames that its segment can be expected to name.
//
// Only the replica's goroutine puts frames in the pool. Once it ran late, every link would miss
// them and leave it the lookups of all the lanes, which would keep it late for good.
//
// The wait is counted from the frontier, so waits do not add up when the frames never come.
func (n *node) awaitFrames(peer int, frontier protocol.Stamp) {
	n.taken.await(min(frontier+protocol.SpanOf(n.clock.RoundTrip(peer)/2), n.clock.Now()))
}

// progress is a time that one goroutine moves on, and others wait for.
type progress struct {
	mu      sync.Mutex
	reached protocol.Stamp
	waiters []waiter
}

type waiter struct {
	until protocol.Stamp
	woken chan struct{}
}

func (p *progress) await(until protocol.Stamp) {
	p.mu.Lock()
	if until <= p.reached {
		p.mu.Unlock()
		return
	}
	woken := make(chan struct{})
	p.waiters = append(p.waiters, waiter{until, woken})
	p.mu.Unlock()
	<-woken
}

// reach wakes all if the time has gone back, since the clock may be set at start-up.
func (p *progress) reach(now protocol.Stamp) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiters = slices.DeleteFunc(p.waiters, func(w waiter) bool {
		if w.until > now && now >= p.reached {
			return false
		}
		close(w.woken)
		return true
	})
	p.reached = now
}
