package peer

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"tidewater/internal/wait"
)

// acceptPause follows a failed accept, which mostly means that file
// descriptors ran out.
const acceptPause = 50 * time.Millisecond

func (m *Mesh) accept(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for {
		conn, err := m.config.Listener.Accept()
		if err != nil {
			if errors.Is(err, net.ErrClosed) || !wait.Sleep(ctx, acceptPause) {
				return
			}
			m.strangerWarning.Do(func() { m.config.Logger.Warn("cannot accept peers", "cause", err) })
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, m.config.DeadAfter)
		v := m.door.enter(sourceOf(conn.RemoteAddr()), cancel)
		group.Go(func() {
			defer cancel()
			defer m.door.leave(v)
			s, err := m.answer(attempt, conn)
			if err == nil {
				s.link.adopt(attempt, s)
			} else if ctx.Err() == nil {
				m.strangerWarning.Do(func() {
					m.config.Logger.Warn("peer connection refused", "address", conn.RemoteAddr().String(), "cause", err)
				})
			}
		})
	}
}

// door bounds the handshakes in progress. Refusing newcomers when full would
// let a stranger lock the operators out by holding sockets open, so it evicts
// the oldest visitor of the busiest source instead.
type door struct {
	limit int

	mu       sync.Mutex
	visitors []*visitor // oldest first
}

type visitor struct {
	source netip.Prefix
	evict  func()
}

func (d *door) enter(source netip.Prefix, evict func()) *visitor {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.visitors) >= d.limit {
		counts, most := map[netip.Prefix]int{}, 0
		for _, v := range d.visitors {
			counts[v.source]++
			most = max(most, counts[v.source])
		}
		i := slices.IndexFunc(d.visitors, func(v *visitor) bool { return counts[v.source] == most })
		d.visitors[i].evict()
		d.visitors = slices.Delete(d.visitors, i, i+1)
	}
	v := &visitor{source, evict}
	d.visitors = append(d.visitors, v)
	return v
}

func (d *door) leave(v *visitor) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.visitors = slices.DeleteFunc(d.visitors, func(other *visitor) bool { return other == v })
}

// sourceOf is an IPv4 address, or the /64 that one IPv6 host can draw from.
func sourceOf(address net.Addr) netip.Prefix {
	tcp, ok := address.(*net.TCPAddr)
	if !ok {
		return netip.Prefix{}
	}
	ip := tcp.AddrPort().Addr().Unmap()
	return netip.PrefixFrom(ip, min(ip.BitLen(), 64)).Masked()
}
