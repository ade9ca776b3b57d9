package load

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/client"
	"tidewater/lab/crowd"
	"tidewater/lab/link"
)

// maxPending is more than a session has open in any workload, so that ErrFull hides no overload.
const maxPending = 8 << 20

// session is one client at a site: a member of the crowd, or else a client.Client and the sockets under it.
type session struct {
	number int // from 1
	site   int
	member *crowd.Client
	client *client.Client
	conns  []atomic.Pointer[link.Conn] // the last that was written to, for each operator
	// alone says that it stands for one trader, and so never merges transactions that are due at different times.
	alone bool
}

// openSession makes a client that sends about the given share of all transactions.
func (g *Generator) openSession(site int, share float64) (*session, error) {
	if g.crowd == nil {
		return g.openClient(site)
	}
	// Far above the crowd's own members, and unlike those of the other generators.
	const firstVisitor = 12 << 20
	number := firstVisitor + int(g.opened.Load())*g.Part.Count + g.Part.Index
	if g.w.Crowd != nil {
		return g.newMember(site, g.crowd.Add(number, site, g.work(share))), nil
	}
	return g.newMember(site, g.crowd.AddShared(number, site, g.work(share))), nil
}

func (g *Generator) newMember(site int, member *crowd.Client) *session {
	return &session{number: int(g.opened.Add(1)), site: site, member: member}
}

// noted is a connection that notes when it is the last one written to. A client also
// makes calls beside its stream, so the last one dialled may carry no frame.
type noted struct {
	*link.Conn
	last *atomic.Pointer[link.Conn]
}

func (c noted) Write(p []byte) (int, error) {
	c.last.Store(c.Conn)
	return c.Conn.Write(p)
}

var errStandIn = errors.New("a stand-in takes no clients")

// openClient makes a session of package client, which can also read the feed and look receipts up.
func (g *Generator) openClient(site int) (*session, error) {
	s := &session{number: int(g.opened.Add(1)), site: site, conns: make([]atomic.Pointer[link.Conn], g.w.Operators)}
	var err error
	s.client, err = client.New(client.Config{
		Genesis: g.Scene.Genesis, Certificates: g.certificates, MaxPending: maxPending, IgnoreAdvice: g.IgnoreAdvice, TLS: g.trust,
		Unordered:      true, // the load is open loop
		EndOnRefusal:   true, // the checker looks for refused calls in the feed
		SkipSignatures: true, // the checker verifies every bundle in the feed
		Dial: func(ctx context.Context, operator int, _ string) (net.Conn, error) {
			if g.Solo != nil {
				if operator > 0 {
					return nil, errStandIn
				}
				return new(net.Dialer).DialContext(ctx, "tcp", g.Scene.Doors[0][0])
			}
			conn, err := g.network.Dial(ctx, site, operator)
			if err != nil {
				return nil, err
			}
			return noted{conn, &s.conns[operator]}, nil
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

// sessions lists the open sessions of package client.
func (g *Generator) sessions() []*session {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Keys(g.open))
}

// awaitConnected waits until a new session has reached the network.
func (g *Generator) awaitConnected(ctx context.Context, s *session) error {
	if s.member == nil {
		return s.client.Wait(ctx)
	}
	// Like package client, it does not wait long for an operator that may be down.
	for patient := g.clock.Now() + socketTimeout; ; {
		if missing := g.crowd.Operators - s.member.Connections(); missing == 0 || missing <= g.w.F() && g.clock.Now() > patient {
			return nil
		}
		if !g.clock.SleepUntil(ctx, g.clock.Now()+100*time.Millisecond) {
			return ctx.Err()
		}
	}
}

func (s *session) pending() int {
	if s.member != nil {
		return s.member.Pending()
	}
	return s.client.Pending()
}

// closeSession settles whatever the session still awaits as unanswered.
func (g *Generator) closeSession(s *session) {
	if s.member != nil {
		s.member.Close()
		return
	}
	s.client.Close()
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.open, s)
}

func (g *Generator) closeSessions() {
	for _, s := range g.sessions() {
		g.closeSession(s)
	}
	if g.crowd != nil {
		g.crowd.Close()
	}
}

// drop cuts the session's connections under it, as a broken network would.
func (s *session) drop() {
	if s.member != nil {
		s.member.Drop()
	}
	for i := range s.conns {
		if conn := s.conns[i].Load(); conn != nil {
			conn.Close()
		}
	}
}
