package crowd

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"syscall"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sys/unix"

	"tidewater/client/sender"
	"tidewater/protocol"
	"tidewater/protocol/tcp"
)

const (
	// Before the start a crowd connects at a pace that a door's backlog can take. In the run it is as sudden as the
	// workload makes it, up to a bound on the goroutines of handshakes. A handshake across the world takes up to
	// a second, so a generator opens at least dialsBeforeStart connections in each.
	dialsBeforeStart = 256
	dialsInRun       = 4096
	dialTimeout      = 10 * time.Second
	minBackoff       = 20 * time.Millisecond
	busyBackoff      = 400 * time.Millisecond // for a client that has something to send
	maxBackoff       = 2 * time.Second
	maxHelloBytes    = 1024
)

// operatorLink is a client's way to one operator, through whichever door works.
type operatorLink struct {
	client   *Client
	operator int
	door     int   // counts on past the operator's last
	conn     *conn // nil while down
	detour   time.Duration
	backoff  time.Duration
	// While it is resting between two dials, rests counts the pauses.
	resting bool
	rests   int
}

// startDials runs each handshake on its own goroutine, because TLS handshakes
// block. The loop then takes the socket over.
func (l *loop) startDials() {
	limit := int64(dialsInRun)
	if l.now < 0 {
		limit = dialsBeforeStart
	}
	for len(l.undialled) > 0 && l.dialling.Load() < limit {
		k := l.undialled[0]
		if l.undialled = l.undialled[1:]; k.client.left {
			continue
		}
		doors := l.Scene.Doors[k.operator]
		door := doors[k.door%len(doors)]
		// The map's delays would only make a large crowd slow to start.
		var roundTrip time.Duration
		if l.now >= 0 {
			roundTrip = k.roundTrip()
		}
		l.dialling.Add(1)
		l.running.Go(func() {
			defer l.dialling.Add(-1)
			c, greeting, err := l.dial(door, k.client.number, roundTrip)
			if err != nil {
				l.failure.Store(new(fmt.Errorf("operator %d at %s: %w", k.operator, door, err)))
				l.post(k.fail)
			} else if !l.post(func() { k.adopt(c, greeting) }) {
				unix.Close(c.fd)
			}
		})
	}
}

// arrival is when size bytes that are sent either way reach the other end, if nothing ahead of them is later.
func (k *operatorLink) arrival(sent time.Duration, size int) time.Duration {
	return k.client.site.paths[k.operator].Arrival(sent, size, k.client.loop.random) + k.detour
}

func (k *operatorLink) roundTrip() time.Duration {
	now := k.client.loop.now
	return k.arrival(k.arrival(now, 1), 1) - now
}

// fail notes a dial that came to nothing.
func (k *operatorLink) fail() {
	k.redial()
	k.client.listener.Down(k.operator, sender.Broken, k.client.loop.wall())
}

// redial tries the next door: at once if this is the first failure, and then ever more slowly.
func (k *operatorLink) redial() {
	if k.client.left {
		return
	}
	l := k.client.loop
	k.door++
	k.rests++
	k.resting = true
	rest := k.rests
	l.timers.Add(l.now+k.backoff/2+time.Duration(l.random.Int64N(int64(k.backoff/2)+1)), func() {
		if k.rests == rest {
			k.hurry()
		}
	})
	k.backoff = min(max(2*k.backoff, minBackoff), maxBackoff)
}

// hurry ends the pause between two dials.
func (k *operatorLink) hurry() {
	if l := k.client.loop; k.resting {
		k.resting, l.undialled = false, append(l.undialled, k)
	}
}

func (k *operatorLink) adopt(c *conn, greeting sender.Greeting) {
	l := k.client.loop
	if k.client.left || l.poller.add(c.fd) != nil {
		unix.Close(c.fd)
		k.fail()
		return
	}
	c.link, c.loop, c.opened, k.conn, l.conns[c.fd] = k, l, l.now, c, c
	c.lastOut, c.lastIn = l.now, l.now // which is negative before the start
	l.down.Add(-1)
	k.client.up.Add(1)
	greeting.RoundTrip = k.client.site.roundTrips[k.operator] + 2*k.detour
	k.client.listener.Up(k.operator, greeting, l.wall())
	k.client.settle()
	c.digest(nil) // what came with the greeting
}

// dial opens a stream and reads its greeting. Each exchange first waits for a round trip.
func (c *Crowd) dial(door string, number int, roundTrip time.Duration) (*conn, sender.Greeting, error) {
	greeting := sender.Greeting{Dialled: time.Now()}
	ctx, cancel := context.WithTimeout(c.ctx, dialTimeout)
	defer cancel()
	wait := func() { c.clock.SleepUntil(ctx, c.clock.Now()+roundTrip) }
	dialer := net.Dialer{KeepAlive: -1}
	prepare(&dialer, door, number)
	if roundTrip > 0 {
		wait()
	}
	dialed, err := dialer.DialContext(ctx, "tcp", door)
	if err != nil {
		return nil, greeting, err
	}
	defer dialed.Close()
	defer context.AfterFunc(ctx, func() { dialed.Close() })()
	_ = tcp.Tune(dialed, tcp.Congestion) // only speed depends on it
	opened := new(conn)
	bare := &socket{Conn: dialed, conn: opened}
	var stream io.ReadWriter = bare
	if c.trust != nil {
		opened.tls = tls.Client(bare, c.trust)
		stream = opened.tls
	}
	if roundTrip > 0 {
		bare.beforeRead = wait
	}
	rest, err := c.greet(stream, door, &greeting, &opened.shown)
	if err != nil {
		if _, refused := errors.AsType[ws.StatusError](err); refused || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
			err = fmt.Errorf("%w: %w", ErrTurnedAway, err)
		}
		return nil, greeting, err
	}
	greeting.Heard, opened.unread = time.Now(), rest
	bare.Conn, bare.beforeRead = nil, nil
	opened.fd, err = detach(dialed.(*net.TCPConn))
	return opened, greeting, err
}

// greet fills in what the node says up to its first Head, and returns the bytes that it read past that.
func (c *Crowd) greet(stream io.ReadWriter, door string, greeting *sender.Greeting, shown *sender.Shown) (rest []byte, err error) {
	address := &url.URL{Scheme: "ws", Host: door, Path: protocol.StreamPath, RawQuery: sender.StreamQuery}
	reader, _, err := ws.Dialer{}.Upgrade(stream, address)
	if err != nil {
		return nil, err
	}
	if reader == nil {
		reader = bufio.NewReaderSize(stream, maxHelloBytes)
	}
	frame, err := readFrame(reader)
	if err != nil {
		return nil, err
	}
	if hello, ok := frame.(*protocol.Hello); !ok || hello.Version != protocol.Version || hello.Network != c.Scene.Genesis.Network() {
		return nil, errors.New("it did not say hello for this version and network")
	}
	for headed := false; !headed; {
		frame, err = readFrame(reader)
		if err != nil {
			return nil, err
		}
		shown.Hear(frame)
		switch frame := frame.(type) {
		case *protocol.Tally:
			greeting.Counts = true
		case *protocol.Head:
			greeting.Head, headed = *frame, true
		}
	}
	rest = make([]byte, reader.Buffered())
	_, err = io.ReadFull(reader, rest)
	return rest, err
}

// readFrame reads one frame of a greeting.
func readFrame(reader io.Reader) (protocol.Frame, error) {
	header, err := ws.ReadHeader(reader)
	if err != nil {
		return nil, err
	}
	message := make([]byte, min(header.Length, protocol.MaxServerFrame))
	if _, err := io.ReadFull(reader, message); err != nil {
		return nil, err
	}
	frame, err := new(protocol.StreamDecoder).Decode(message)
	if refusal, ok := frame.(*protocol.Error); ok {
		return nil, fmt.Errorf("%w: %w", ErrTurnedAway, refusal)
	}
	return frame, err
}

// detach returns a second descriptor for a socket, which the runtime's own poller does not watch.
func detach(socket *net.TCPConn) (fd int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(closed, err)
}

// socket lies under TLS. In the handshake it is the blocking connection. After that it reads from and writes to the
// loop's memory, and never blocks.
type socket struct {
	net.Conn
	conn       *conn
	beforeRead func()
	wrote      bool
}

func (s *socket) Read(p []byte) (int, error) {
	if s.Conn != nil {
		if s.wrote && s.beforeRead != nil {
			s.beforeRead()
		}
		s.wrote = false
		return s.Conn.Read(p)
	}
	if len(s.conn.sealed) == 0 {
		return 0, syscall.EAGAIN // a temporary error, after which TLS can go on
	}
	n := copy(p, s.conn.sealed)
	s.conn.sealed = s.conn.sealed[n:]
	return n, nil
}

func (s *socket) Write(p []byte) (int, error) {
	if s.wrote = true; s.Conn != nil {
		return s.Conn.Write(p)
	}
	s.conn.loop.written = append(s.conn.loop.written, p...)
	return len(p), nil
}
