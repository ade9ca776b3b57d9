// Package crowd plays many thousands of clients, each with connections of its own, on a few goroutines.
//
// Each has the sender of package client, with the options that users get. When a door fails it moves to the
// operator's next. Every receipt is verified. Clients share only the verdicts on certificates.
//
// Each client belongs to one loop, which reads its sockets and keeps its timers. In a shaped scene the loop delays both
// directions, so an operator does no work for the lab.
package crowd

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/client"
	"tidewater/client/sender"
	"tidewater/lab/link"
	"tidewater/lab/scene"
)

// Config describes a crowd.
type Config struct {
	Scene *scene.Scene
	// Operators is how many of the operators, from 0, the clients connect to.
	Operators    int
	Loops        int
	Certificates *client.CertificateCache
	MaxPending   int
	IgnoreAdvice bool
	// Lifetime is that of each stream's bundles. Zero gives the default.
	Lifetime time.Duration
}

// Crowd is one process's clients. It is safe for concurrent use.
type Crowd struct {
	Config
	clock   *scene.Clock
	trust   *tls.Config
	sites   []site
	loops   []*loop
	seating sync.Mutex // guards each loop's work

	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup
	added    atomic.Int64
	down     atomic.Int64 // links
	dialling atomic.Int64
	failure  atomic.Pointer[error] // the latest of a dial
}

// site is the view from one place on the map.
type site struct {
	roundTrips []time.Duration // by operator
	paths      []link.Path
}

// New starts a crowd with no clients. Close ends it.
func New(config Config) (*Crowd, error) {
	s, w := config.Scene, config.Scene.Workload
	c := &Crowd{Config: config, clock: &s.Clock, trust: scene.ClientTLS(w), sites: make([]site, len(w.Sites))}
	for number := range c.sites {
		here := site{roundTrips: make([]time.Duration, c.Operators), paths: make([]link.Path, c.Operators)}
		for operator := range c.Operators {
			here.roundTrips[operator] = w.RoundTrip(number, w.SiteOf(operator))
			if s.Shaped {
				here.paths[operator] = link.ClientPath(w, number, operator)
			}
		}
		c.sites[number] = here
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	for range max(config.Loops, 1) {
		l, err := newLoop(c)
		if err != nil {
			c.Close()
			return nil, err
		}
		c.loops = append(c.loops, l)
		c.running.Go(l.run)
	}
	return c, nil
}

// Add makes a client at a site, which connects in the background. Its number chooses its doors, the operator that it
// asks among the nearest, and on loopback its own address. It goes to the loop that has the least work so far,
// so add the busiest first. Any unit of work will do.
func (c *Crowd) Add(number, site int, work float64) *Client { return c.add(number, site, work, false) }

// AddShared is Add for a client that stands for many.
func (c *Crowd) AddShared(number, site int, work float64) *Client {
	return c.add(number, site, work, true)
}

func (c *Crowd) idlest(work float64) *loop {
	c.seating.Lock()
	defer c.seating.Unlock()
	l := slices.MinFunc(c.loops, func(a, b *loop) int { return cmp.Compare(a.work, b.work) })
	l.work += work
	return l
}

func (c *Crowd) add(number, site int, work float64, shared bool) *Client {
	member := c.newClient(number, site, work)
	config := sender.Config{Genesis: c.Scene.Genesis, Nodes: c.Operators, MaxPending: c.MaxPending, IgnoreAdvice: c.IgnoreAdvice, EndOnRefusal: true, Unordered: true}
	member.sender = sender.New(config, transport{member}, time.Now())
	member.listener, member.shared, member.streams = member.sender, shared, map[uint64]*chain{}
	biases := c.Scene.Random("biases", uint64(number))
	for operator := range member.links {
		member.sender.SetBias(operator, time.Duration(biases.Int64N(int64(sender.MaxBias))))
	}
	c.enrol(member)
	return member
}

// newClient makes a client with no listener.
func (c *Crowd) newClient(number, site int, work float64) *Client {
	member := &Client{loop: c.idlest(work), number: number, site: &c.sites[site], links: make([]operatorLink, c.Operators)}
	// As in package client, the choice of door is independent for each operator.
	doors := c.Scene.Random("doors", uint64(number))
	for operator := range member.links {
		member.links[operator] = operatorLink{client: member, operator: operator, door: doors.IntN(len(c.Scene.Doors[operator]))}
		if c.Scene.Shaped {
			member.links[operator].detour = link.Detour(c.Scene.Workload, number, operator)
		}
	}
	return member
}

// enrol gives a client to its loop, which dials for it.
func (c *Crowd) enrol(member *Client) {
	l := member.loop
	c.added.Add(1)
	c.down.Add(int64(c.Operators))
	l.post(func() {
		l.clients[member] = true
		for operator := range member.links {
			l.undialled = append(l.undialled, &member.links[operator])
		}
	})
}

// ErrTurnedAway means that an operator answered, but would not or could not take another connection.
var ErrTurnedAway = errors.New("the operators do not hold this many clients")

// Connect waits until every client is connected to every operator. It gives up once an operator has turned
// clients away for a few seconds in which none got in.
func (c *Crowd) Connect(ctx context.Context) error {
	const patience, pause = 5 * time.Second, 20 * time.Millisecond
	least, since := c.down.Load(), time.Now()
	for down := least; down > 0; down = c.down.Load() {
		if down < least {
			least, since = down, time.Now()
		}
		cause := ctx.Err()
		if failure := c.failure.Load(); failure != nil && (cause != nil || errors.Is(*failure, ErrTurnedAway) && time.Since(since) > patience) {
			cause = errors.Join(*failure, cause)
		}
		if cause != nil {
			return fmt.Errorf("%d of the crowd's %d connections are not open: %w", down, c.added.Load()*int64(c.Operators), cause)
		}
		time.Sleep(pause)
	}
	return nil
}

// Close drops every connection, and ends all that the clients await with client.ErrClosed.
func (c *Crowd) Close() {
	c.cancel()
	c.running.Wait()
}
