// Package link makes TCP connections on one machine behave like links on a workload's map.
//
// Each end delays what it writes, in order, by the link's delay, jitter, loss and partitions, so reading costs nothing
// extra. A connection buffers a bounded amount and then blocks its writer. Conditions are a function of the workload
// and the run's clock, so processes need not talk to agree on them. A client names its site in a short greeting;
// a connection without one, such as the checker's, is not delayed. In a scene that is not shaped, connections only
// count their bytes and note when they were written.
package link

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"tidewater/lab/scene"
	"tidewater/protocol/tcp"
)

// end is one end of a link.
type end struct{ site, operator int }

// client stands in end.operator for everything that is not an operator.
const client = -1

// A client's greeting is this byte, which starts neither TLS nor HTTP, and then its site.
const greetingMark = 0xfe

// Network makes one process's connections.
type Network struct {
	scene   *scene.Scene
	pacers  []*pacer
	made    atomic.Uint64
	dials   []atomic.Uint64 // by operator
	bytesIn atomic.Uint64
}

// NewNetwork starts a Network, which must be closed. Each pacer is a goroutine that can make about 100,000 delayed
// writes a second.
func NewNetwork(s *scene.Scene, pacers int) *Network {
	n := &Network{scene: s, dials: make([]atomic.Uint64, len(s.Doors))}
	if s.Shaped {
		var longest time.Duration
		for from := range s.Workload.Sites {
			for to := range s.Workload.Sites {
				longest = max(longest, s.Workload.RoundTrip(from, to))
			}
		}
		for range max(pacers, 1) {
			n.pacers = append(n.pacers, startPacer(longest))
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

// BytesIn is the number of bytes read from all connections but those of a Listener, which the door counts.
func (n *Network) BytesIn() uint64 { return n.bytesIn.Load() }

func (n *Network) endOf(operator int) end { return end{n.scene.Workload.SiteOf(operator), operator} }

// Dial connects a client at a site to one of an operator's doors, each in turn. On a shaped link that takes a round trip.
func (n *Network) Dial(ctx context.Context, site, operator int) (*Conn, error) {
	from, to, doors := end{site, client}, n.endOf(operator), n.scene.Doors[operator]
	address := doors[n.dials[operator].Add(1)%uint64(len(doors))]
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
	_ = tcp.Tune(socket, tcp.Congestion) // as the client would, could it see the socket
	c := n.wrap(tcp.Steered(socket), from)
	if n.scene.Shaped {
		if _, err := socket.Write([]byte{greetingMark, byte(site)}); err != nil {
			socket.Close()
			return nil, err
		}
		c.shape(to)
	}
	return c, nil
}

// Peer wraps an operator's end of a TCP connection to another operator.
func (n *Network) Peer(socket net.Conn, self, peer int) *Conn {
	c := n.wrap(socket, n.endOf(self))
	if n.scene.Shaped {
		c.shape(n.endOf(peer))
	}
	return c
}

// Listener makes an operator's TCP listener for clients accept shaped connections. Those that need no delay here
// stay bare: a door polls only a bare socket, and gives any other a goroutine, which costs far more.
func (n *Network) Listener(inner net.Listener, operator int) net.Listener {
	return &listener{Listener: inner, network: n, self: n.endOf(operator)}
}

type listener struct {
	net.Listener
	network *Network
	self    end
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if !l.network.scene.Shaped || inCrowd(socket.RemoteAddr()) {
		return socket, nil
	}
	c := l.network.wrap(socket, l.self)
	c.accepted, c.awaitsGreeting = true, true
	return c, nil
}

// inCrowd knows a crowd's client, which delays its own bytes, by its loopback address outside 127.0.0.0/16.
func inCrowd(remote net.Addr) bool {
	ip := remote.(*net.TCPAddr).IP.To4()
	return ip.IsLoopback() && ip[1] != 0
}
