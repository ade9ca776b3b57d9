package load

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync/atomic"

	"tidewater/client"
	"tidewater/internal/lab/link"
	"tidewater/internal/lab/traffic"
)

// session is one client.Client at a site, and the sockets under it.
type session struct {
	site   int
	client *client.Client
	conns  []atomic.Pointer[link.Conn] // the latest to each operator
	// due is the frame that the dispatcher is filling.
	due      []*traffic.Tx
	dueBytes int
}

func (g *Generator) openSession(site int) (*session, error) {
	s := &session{site: site, conns: make([]atomic.Pointer[link.Conn], g.w.Operators)}
	var err error
	s.client, err = client.New(client.Config{
		Genesis: g.Scene.Genesis, Certificates: g.certificates, MaxPending: 8 << 20, IgnoreAdvice: g.IgnoreAdvice,
		Dial: func(ctx context.Context, operator int, _ string) (net.Conn, error) {
			conn, err := g.network.Dial(ctx, site, operator)
			if err != nil {
				return nil, err
			}
			s.conns[operator].Store(conn)
			return conn, nil
		},
	})
	if err != nil {
		return nil, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.open[s] = true
	return s, nil
}

func (g *Generator) sessions() []*session {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Keys(g.open))
}

// closeSession settles whatever the session still awaits as unanswered.
func (g *Generator) closeSession(s *session) {
	s.client.Close()
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.open, s)
}

func (g *Generator) closeSessions() {
	for _, s := range g.sessions() {
		g.closeSession(s)
	}
}

// drop cuts the session's connections under it, as a broken network would.
func (s *session) drop() {
	for i := range s.conns {
		if conn := s.conns[i].Load(); conn != nil {
			conn.Close()
		}
	}
}
