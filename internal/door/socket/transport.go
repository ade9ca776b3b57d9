package socket

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// transport is the net.Conn under net/http and crypto/tls. For a caller it passes
// everything to the socket. For a stream it only trades bytes with the Conn, and
// so never blocks.
type transport struct {
	table   *table
	address netip.Addr // whom it counts against; changed only under the table's lock
	// caller is nil for a stream. The goroutine that serves the caller clears it,
	// under the table's lock.
	caller *caller

	// These belong to the stream's loop.
	lent []byte // read from the wire, for TLS to take
	room int    // the largest buffer that TLS has offered, which it keeps for good

	mu        sync.Mutex
	sealed    *buffer // encrypted, for the Conn to write
	hasSealed atomic.Bool
}

// caller is a connection that is not a stream.
type caller struct {
	socket    net.Conn
	cancel    context.CancelFunc
	handshake *handshake    // nil once it is over
	place     *list.Element // in the table, under its lock; nil once closed

	proxied bool       // the socket's peer is a trusted proxy
	sender  netip.Addr // who writes the requests: that peer, or whom its PROXY header names
	ahead   []byte     // read while looking for that header
}

func (c *caller) read(p []byte) (int, error) {
	if len(c.ahead) == 0 {
		return c.socket.Read(p)
	}
	n := copy(p, c.ahead)
	c.ahead = c.ahead[n:]
	return n, nil
}

func transportOf(conn net.Conn) *transport {
	switch outer := conn.(type) {
	case *heads:
		conn = outer.halfCloser
	case secureHeads:
		conn = outer.tls.NetConn()
	case *tls.Conn:
		conn = outer.NetConn()
	}
	return conn.(*transport)
}

// errNoMore is a temporary error, which crypto/tls survives.
var errNoMore = os.ErrDeadlineExceeded

func (t *transport) Read(p []byte) (int, error) {
	t.room = max(t.room, cap(p))
	if c := t.caller; c != nil {
		if c.handshake != nil {
			return c.handshake.read(c, p)
		}
		return c.read(p)
	}
	if len(t.lent) == 0 {
		return 0, errNoMore
	}
	n := copy(p, t.lent)
	t.lent = t.lent[n:]
	return n, nil
}

func (t *transport) Write(p []byte) (int, error) {
	if c := t.caller; c != nil {
		if c.handshake != nil {
			c.handshake.yield()
		}
		return c.socket.Write(p)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sealed == nil {
		t.sealed = newBuffer()
		t.hasSealed.Store(true)
	}
	// Only a client that asks for new keys and never reads can fill it.
	if len(p) > t.sealed.Available() {
		return 0, errBacklog
	}
	return t.sealed.Write(p)
}

// takeSealed returns what TLS has written, or nil.
func (t *transport) takeSealed() *buffer {
	t.mu.Lock()
	defer t.mu.Unlock()
	sealed := t.sealed
	t.sealed = nil
	t.hasSealed.Store(false)
	return sealed
}

// Close closes a caller, from any goroutine. It leaves a stream alone.
func (t *transport) Close() error {
	if c := t.table.removeCaller(t); c != nil {
		return c.socket.Close()
	}
	return nil
}

// CloseWrite lets net/http deliver an answer to a request that it has not read to the end.
func (t *transport) CloseWrite() error {
	if socket, ok := t.caller.socket.(*net.TCPConn); ok {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (t *transport) LocalAddr() net.Addr  { return t.caller.socket.LocalAddr() }
func (t *transport) RemoteAddr() net.Addr { return t.caller.socket.RemoteAddr() }

func (t *transport) SetDeadline(at time.Time) error { return t.setDeadline(net.Conn.SetDeadline, at) }

func (t *transport) SetReadDeadline(at time.Time) error {
	return t.setDeadline(net.Conn.SetReadDeadline, at)
}

func (t *transport) SetWriteDeadline(at time.Time) error {
	return t.setDeadline(net.Conn.SetWriteDeadline, at)
}

func (t *transport) setDeadline(set func(net.Conn, time.Time) error, at time.Time) error {
	if t.caller == nil {
		return nil
	}
	return set(t.caller.socket, at)
}
