package doorlink

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/net/handover"
	"tidewater/internal/net/mutual"
	"tidewater/internal/tune"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// Line is one door's session at a desk.
type Line interface {
	deskapi.Desk
	// SetDelay gives half of each round trip, before the batches that came with it.
	SetDelay(time.Duration)
	// Doubt says, likewise, whether the door's stopwatch may have stood still.
	Doubt(bool)
	Close()
}

// CoreConfig describes the core's end of all its links.
type CoreConfig struct {
	Genesis *protocol.Genesis
	Key     *protocol.PrivateKey
	// Keys returns the door keys to accept. It is called often, so keys may come and
	// go. A list that comes with an error takes effect too, unless it is nil.
	Keys func() ([]protocol.PublicKey, error)
	// Attach begins a session.
	Attach func(deskapi.Door) Line
	// Offer is told the URL of each door that is live and open to all, when they change.
	Offer func(urls []string)
	// Home, if set, returns the operator's client URL. A reserved door that has it is all that the operator offers anyone.
	Home func() string
	// Calls answers the HTTP calls that doors pass on.
	Calls  http.Handler
	Logger *slog.Logger
	// Versions, unless zero, replaces the release's.
	Versions mutual.Versions
}

// Core is the core's end of the links to its doors.
type Core struct {
	Traffic
	// Frames and Transactions count what doors have handed over, and Refused the connections turned away.
	Frames, Transactions, Refused atomic.Uint64

	config     CoreConfig
	tls        atomic.Pointer[tls.Config]
	complaints rate.Sometimes

	mutex   sync.Mutex
	keys    []protocol.PublicKey
	guests  map[*guest]bool
	offered []string
}

// guest is a connection that has proved itself.
type guest struct {
	key     protocol.PublicKey
	address string
	version uint8
	dismiss func(reason error)
	// The rest is for a link, and not for calls.
	link *link
	hello
	trip atomic.Int64 // the least round trip, as a time.Duration
}

// DoorStatus is what a core knows of one door.
type DoorStatus struct {
	URL      string             `json:"url"`
	Address  string             `json:"address"`
	Key      protocol.PublicKey `json:"key"`
	Reserved bool               `json:"reserved"`
	// Version is that of its link.
	Version uint8 `json:"version"`
	// Live is false for a door that has a link, and has said nothing for a second.
	Live         bool    `json:"live"`
	RoundTripMs  float64 `json:"round_trip_ms"`
	BacklogBytes int     `json:"backlog_bytes"`
}

// NewCore returns a Core, which does nothing until Serve.
func NewCore(config CoreConfig) (*Core, error) {
	c := &Core{config: config, guests: map[*guest]bool{}, complaints: rate.Sometimes{Interval: 5 * time.Second}}
	return c, c.SetKey(config.Key)
}

func (c *Core) accepts(key protocol.PublicKey) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Contains(c.keys, key) {
		return fmt.Errorf("its key %s is not in door_keys", key)
	}
	return nil
}

// Serve takes doors from listener until ctx ends. When it returns it has closed the
// listener, and every session and call is over.
func (c *Core) Serve(ctx context.Context, listener net.Listener) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	calls := newCallServer(c.config.Calls, c.config.Logger)
	defer calls.close()
	var reviewing sync.WaitGroup
	defer reviewing.Wait()
	c.review()
	reviewing.Go(func() { wait.Every(ctx, reviewEvery, c.review) })
	mutual.Accept(ctx, tune.Listener(listener), maxHandshakes, deadAfter, func(attempt context.Context, conn net.Conn) func() {
		serve, err := c.answer(ctx, attempt, conn, calls)
		if err != nil && ctx.Err() == nil {
			c.Refused.Add(1)
			c.complain("a door was refused", "address", conn.RemoteAddr().String(), "cause", err)
		}
		return serve
	}, func(err error) { c.complain("cannot accept doors", "cause", err) })
}

func (c *Core) complain(message string, details ...any) {
	c.complaints.Do(func() { c.config.Logger.Warn(message, details...) })
}

func (c *Core) answer(ctx, attempt context.Context, conn net.Conn, calls *callServer) (func(), error) {
	socket, secure, err := handshake(attempt, conn, c.tls.Load(), tls.Server)
	if err != nil {
		return nil, err
	}
	version, purpose := agreed(secure)
	if purpose == forHandovers {
		defer context.AfterFunc(attempt, func() { conn.Close() })()
		handover.Answer(secure, c.config.Genesis)
		conn.Close()
		return nil, nil
	}
	g := &guest{version: version, address: conn.RemoteAddr().String(), dismiss: func(error) { conn.Close() }}
	g.key, _ = mutual.Key(secure.ConnectionState())
	var serve func()
	if purpose == forCalls {
		serve = func() { calls.serve(ctx, secure) }
	} else {
		var linked context.Context
		linked, g.link = newLink(ctx, socket, secure, c.config.Genesis, &c.Traffic, maxBacklog)
		g.dismiss, serve = g.link.end, func() { c.session(linked, g) }
		stop := context.AfterFunc(attempt, func() { conn.Close() })
		g.hello, err = readHello(g.link)
		stop()
	}
	if err == nil {
		err = c.seat(g)
	}
	if err != nil {
		g.dismiss(err)
		return nil, err
	}
	return func() {
		defer c.unseat(g)
		serve()
	}, nil
}

func readHello(l *link) (hello, error) {
	if _, err := l.decoder.next(kindHello); err != nil {
		return hello{}, err
	}
	h, err := l.decoder.readHello()
	return h, errors.Join(err, l.socket.SetReadDeadline(time.Now().Add(deadAfter)))
}

// seat gives g a place. A door may have a second connection for calls while its first ends.
func (c *Core) seat(g *guest) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	links := len(c.links())
	if (g.link != nil && links >= MaxDoors) || (g.link == nil && len(c.guests)-links >= 2*MaxDoors) {
		return fmt.Errorf("a core takes at most %d doors", MaxDoors)
	}
	c.guests[g] = true
	c.adjust()
	return nil
}

func (c *Core) unseat(g *guest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.guests, g)
	c.adjust()
}

func (c *Core) links() []*guest {
	return slices.DeleteFunc(slices.Collect(maps.Keys(c.guests)), func(g *guest) bool { return g.link == nil })
}

// session runs one door's link until it ends.
func (c *Core) session(ctx context.Context, g *guest) {
	l, logger := g.link, c.config.Logger.With("url", g.url, "address", g.address)
	logger.Info("a door joined", "reserved", g.reserved)
	line := c.config.Attach(l)
	var writing sync.WaitGroup
	l.nudge()
	writing.Go(func() { l.write(ctx, func() time.Duration { return quietAfter }, l.nudge) })
	trips, keeper := newLeastTrip(), timekeeper{line: line}
	var told time.Duration // when the last word that the door has heard was written
	l.read(kindBatch, func(t times) {
		if now := l.stopwatch(); t.echo != 0 {
			told = t.last
			trip := max(now-t.echo, 0)
			g.trip.Store(int64(trips.add(now, trip)))
			if err := keeper.take(now, trip, t); err != nil {
				l.end(err)
			} else if keeper.owed > 0 {
				l.nudge() // so that a round trip begins now
			}
		}
	}, func() error {
		batch, err := l.decoder.readBatch()
		if err == nil && ctx.Err() == nil {
			c.Frames.Add(uint64(len(batch.Events)))
			c.Transactions.Add(uint64(len(batch.Items)))
			// A door of release 0.6.0 does not say that it has lost its lease, and takers must wait for the cancels that it refuses.
			batch.Lapsed = batch.Lapsed || told > 0 && l.stopwatch()-told+batch.Pending >= deskapi.LeaseTerm-deskapi.MaxTrail
			batch.Private = g.reserved && (c.config.Home == nil || c.config.Home() != g.url)
			line.Hand(batch)
		}
		return err
	})
	line.Close()
	writing.Wait()
	c.Ended.Add(1)
	logger.Info("a door left", "cause", context.Cause(ctx))
}

// review takes up a change of keys, and notices doors that have fallen quiet or behind.
func (c *Core) review() {
	keys, err := c.config.Keys()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.complain("door_keys needs mending", "cause", err, "old_keys_stay", keys == nil)
	}
	if err == nil || keys != nil {
		c.keys = keys
	}
	for g := range c.guests {
		if !slices.Contains(c.keys, g.key) {
			g.dismiss(errors.New("its key was taken out of door_keys"))
		}
	}
	c.adjust()
}

// adjust sets the pace, shares out the backlog and offers the live doors.
func (c *Core) adjust() {
	links, backlogs := c.links(), 0
	var urls []string
	for _, g := range links {
		g.link.pace.Store(int64(pace(len(links))))
		backlogs += g.link.Backlog()
		if g.live() && !g.reserved {
			urls = append(urls, g.url)
		}
	}
	for _, g := range links {
		if backlogs > maxBacklogs && g.link.Backlog() > maxBacklogs/len(links) {
			g.dismiss(errBacklog)
		}
	}
	slices.Sort(urls)
	if !slices.Equal(urls, c.offered) {
		c.offered = urls
		c.config.Offer(slices.Clone(urls))
	}
}

func (g *guest) live() bool { return g.link.silence() < quietAfter }

// Doors lists the doors that have a link, by URL.
func (c *Core) Doors() []DoorStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var doors []DoorStatus
	for _, g := range c.links() {
		doors = append(doors, DoorStatus{URL: g.url, Address: g.address, Key: g.key, Reserved: g.reserved, Version: g.version, Live: g.live(),
			RoundTripMs: float64(g.trip.Load()) / float64(time.Millisecond), BacklogBytes: g.link.Backlog()})
	}
	slices.SortFunc(doors, func(a, b DoorStatus) int { return cmp.Or(cmp.Compare(a.URL, b.URL), cmp.Compare(a.Address, b.Address)) })
	return doors
}
