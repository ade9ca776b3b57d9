// Package lobby bounds the connections of a plain HTTP server, so that callers who only hold a place keep nobody out.
package lobby

import (
	"container/list"
	"net"
	"sync"
	"time"
)

const (
	// leastStay is how long a caller has to send its request, however many follow it.
	leastStay = 5 * time.Millisecond
	// lastWords is how long a caller that is dismissed has to take its answer.
	lastWords = 250 * time.Millisecond
	// While a newcomer waits, one more caller is dismissed this often.
	dismissEvery = time.Millisecond
)

// Limit returns a listener with so many places. Once they are taken, the oldest caller that is not kept makes room for a new one.
func Limit(inner net.Listener, places int) net.Listener {
	l := &listener{Listener: inner, places: make(chan struct{}, places), grace: lastWords, closed: make(chan struct{})}
	l.stop = sync.OnceFunc(func() { close(l.closed) })
	return l
}

// Keep lets a connection hold its place until it is closed. It looks under TLS, and ignores one of another listener.
func Keep(conn net.Conn) {
	switch c := conn.(type) {
	case *caller:
		c.leaveLine()
	case interface{ NetConn() net.Conn }:
		Keep(c.NetConn())
	}
}

type listener struct {
	net.Listener
	places chan struct{}
	closed chan struct{}
	stop   func()
	grace  time.Duration // lastWords, but in a test

	mu   sync.Mutex
	line list.List // the callers that may be dismissed, oldest first
}

type caller struct {
	net.Conn
	listener *listener
	came     time.Time
	inLine   *list.Element
	freed    sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if !l.takePlace() {
		_ = conn.Close()
		return nil, net.ErrClosed
	}
	c := &caller{Conn: conn, listener: l, came: time.Now()}
	l.mu.Lock()
	defer l.mu.Unlock()
	c.inLine = l.line.PushBack(c)
	return c, nil
}

// takePlace reports false if the listener closes first.
func (l *listener) takePlace() bool {
	for {
		if len(l.places) == cap(l.places) {
			l.dismissOldest()
		}
		select {
		case l.places <- struct{}{}:
			return true
		case <-l.closed:
			return false
		case <-time.After(dismissEvery):
		}
	}
}

// dismissOldest ends a caller's input. So the server drops an idle one at once, and still answers a request that has come.
func (l *listener) dismissOldest() {
	l.mu.Lock()
	defer l.mu.Unlock()
	oldest := l.line.Front()
	if oldest == nil {
		return
	}
	if c, ok := oldest.Value.(*caller); ok && time.Since(c.came) >= leastStay {
		l.line.Remove(oldest)
		if half, ok := c.Conn.(interface{ CloseRead() error }); ok {
			_ = half.CloseRead() // it may have gone
		}
		time.AfterFunc(l.grace, func() { _ = c.Close() })
	}
}

func (l *listener) Close() error {
	l.stop()
	return l.Listener.Close()
}

func (c *caller) leaveLine() {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	c.listener.line.Remove(c.inLine) // which does nothing the second time
}

func (c *caller) Close() error {
	c.leaveLine()
	defer c.freed.Do(func() { <-c.listener.places })
	return c.Conn.Close()
}
