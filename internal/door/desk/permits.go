package desk

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

// crowding tells whether reading the archive would take processors from traders.
type crowding struct {
	real       bool        // a simulation has no processors to crowd
	trading    atomic.Bool // a frame has come since the last look
	crowded    atomic.Bool
	overloaded atomic.Bool // traders are being refused, too
	halfIdle   atomic.Bool

	busy         float64 // the share of the processors in use, lately
	last, traded time.Duration
	lateness     time.Duration // of recent looks, which shows other processes' load too
}

func (c *crowding) observe(now time.Duration, busy float64, shedding bool) {
	const late, full = 2 * time.Millisecond, 0.8
	c.lateness += (min((now-c.last-admit.Interval).Abs(), 4*late) - c.lateness) / 8
	c.busy += (min(busy, 1) - c.busy) / 4
	c.last = now
	if c.trading.Swap(false) {
		c.traded = now
	}
	trading := c.real && c.traded > 0 && now-c.traded < time.Second
	c.crowded.Store(trading && (shedding || c.lateness > late || c.busy > full))
	c.overloaded.Store(trading && shedding)
	c.halfIdle.Store(c.real && !shedding && c.lateness <= late && c.busy < 0.5)
}

// HalfIdle reports whether half the processors are to spare.
func (d *Desk) HalfIdle() bool { return d.crowding.halfIdle.Load() }

// Crowded reports whether work that can wait would take processors from traders.
func (d *Desk) Crowded() bool { return d.crowding.crowded.Load() }

// Permits returns a function that waits for leave to do a new kind of reading, which so many callers may do at once.
func (d *Desk) Permits(slots int) func(ctx context.Context, address uint32) (end func(), _ error) {
	return newSparePermits(slots, &d.crowding).hold
}

// permits shares out one kind of reading. Addresses take turns, and so do the
// callers at each address. A stream waits for one permit at a time. While the
// processors are crowded, reading gets an eighth of them. Reading that can wait
// gets a quarter of that while traders are being refused.
type permits struct {
	crowding *crowding
	rest     float64 // how long a slot then rests, for the time that it worked
	canWait  bool

	mu        sync.Mutex
	free      int
	waiting   map[uint32][]chan struct{}
	addresses []uint32 // those that wait, the next first
}

// permit is leave to read.
type permit struct {
	*permits
	began time.Time
}

var errStopping = protocol.Errorf(protocol.CodeBehind, "this node is stopping")

func newPermits(slots int, c *crowding) *permits {
	return &permits{crowding: c, free: slots, rest: float64(8*slots)/float64(tune.Cores()) - 1, waiting: map[uint32][]chan struct{}{}}
}

// newSparePermits is newPermits for readers of the past.
func newSparePermits(slots int, c *crowding) *permits {
	t := newPermits(slots, c)
	t.canWait = true
	return t
}

// await fails only if ctx ends. The doors' limits on connections bound how many wait.
func (t *permits) await(ctx context.Context, address uint32) (permit, error) {
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
		return permit{t, time.Now()}, nil
	}
	if len(t.waiting[address]) == 0 {
		t.addresses = append(t.addresses, address)
	}
	granted := make(chan struct{})
	t.waiting[address] = append(t.waiting[address], granted)
	t.mu.Unlock()
	// A caller that has gone keeps its place, and its connection, so that hanging up makes no room for more.
	if <-granted; ctx.Err() != nil {
		t.pass()
		return permit{}, errStopping
	}
	return permit{t, time.Now()}, nil
}

// hold is await as answer.Places takes it.
func (t *permits) hold(ctx context.Context, address uint32) (end func(), _ error) {
	permit, err := t.await(ctx, address)
	if err != nil {
		return nil, err
	}
	return permit.end, nil
}

func (t permit) end() {
	rest := t.rest
	if t.canWait && t.crowding.overloaded.Load() {
		rest = 4*(1+rest) - 1
	}
	if rest > 0 && t.crowding.crowded.Load() {
		time.AfterFunc(min(time.Duration(float64(time.Since(t.began))*rest), time.Second), t.pass)
	} else {
		t.pass()
	}
}

func (t *permits) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.addresses) == 0 {
		t.free++
		return
	}
	address := cut(&t.addresses, 1)[0]
	line := t.waiting[address]
	if close(line[0]); len(line) == 1 {
		delete(t.waiting, address)
	} else {
		t.waiting[address], t.addresses = line[1:], append(t.addresses, address)
	}
}
