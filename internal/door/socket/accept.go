package socket

import (
	"context"
	"crypto/tls"
	"errors"
	"hash/maphash"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/net/budget"
	"tidewater/internal/tune"
)

// accept takes connections until the listener is closed. Any other error is a shortage
// that may pass, or belongs to one connection.
func (s *Server) accept(ctx context.Context, listener net.Listener, callers *handover, handshakes *sync.WaitGroup) error {
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for {
		socket, err := listener.Accept()
		if err != nil && ctx.Err() == nil && !errors.Is(err, net.ErrClosed) {
			warnings.Do(func() { s.config.Log.Warn("cannot accept clients for now", "error", err) })
			time.Sleep(acceptPause)
			continue
		}
		if err != nil {
			return err
		}
		tune.Client(innermost(socket))
		t := &transport{table: &s.table, caller: &caller{socket: socket}}
		if remote, ok := socket.RemoteAddr().(*net.TCPAddr); ok {
			t.address = remote.AddrPort().Addr().Unmap()
		}
		t.caller.sender, t.caller.proxied = t.address, s.proxies.trusts(t.address)
		present, cancel := context.WithCancel(context.Background())
		t.caller.cancel = cancel
		if victim := s.table.addCaller(t); victim != nil {
			s.evicted.Add(1)
			_ = victim.Close()
		}
		if s.config.TLS == nil && !t.caller.proxied {
			callers.give(&heads{halfCloser: t})
		} else {
			handshakes.Go(func() { s.shakeHands(present, t, callers) })
		}
	}
}

// innermost returns the connection under any wrappers.
func innermost(conn net.Conn) net.Conn {
	for {
		wrapper, ok := conn.(interface{ NetConn() net.Conn })
		if !ok {
			return conn
		}
		conn = wrapper.NetConn()
	}
}

// shakeHands reads what comes before HTTP: a proxy's preface, and then TLS.
func (s *Server) shakeHands(present context.Context, t *transport, callers *handover) {
	if t.caller.proxied && !s.readPreface(t) {
		_ = t.Close()
		return
	}
	if s.config.TLS == nil {
		callers.give(&heads{halfCloser: t})
		return
	}
	h := &handshake{permits: s.permits, line: s.permits.lineOf(t.address), present: present, deadline: time.Now().Add(s.patience.handshake)}
	t.caller.handshake = h
	conn := tls.Server(t, s.config.TLS)
	err := conn.Handshake()
	h.yield()
	t.caller.handshake = nil
	switch _, notTLS := errors.AsType[tls.RecordHeaderError](err); {
	case err == nil:
		callers.give(secureHeads{&heads{halfCloser: conn}, conn})
	case notTLS: // net/http finds the same error, and explains it to a client that forgot TLS.
		callers.give(conn)
	default:
		_ = t.Close()
	}
}

// permits bounds the handshakes that compute at once. One that waits for its client
// holds no permit. Each address queues in one of many lines first, so a flood from one
// address is only a few places ahead of the others.
type permits struct {
	all   chan struct{}
	lines [256]chan struct{}
	seed  maphash.Seed
	// While crowded is set, a permit rests after each use, for so many times as long.
	crowded atomic.Bool
	rest    float64
}

// SetCrowded says whether the clients that are in are being refused for load. Handshakes then keep to one part in crowdedShare of the processors.
func (s *Server) SetCrowded(crowded bool) { s.permits.crowded.Store(crowded) }

func newPermits(n int) *permits {
	t := &permits{all: make(chan struct{}, n), seed: maphash.MakeSeed(), rest: float64(crowdedShare*n)/float64(tune.Cores()) - 1}
	for i := range t.lines {
		t.lines[i] = make(chan struct{}, n)
	}
	return t
}

func (t *permits) lineOf(address netip.Addr) chan struct{} {
	return t.lines[maphash.Comparable(t.seed, budget.Source(address))%uint64(len(t.lines))]
}

// handshake is a TLS handshake under way. It belongs to one goroutine.
type handshake struct {
	permits   *permits
	line      chan struct{}
	present   context.Context // ends when the connection is closed
	deadline  time.Time
	bytes     int
	permitted time.Time // zero while it has no permit
}

var (
	errLongHandshake = errors.New("the TLS handshake is too long")
	errLongLine      = errors.New("too many TLS handshakes wait")
)

// read waits for the client, and then for a permit.
func (h *handshake) read(c *caller, p []byte) (int, error) {
	h.yield()
	_ = c.socket.SetDeadline(h.deadline) // the read reports a closed socket
	n, err := c.read(p)
	if err != nil {
		return n, err
	}
	if h.bytes += n; h.bytes > maxHandshakeBytes {
		return 0, errLongHandshake
	}
	queued := time.Now()
	select {
	case h.line <- struct{}{}:
	case <-h.present.Done():
		return 0, net.ErrClosed
	}
	h.permits.all <- struct{}{}
	// Its client has most likely given up. Were such handshakes made, a long line would never let anybody in.
	if h.bytes == n && h.permits.crowded.Load() && time.Since(queued) > h.deadline.Sub(queued)/4 {
		h.permits.free(h.line)
		return 0, errLongLine
	}
	h.permitted = time.Now()
	// Our own delay is not the client's fault. Counting it would waste half-done work just when time is short.
	h.deadline = h.deadline.Add(time.Since(queued))
	return n, c.socket.SetDeadline(h.deadline)
}

func (h *handshake) yield() {
	switch t, line := h.permits, h.line; {
	case h.permitted.IsZero():
	case t.crowded.Load():
		time.AfterFunc(time.Duration(float64(min(time.Since(h.permitted), longStep))*t.rest), func() { t.free(line) })
	default:
		t.free(line)
	}
	h.permitted = time.Time{}
}

func (t *permits) free(line chan struct{}) {
	<-t.all
	<-line
}

// handover is the listener that net/http accepts callers from.
type handover struct {
	address net.Addr
	conns   chan net.Conn
	done    <-chan struct{}
}

// give drops conn if the server is stopping, which closes every caller.
func (h *handover) give(conn net.Conn) {
	select {
	case h.conns <- conn:
	case <-h.done:
	}
}

func (h *handover) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.done:
		return nil, net.ErrClosed
	}
}

func (h *handover) Close() error   { return nil }
func (h *handover) Addr() net.Addr { return h.address }
