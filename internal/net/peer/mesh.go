package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/wait"
)

// beatsToDeath is how many heartbeats in a row a connection may miss.
const beatsToDeath = 12

// A bulk connection, which is mostly idle, sends only one heartbeat in
// bulkBeats.
const bulkBeats = 4

// Mesh is one operator's connections to all the others. Its methods are safe
// for concurrent use.
type Mesh struct {
	config      Config
	self        int
	certificate atomic.Pointer[tls.Certificate]
	links       [][Classes]*link // by operator; nil for this one
	origin      time.Time        // of the times in pings
	flushers    [Classes]flusher
	sparing     atomic.Bool

	congestionWarning sync.Once
	strangerWarning   rate.Sometimes
}

// New prepares a mesh. Nothing happens until Run.
func New(config Config) (*Mesh, error) {
	if config.Genesis == nil || config.Key == nil || config.Listener == nil || config.Handle == nil {
		return nil, errors.New("peer: Genesis, Key, Listener and Handle are required")
	}
	operators := config.Genesis.Operators
	m := &Mesh{
		config:          config.withDefaults(),
		links:           make([][Classes]*link, len(operators)),
		origin:          time.Now(),
		strangerWarning: rate.Sometimes{Interval: 5 * time.Second},
	}
	m.self, _ = config.Genesis.Seat(config.Key.Public())
	for i := range operators {
		if i == m.self {
			continue
		}
		for class := range Class(Classes) {
			m.links[i][class] = newLink(m, i, class)
		}
	}
	for class := range m.flushers {
		m.flushers[class].wake = make(chan struct{}, 1)
	}
	if m.self < 0 {
		return nil, errors.New("peer: the key belongs to no operator in the genesis file")
	}
	if err := m.SetKey(config.Key); err != nil {
		return nil, fmt.Errorf("peer: make TLS certificate: %w", err)
	}
	return m, nil
}

// Run keeps the mesh connected until ctx ends. When it returns, every
// connection is closed and no callback is running. Call it once.
func (m *Mesh) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	defer m.config.Listener.Close()
	m.eachLink(func(l *link) { group.Go(func() { l.run(ctx) }) })
	group.Go(func() { m.accept(ctx) })
	for class := range m.flushers {
		group.Go(func() { m.flushers[class].run(ctx) })
	}

	wait.Every(ctx, m.config.DeadAfter/beatsToDeath, func() {
		m.eachLink(func(l *link) {
			if s := l.session.Load(); s != nil {
				s.beat()
				s.retire()
			}
		})
	})
}

func (m *Mesh) eachLink(visit func(*link)) {
	for peer, links := range m.links {
		if peer == m.self {
			continue
		}
		for _, l := range links {
			visit(l)
		}
	}
}

// Send queues a message and reports whether it did. It never blocks. The bytes
// are not copied: they may be sent to many peers, and must not change afterwards.
func (m *Mesh) Send(to int, class Class, message []byte) bool {
	s := m.route(to, class, message)
	if s == nil {
		return false
	}
	_, queued := s.enqueue(frame{kind: kindMessage, body: message}, 0)
	return queued
}

// route returns the connection that can carry a message, or nil.
func (m *Mesh) route(to int, class Class, message []byte) *session {
	l := m.link(to, class)
	if l == nil {
		return nil
	}
	if len(message) > l.limits.Message {
		m.config.Logger.Error("peer message too large to send", "class", class, "bytes", len(message), "limit", l.limits.Message)
		return nil
	}
	return l.session.Load()
}

func (m *Mesh) now() time.Duration { return time.Since(m.origin) }

// Broadcast sends a message to every other operator.
func (m *Mesh) Broadcast(class Class, message []byte) {
	for to := range m.links {
		m.Send(to, class, message)
	}
}

func (m *Mesh) link(peer int, class Class) *link {
	if peer < 0 || peer >= len(m.links) || class >= Classes {
		return nil
	}
	return m.links[peer][class]
}

// Stats describes one class of traffic with one peer. Counts run from the
// start of the mesh, and bytes include TLS framing.
type Stats struct {
	Connected               bool
	Version                 uint8         // of the protocol, in which the peer must be spoken to
	RTT                     time.Duration // smoothed, queueing included; zero until measured
	Queued                  int           // bytes waiting to be written
	BytesIn, BytesOut       uint64
	MessagesIn, MessagesOut uint64
	Connections             uint64
	Overflows               uint64 // times the queue was dropped
}

// Stats is cheap enough for a bulk sender to pace itself by Queued. It is zero
// for this operator's own number.
func (m *Mesh) Stats(peer int, class Class) Stats {
	l := m.link(peer, class)
	if l == nil {
		return Stats{}
	}
	stats := Stats{
		RTT:         time.Duration(l.rtt.Load()),
		BytesIn:     l.bytesIn.Load(),
		BytesOut:    l.bytesOut.Load(),
		MessagesIn:  l.messagesIn.Load(),
		MessagesOut: l.messagesOut.Load(),
		Connections: l.connections.Load(),
		Overflows:   l.overflows.Load(),
	}
	if s := l.session.Load(); s != nil {
		stats.Connected, stats.Version, stats.Queued = true, s.version, int(s.queued.Load())
	}
	return stats
}
