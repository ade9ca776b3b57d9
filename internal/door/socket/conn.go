package socket

import (
	"container/list"
	"crypto/tls"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// Conn is a stream. Its methods may be called from any goroutine. They never wait
// for the client, and never call its Handler.
type Conn struct {
	// What a read needs comes first, since an idle stream is in no cache.
	tls       *tls.Conn  // nil without TLS
	transport *transport // likewise
	handler   Handler
	wire      wire
	server    *Server
	loop      *loop
	ended     atomic.Bool
	closing   atomic.Bool // a close frame has been queued, and nothing may follow it
	paused    atomic.Bool

	// These belong to the loop.
	quantum    int
	behind     time.Duration // see Behind
	filled     time.Duration // since the epoch, when reads began to fill their room; zero if the last did not
	undigested int           // bytes that TLS has taken since it last gave any
	wasted     int           // see Handler.Wasted
	afterClose int           // bytes read since a close frame was queued
	deaf       bool
	parser     parser

	// The sweeper reads these without a lock.
	unfinishedHeld, backlogHeld atomic.Int64
	unread                      int64 // as the last sweep found it
	messageDue, writeDue        deadline
	unseen                      atomic.Int64 // bytes that the kernel may still hold

	forWrite footprint

	mu       sync.Mutex
	started  bool
	writing  bool // a goroutine is writing the backlog, or start is yet to
	heardAll bool // the client has sent its close frame
	cause    error
	queue    queue
	backlog  int // the queue, and what has been taken from it and not yet written
	overhead int // charged for the goroutine that writes
	inKernel int // as of the last sweep

	address netip.Addr
	place   *list.Element // in the table, under its lock
}

// wire is a stream's socket.
type wire interface {
	// expect says what a read will visit. The caller holds the loop's lock.
	expect(read footprint)
	// setReading starts or stops the reads that go to the loop.
	setReading(on bool)
	// tryWrite writes what it can without waiting. A failure shows in the next write.
	tryWrite(p []byte) int
	// write waits until all is written, or the wire is closed.
	write(p []byte) error
	// unsent returns how many written bytes the kernel has yet to send, if it can tell.
	unsent() int
	// unread returns how many received bytes the kernel holds, if it can tell.
	unread() int
	// close is called once, without the loop's lock. With reset, unsent bytes are discarded.
	close(reset bool)
}

// epoch is the start of the monotonic times that are kept in atomics.
var epoch = time.Now().Add(-time.Second)

// deadline is a time since the epoch, or zero for none.
type deadline struct{ at atomic.Int64 }

func (d *deadline) set(after time.Duration) { d.at.Store(int64(time.Since(epoch) + after)) }
func (d *deadline) clear()                  { d.at.Store(0) }
func (d *deadline) isSet() bool             { return d.at.Load() != 0 }

func (d *deadline) passed(now time.Duration) bool {
	at := d.at.Load()
	return at != 0 && time.Duration(at) < now
}

// Addr returns the client's address.
func (c *Conn) Addr() netip.Addr { return c.address }

// Loop returns the number of the loop that reads the stream.
func (c *Conn) Loop() int { return c.loop.index }

// Behind returns for how long every read has left bytes in the socket. Only Handler.Message may call it.
func (c *Conn) Behind() time.Duration { return c.behind }

// Pause stops reading. The messages of the read in hand still come.
func (c *Conn) Pause() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.setPaused(!c.closing.Load())
}

// Resume undoes Pause.
func (c *Conn) Resume() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.setPaused(false)
}

func (c *Conn) setPaused(paused bool) {
	if paused == c.paused.Load() {
		return
	}
	// The pause was not the client's fault. The loop may clear the deadline meanwhile, hence the swap.
	if due := c.messageDue.at.Load(); due != 0 {
		c.messageDue.at.CompareAndSwap(due, int64(time.Since(epoch)+c.server.patience.message))
	}
	c.paused.Store(paused)
	if c.started {
		c.wire.setReading(!paused)
	}
}

// start begins to write and read, once there is a Handler. early is what net/http read past the request.
func (c *Conn) start(early []byte) {
	c.mu.Lock()
	if c.writing = c.backlog > 0; c.writing {
		c.startDrain(nil)
	}
	c.mu.Unlock()

	c.loop.mu.Lock()
	c.wire.expect(c.readFootprint())
	c.loop.begin()
	now := time.Now()
	c.parse(early, now)
	c.receive(nil, now) // TLS may have read ahead too
	c.loop.reading.Store(0)
	c.loop.mu.Unlock()

	c.mu.Lock()
	defer c.mu.Unlock()
	c.started = true
	if c.ended.Load() {
		go c.dismantle()
	} else {
		c.wire.setReading(!c.paused.Load())
	}
}

// end closes the socket at once. The first cause given for a stream is the one that its Handler hears.
func (c *Conn) end(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endLocked(cause)
}

func (c *Conn) endLocked(cause error) {
	if c.ended.Swap(true) {
		return
	}
	if !c.closing.Swap(true) {
		c.cause = cause
	}
	c.queue = queue{}
	c.server.backlog.charge(&c.backlogHeld, 0)
	if c.started {
		go c.dismantle()
	}
}

// dismantle has a goroutine of its own because it needs the loop's lock, which the
// caller of end may hold, and because closing a socket is slow.
func (c *Conn) dismantle() {
	defer c.server.running.Done()
	c.mu.Lock()
	// The kernel would go on holding what the client does not read, with nobody charged.
	stuck := c.backlog > 0 || c.wire.unsent() > unseenBytes
	c.backlog = 0
	c.mu.Unlock()

	// Only one at a time competes with the loop, however many streams end together.
	c.loop.leaving.Lock()
	c.loop.mu.Lock()
	c.parser = parser{}
	c.server.unfinished.charge(&c.unfinishedHeld, 0)
	c.handler.Closed(c.cause)
	c.loop.mu.Unlock()
	c.server.table.closing()
	c.wire.close(stuck)
	c.loop.leaving.Unlock()
	c.server.table.removeStream(c)
}
