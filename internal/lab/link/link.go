// Package link makes TCP connections on one machine behave like links on a workload's map.
//
// Each end delays what it writes, in order, by the link's delay, jitter, loss and partitions, so reading costs nothing
// extra. A connection buffers a bounded amount and then blocks its writer. Conditions are a function of the workload
// and the run's clock, so processes need not talk to agree on them. A dialler names itself in a short greeting;
// a connection without one, such as the checker's, is not delayed. In a scene that is not shaped, connections only
// count their bytes and note when they were written.
package link

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"tidewater/internal/lab/scene"
)

// Client stands in End.Operator for everything that is not an operator.
const Client = -1

// End is one end of a link.
type End struct {
	Site     int
	Operator int
}

// A greeting is a byte that starts neither TLS nor HTTP, the site, and the operator plus one.
const (
	greetingMark = 0xfe
	greetingSize = 3
)

// Network makes one process's connections.
type Network struct {
	scene   *scene.Scene
	pacers  []*pacer
	made    atomic.Uint64
	bytesIn atomic.Uint64
}

// NewNetwork starts a Network, which must be closed.
func NewNetwork(s *scene.Scene) *Network {
	n := &Network{scene: s}
	if s.Shaped {
		for range min(max(runtime.GOMAXPROCS(0)/4, 1), 4) {
			n.pacers = append(n.pacers, startPacer())
		}
	}
	return n
}

// Close drops whatever is still on its way.
func (n *Network) Close() {
	for _, p := range n.pacers {
		p.stop()
	}
}

// BytesIn is the number of bytes read from all connections.
func (n *Network) BytesIn() uint64 { return n.bytesIn.Load() }

// Operator is the End of an operator.
func (n *Network) Operator(operator int) End {
	return End{Site: n.scene.Workload.SiteOf(operator), Operator: operator}
}

// Dial connects to an address of an operator. On a shaped link that takes a round trip, and waits out a partition.
func (n *Network) Dial(ctx context.Context, from End, operator int, address string) (*Conn, error) {
	to := n.Operator(operator)
	if n.scene.Shaped {
		there, back := newRoute(n.scene.Workload, from, to), newRoute(n.scene.Workload, to, from)
		random := n.scene.Random("dial", n.made.Add(1))
		now := n.scene.Clock.Now()
		timer := time.NewTimer(back.arrival(there.arrival(now, 1, random), 1, random) - now)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
			return nil, fmt.Errorf("dial %s: %w", address, ctx.Err())
		}
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c, err := n.wrap(socket, from)
	if err != nil || !n.scene.Shaped {
		return c, err
	}
	if _, err := socket.Write([]byte{greetingMark, byte(from.Site), byte(from.Operator + 1)}); err != nil {
		socket.Close()
		return nil, err
	}
	c.shape(to)
	return c, nil
}

// Listener makes an operator's TCP listener accept shaped connections.
func (n *Network) Listener(inner net.Listener, operator int) net.Listener {
	return &listener{Listener: inner, network: n, self: n.Operator(operator)}
}

type listener struct {
	net.Listener
	network *Network
	self    End
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c, err := l.network.wrap(socket, l.self)
	if err != nil {
		return nil, err
	}
	c.awaitsGreeting = l.network.scene.Shaped
	return c, nil
}
