// Package peer connects every operator to every other over mutual TLS 1.3,
// with keys pinned by the genesis file, and carries opaque messages.
//
// Each pair of operators shares one connection per [Class], so a vote never
// waits behind bulk data. The operator with the lower number dials; the other
// does only if it has never been called.
//
// Delivery is in order and at most once. Messages are lost only when a
// connection ends: whatever is sent after a call of [Config.Connected] arrives
// without gaps until then, and both ends get another call for the next
// connection. Nothing is queued for a peer that is not connected. The one
// exception to the order is that [Mesh.SendTwice] may overtake [Mesh.Send].
package peer

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"time"

	"tidewater/internal/net/mutual"
	"tidewater/protocol"
	"tidewater/protocol/tcp"
)

// Class selects one of the independent connections to a peer.
type Class uint8

// The classes of traffic.
const (
	Urgent Class = iota // proposals, votes and clock probes
	Lane                // segments and fetches
	Bulk                // catch-up

	Classes = 3 // how many there are
)

func (c Class) String() string { return [Classes]string{"urgent", "lane", "bulk"}[c] }

// Limits bound one class of traffic with one peer.
type Limits struct {
	// Message is the largest message in bytes. A peer that announces a larger
	// one is disconnected.
	Message int
	// Queue is the most bytes that may wait to be written. Past it the queue
	// is dropped and the connection is made anew.
	Queue int
	// MessagesPerSecond and BytesPerSecond cap what is read, with a burst of
	// two seconds' worth. A faster peer is slowed down and loses nothing.
	MessagesPerSecond, BytesPerSecond int
}

// DefaultLimits leave an honest operator about ten times what it needs.
var DefaultLimits = [Classes]Limits{
	Urgent: {Message: 1 << 20, Queue: 8 << 20, MessagesPerSecond: 5000, BytesPerSecond: 16 << 20},
	Lane:   {Message: 16 << 20, Queue: 64 << 20, MessagesPerSecond: 10000, BytesPerSecond: 256 << 20},
	Bulk:   {Message: 16 << 20, Queue: 64 << 20, MessagesPerSecond: 5000, BytesPerSecond: 512 << 20},
}

// Config describes one operator's end of the mesh. Genesis, Key, Listener and
// Handle are required.
type Config struct {
	Genesis *protocol.Genesis
	Key     *protocol.PrivateKey
	// Listener accepts peers. Run closes it.
	Listener net.Listener

	// Handle receives each message and owns the bytes. It may give them to Recycle.
	// Calls for one peer and class never overlap. Blocking
	// slows that connection only, but Handle must return once Run's context ends.
	Handle func(from int, class Class, message []byte)
	// Connected runs before a connection's first Handle.
	// It is the moment to resend what the peer may have missed.
	Connected func(peer int, class Class)
	// Disconnected runs after a connection's last Handle.
	Disconnected func(peer int, class Class)

	// Dial opens a connection to a peer. The default is TCP.
	Dial func(ctx context.Context, peer int, address string) (net.Conn, error)
	// Wrap may replace a connection, dialled or accepted, underneath TLS. On an
	// accepted one, peer is a claim that the handshake then verifies. Closing
	// the result must interrupt its reads and writes; deadlines are not used.
	Wrap func(conn net.Conn, peer int) net.Conn

	// Congestion names the TCP congestion controller that a connection starts with (see tcp.Flow),
	// on Linux only. The default is "cubic". If the kernel refuses it, the system's own is used.
	Congestion string
	// DeadAfter is how long a connection may be silent, and a handshake may
	// take. The default is 3 s.
	DeadAfter time.Duration
	// PongDelay holds back the answer to each ping. It is for a test that delays
	// its messages itself, so that the peer still measures the round trip.
	PongDelay time.Duration
	// Limits replaces DefaultLimits for each class whose entry is not zero.
	Limits [Classes]Limits
	// Versions, unless zero, replaces the release's.
	Versions mutual.Versions
	Logger   *slog.Logger
}

func (c Config) withDefaults() Config {
	if c.Connected == nil {
		c.Connected = func(int, Class) {}
	}
	if c.Disconnected == nil {
		c.Disconnected = func(int, Class) {}
	}
	if c.Dial == nil {
		c.Dial = func(ctx context.Context, _ int, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	if c.Wrap == nil {
		c.Wrap = func(conn net.Conn, _ int) net.Conn { return conn }
	}
	if c.Congestion == "" {
		c.Congestion = tcp.Congestion
	}
	if c.DeadAfter <= 0 {
		c.DeadAfter = 3 * time.Second
	}
	for class, limits := range c.Limits {
		if limits == (Limits{}) {
			c.Limits[class] = DefaultLimits[class]
		}
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	c.Versions = cmp.Or(c.Versions, Versions)
	return c
}
