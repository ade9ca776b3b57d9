package link

import (
	"math"
	"sync"
	"time"

	"tidewater/lab/agenda"
)

// quantum is the grid on which a pacer wakes. Wake-ups are most of what shaping costs, and a finer grid would
// be lost in the runtime's timers, which are good to about a millisecond. Bytes are never early.
const quantum = 500 * time.Microsecond

// The pacers' clock differs from the run's in that it never jumps when the start becomes known.
var pacerEpoch = time.Now()

func pacerNow() time.Duration { return time.Since(pacerEpoch) }

// pacer is one goroutine that makes the delayed writes of many connections.
type pacer struct {
	mu      sync.Mutex
	waiting agenda.Agenda[*Conn]
	timer   *time.Timer
	wakeAt  time.Duration // 0 while awake
	quit    chan struct{}
	done    chan struct{}
}

func startPacer() *pacer {
	p := &pacer{timer: time.NewTimer(0), quit: make(chan struct{}), done: make(chan struct{})}
	go p.run()
	return p
}

func (p *pacer) stop() {
	close(p.quit)
	<-p.done
}

func (p *pacer) schedule(c *Conn, due time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting.Add(due, c)
	if due < p.wakeAt-quantum {
		p.setTimer(due)
	}
}

func (p *pacer) setTimer(due time.Duration) {
	p.wakeAt = due.Truncate(quantum) + quantum
	p.timer.Reset(p.wakeAt - pacerNow())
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
