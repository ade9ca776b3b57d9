package link

import (
	"math"
	"sync"
	"time"

	"tidewater/internal/wait"
	"tidewater/lab/agenda"
)

// quantum is the coarsest grid on which a pacer wakes. Wake-ups are most of what shaping costs. Bytes are never early.
const quantum = 500 * time.Microsecond

// The pacers' clock differs from the run's in that it never jumps when the start becomes known.
var pacerEpoch = time.Now()

func pacerNow() time.Duration { return time.Since(pacerEpoch) }

// pacer is one goroutine that makes the delayed writes of many connections.
type pacer struct {
	mu      sync.Mutex
	waiting agenda.Agenda[*Conn]
	timer   *wait.Timer
	grid    time.Duration
	wakeAt  time.Duration // 0 while awake
	quit    chan struct{}
	done    chan struct{}
}

// startPacer takes the map's longest round trip, beside which its own lateness must be small.
func startPacer(longest time.Duration) *pacer {
	p := &pacer{timer: wait.NewTimer(), grid: min(max(longest/20, quantum/5), quantum), quit: make(chan struct{}), done: make(chan struct{})}
	go p.run()
	return p
}

func (p *pacer) stop() {
	close(p.quit)
	<-p.done
	p.timer.Close()
}

func (p *pacer) schedule(c *Conn, due time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting.Add(due, c)
	if due < p.wakeAt-p.grid {
		p.setTimer(due)
	}
}

func (p *pacer) setTimer(due time.Duration) {
	p.wakeAt = due.Truncate(p.grid) + p.grid
	p.timer.Reset(p.wakeAt-pacerNow(), 2*p.grid)
}

func (p *pacer) run() {
	defer close(p.done)
	for {
		select {
		case <-p.quit:
			return
		case <-p.timer.C:
		}
		for c := p.take(); c != nil; c = p.take() {
			c.deliver(pacerNow())
		}
	}
}

// take returns a connection that is due, or else sets the timer for the next.
func (p *pacer) take() *Conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c, ok := p.waiting.Take(pacerNow()); ok {
		p.wakeAt = 0
		return c
	}
	p.wakeAt = math.MaxInt64
	if due, ok := p.waiting.Next(); ok {
		p.setTimer(due)
	}
	return nil
}
