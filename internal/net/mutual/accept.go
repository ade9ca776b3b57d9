package mutual

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"tidewater/internal/net/budget"
	"tidewater/internal/wait"
)

// acceptPause follows a failed accept, which mostly means that file
// descriptors ran out.
const acceptPause = 50 * time.Millisecond

// Answer authenticates conn before ctx ends, or closes it. It returns what then serves
// the connection, if anything is left to do, and that does not count as a handshake.
type Answer func(ctx context.Context, conn net.Conn) (serve func())

// Accept gives each of listener's connections to answer, on a goroutine of its own,
// until listener is closed. It allows limit handshakes at once, each for timeout, and
// returns when all its goroutines have.
func Accept(ctx context.Context, listener net.Listener, limit int, timeout time.Duration, answer Answer, failed func(error)) {
	var group sync.WaitGroup
	defer group.Wait()
	waiting := porch{limit: limit}
	for {
		conn, err := listener.Accept()
		if err != nil {
			if errors.Is(err, net.ErrClosed) || !wait.Sleep(ctx, acceptPause) {
				return
			}
			failed(err)
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, timeout)
		v := waiting.enter(sourceOf(conn.RemoteAddr()), cancel)
		group.Go(func() {
			serve := answer(attempt, conn)
			waiting.leave(v)
			cancel()
			if serve != nil {
				serve()
			}
		})
	}
}

// porch bounds the handshakes in progress. Refusing newcomers when full would
// let a stranger lock the operators out by holding sockets open, so it evicts
// the oldest visitor of the busiest source instead.
type porch struct {
	limit int

	mu       sync.Mutex
	visitors []*visitor // oldest first
}

type visitor struct {
	source netip.Addr
	evict  func()
}

func (p *porch) enter(source netip.Addr, evict func()) *visitor {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.visitors) >= p.limit {
		counts, most := map[netip.Addr]int{}, 0
		for _, v := range p.visitors {
			counts[v.source]++
			most = max(most, counts[v.source])
		}
		i := slices.IndexFunc(p.visitors, func(v *visitor) bool { return counts[v.source] == most })
		p.visitors[i].evict()
		p.visitors = slices.Delete(p.visitors, i, i+1)
	}
	v := &visitor{source, evict}
	p.visitors = append(p.visitors, v)
	return v
}

func (p *porch) leave(v *visitor) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.visitors = slices.DeleteFunc(p.visitors, func(other *visitor) bool { return other == v })
}

func sourceOf(address net.Addr) netip.Addr {
	remote, _ := address.(*net.TCPAddr) // nil gives the zero address
	return budget.Source(remote.AddrPort().Addr())
}
