package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/wait"
)

// beatsToDeath is how many heartbeats in a row a connection may miss.
const beatsToDeath = 12

// Mesh is one operator's connections to all the others. Its methods are safe
// for concurrent use.
type Mesh struct {
	config      Config
	self        int
	certificate tls.Certificate
	links       [][Classes]*link // by operator; nil for this one
	origin      time.Time        // of the times in pings
	door        door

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
		self:            -1,
		links:           make([][Classes]*link, len(operators)),
		origin:          time.Now(),
		door:            door{limit: 64 + Classes*len(operators)},
		strangerWarning: rate.Sometimes{Interval: 5 * time.Second},
	}
	for i, operator := range operators {
		if operator.Key == config.Key.Public() {
			m.self = i
			continue
		}
		for class := range Class(Classes) {
			m.links[i][class] = newLink(m, i, class)
		}
	}
	if m.self < 0 {
		return nil, errors.New("peer: the key belongs to no operator in the genesis file")
	}
	var err error
	if m.certificate, err = selfSigned(config.Key); err != nil {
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

	wait.Every(ctx, m.config.DeadAfter/beatsToDeath, func() {
		m.eachLink(func(l *link) {
			if s := l.session.Load(); s != nil {
				s.beat()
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
	l := m.link(to, class)
	if l == nil {
		return false
	}
	if len(message) > l.limits.Message {
		m.config.Logger.Error("peer message too large to send", "class", class, "bytes", len(message), "limit", l.limits.Message)
		return false
	}
	s := l.session.Load()
	return s != nil && s.enqueue(frame{kindMessage, message})
}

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
		stats.Connected, stats.Queued = true, int(s.queued.Load())
	}
	return stats
}
