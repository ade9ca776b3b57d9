package link

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxInFlight bounds a connection's delayed bytes, as TCP's window would.
	maxInFlight = 8 << 20
	// linger is how long a closed connection keeps trying a reader that takes nothing.
	linger = 2 * time.Second
)

// Moment is a time of the run that is set at most once. The zero Moment has not happened.
type Moment struct{ odd atomic.Int64 }

// Get returns the time, and whether it is set.
func (m *Moment) Get() (time.Duration, bool) {
	t := m.odd.Load()
	return time.Duration(t), t != 0
}

// Set gives the time, unless it is set already.
func (m *Moment) Set(t time.Duration) { m.odd.CompareAndSwap(0, int64(t)|1) }

// piece is one Write, or one Mark, on its way.
type piece struct {
	due  time.Duration // on the pacers' clock
	size int
	mark *Moment
}

// Conn is a connection of a Network.
type Conn struct {
	net.Conn
	network        *Network
	self           end
	raw            syscall.RawConn
	accepted       bool // by a Listener
	awaitsGreeting bool // belongs to the reader
	closed         atomic.Bool

	writing sync.Mutex // keeps a Write whole while it waits for room

	mu        sync.Mutex
	pacer     *pacer // nil while the connection is not delayed
	route     route
	random    *rand.Rand
	pieces    fifo[piece]
	bytes     fifo[byte]
	lastDue   time.Duration
	lastWrite time.Duration // when bytes were last given to the socket, on the run's clock
	stalledAt time.Duration // since when the socket has been full; 0 if it is not
	deadline  time.Time
	failure   error
	changed   chan struct{}

	send     func(fd uintptr) bool // writes outgoing and sets sent and sendErr; made once, to spare an allocation
	outgoing []byte
	sent     int
	sendErr  error
}

func (n *Network) wrap(socket net.Conn, self end) *Conn {
	return &Conn{Conn: socket, network: n, self: self, changed: make(chan struct{}, 1)}
}

func (c *Conn) shape(to end) {
	n := c.network
	c.mu.Lock()
	defer c.mu.Unlock()
	c.raw, c.failure = c.SyscallConn()
	c.route = newRoute(n.scene.Workload, c.self, to)
	c.random = n.scene.Random("link", uint64(c.self.operator), uint64(to.operator), n.made.Add(1))
	// One pacer serves all of a process's connections to an operator, so that they keep their order.
	c.pacer = n.pacers[max(to.operator, 0)%len(n.pacers)]
	c.send = func(fd uintptr) bool {
		c.sent, c.sendErr = syscall.Write(int(fd), c.outgoing)
		return true
	}
	_ = c.Conn.SetWriteDeadline(time.Time{}) // from now on Write keeps the deadline itself
}

// NetConn returns the socket, for setting its options.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// SyscallConn gives access to the socket's options.
func (c *Conn) SyscallConn() (syscall.RawConn, error) {
	system, ok := c.Conn.(syscall.Conn)
	if !ok {
		return nil, fmt.Errorf("a %T is not a socket", c.Conn)
	}
	return system.SyscallConn()
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.closed.Load() {
		return 0, net.ErrClosed
	}
	if c.awaitsGreeting && len(p) > 0 {
		if n, err := c.readGreeting(p); n > 0 || err != nil {
			return n, err
		}
	}
	n, err := c.Conn.Read(p)
	if !c.accepted {
		c.network.bytesIn.Add(uint64(n))
	}
	if err != nil && c.closed.Load() {
		err = net.ErrClosed
	}
	return n, err
}

// readGreeting takes the greeting, or else puts the first byte in p.
func (c *Conn) readGreeting(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:1])
	if n == 0 {
		return 0, err
	}
	c.awaitsGreeting = false
	if p[0] != greetingMark {
		return 1, nil
	}
	if _, err := io.ReadFull(c.Conn, p[:1]); err != nil {
		return 0, err
	}
	if int(p[0]) >= len(c.network.scene.Workload.Sites) {
		return 0, errors.New("the client's site is not on this workload's map")
	}
	c.shape(end{int(p[0]), client})
	return 0, nil
}

func (c *Conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	if c.pacer == nil {
		c.lastWrite = c.network.scene.Clock.Now()
		c.mu.Unlock()
		return c.Conn.Write(p)
	}
	defer c.mu.Unlock()
	if err := c.awaitRoom(); err != nil || len(p) == 0 {
		return 0, err
	}
	now := c.network.scene.Clock.Now()
	c.lastDue = max(c.lastDue, pacerNow()+c.route.arrival(now, len(p), c.random)-now)
	if c.pieces.len() == 0 {
		c.pacer.schedule(c, c.lastDue)
	}
	c.pieces.push(piece{due: c.lastDue, size: len(p)})
	c.bytes.push(p...)
	return len(p), nil
}

func (c *Conn) awaitRoom() error {
	for {
		switch {
		case c.closed.Load():
			return net.ErrClosed
		case c.failure != nil:
			return c.failure
		case !c.deadline.IsZero() && time.Until(c.deadline) <= 0:
			return os.ErrDeadlineExceeded
		case c.stalledAt == 0 && c.bytes.len() < maxInFlight:
			return nil
		}
		var expired <-chan time.Time
		if !c.deadline.IsZero() {
			expired = time.After(time.Until(c.deadline))
		}
		c.mu.Unlock()
		select {
		case <-c.changed:
		case <-expired:
		}
		c.mu.Lock()
	}
}

func (c *Conn) wakeWriter() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// Mark sets m when everything written so far has been handed to the socket, that is, after any delay.
func (c *Conn) Mark(m *Moment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.failure != nil:
	case c.pieces.len() == 0:
		m.Set(c.lastWrite)
	default:
		c.pieces.push(piece{due: c.lastDue, mark: m})
	}
}

// deliver writes what is due, without blocking. The connection is scheduled exactly while it holds pieces.
func (c *Conn) deliver(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.wakeWriter()
	size := 0
	for _, p := range c.pieces.items() {
		if p.due > now {
			break
		}
		size += p.size
	}
	c.lastWrite = c.network.scene.Clock.Now()
	sent, err := c.writeSocket(c.bytes.items()[:size])
	c.consume(sent)
	switch {
	case err != nil:
		c.fail(err)
	case sent < size:
		if c.stalledAt == 0 || sent > 0 {
			c.stalledAt = now
		}
		if c.closed.Load() && now-c.stalledAt > linger {
			c.fail(net.ErrClosed)
			return
		}
		c.pacer.schedule(c, now+min(quantum+(now-c.stalledAt)/8, 100*time.Millisecond))
	case c.pieces.len() > 0:
		c.stalledAt = 0
		c.pacer.schedule(c, c.pieces.items()[0].due)
	case c.closed.Load():
		c.Conn.Close()
	default:
		c.stalledAt = 0
	}
}

func (c *Conn) writeSocket(p []byte) (int, error) {
	c.outgoing = p
	if err := c.raw.Write(c.send); err != nil {
		return 0, err
	}
	switch {
	case c.sendErr == nil:
		return c.sent, nil
	case errors.Is(c.sendErr, syscall.EAGAIN) || errors.Is(c.sendErr, syscall.EINTR):
		return 0, nil
	}
	return 0, os.NewSyscallError("write", c.sendErr)
}

func (c *Conn) consume(sent int) {
	c.bytes.drop(sent)
	for c.pieces.len() > 0 {
		first := &c.pieces.items()[0]
		if first.size > sent {
			first.size -= sent
			return
		}
		sent -= first.size
		if first.mark != nil {
			first.mark.Set(c.lastWrite)
			first.mark = nil
		}
		c.pieces.drop(1)
	}
}

func (c *Conn) fail(err error) {
	c.failure, c.pieces, c.bytes, c.outgoing = err, fifo[piece]{}, fifo[byte]{}, nil
	if c.closed.Load() {
		c.Conn.Close()
	}
}

// Close ends reading and writing at once. What was already written still arrives, and then the socket closes.
func (c *Conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	c.wakeWriter()
	if c.pieces.len() == 0 {
		return c.Conn.Close()
	}
	return c.SetReadDeadline(time.Unix(1, 0))
}

// SetDeadline sets both deadlines.
func (c *Conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

// SetWriteDeadline bounds how long Write waits for room.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadline = t
	if c.pacer == nil {
		return c.Conn.SetWriteDeadline(t)
	}
	c.wakeWriter()
	return nil
}
