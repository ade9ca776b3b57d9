package standin

import (
	"context"
	"math"
	"sync"
	"time"

	"tidewater/internal/net/clock"
	"tidewater/lab/agenda"
	"tidewater/protocol"
)

// post does things when they are due, in order, on one goroutine.
type post struct {
	clock *clock.Clock
	timer *time.Timer

	mu     sync.Mutex
	agenda agenda.Agenda[func()]
	wakeAt time.Duration // 0 while awake
}

func newPost(clock *clock.Clock) *post { return &post{clock: clock, timer: time.NewTimer(0)} }

// at is safe from any goroutine. A time in the past means at once.
func (p *post) at(due protocol.Stamp, do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.agenda.Add(due.Duration(), do); due.Duration() < p.wakeAt {
		p.wakeAt = due.Duration()
		p.timer.Reset((due - p.clock.Now()).Duration())
	}
}

func (p *post) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.timer.C:
		}
		for do := p.take(); do != nil; do = p.take() {
			do()
		}
	}
}

// take returns something that is due, or else sets the timer for the next.
func (p *post) take() func() {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.clock.Now().Duration()
	if do, ok := p.agenda.Take(now); ok {
		p.wakeAt = 0
		return do
	}
	p.wakeAt = math.MaxInt64
	if due, ok := p.agenda.Next(); ok {
		p.wakeAt = due
		p.timer.Reset(due - now)
	}
	return nil
}
