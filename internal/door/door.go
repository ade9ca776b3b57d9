// Package door takes clients' frames from the socket to a desk, and the desk's answers back.
//
// A frame is stamped as it is read, and put on its loop's tray. Checkers cut the trays
// into batches, hash them, check every signature and hand them to the desk, with their
// ages. Answers leave through outlets. A door has no disk, no key and no archive, and an
// idle stream has no goroutine, timer or buffer. limits.go states every limit.
//
// Serve gives a door its goroutines and sockets. A simulation calls Open, Stream.Read,
// Next, Finish, Tick and Flush in its place, and sets Config.Now.
package door

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/reprieve"
	"tidewater/internal/door/socket"
	"tidewater/internal/tune"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// Config is what a Door needs. Only the first two fields are required.
type Config struct {
	Genesis *protocol.Genesis
	// Calls answers the HTTP calls that read: see desk.Desk.Handler.
	Calls http.Handler

	// TLS, if set, is required of every client.
	TLS *tls.Config
	// TrustedProxies are believed when they name a caller.
	TrustedProxies []net.IPNet
	// Reserved, unless empty, lists the only accounts whose transactions this door takes.
	Reserved []protocol.PublicKey
	// AlwaysForwards says that the desk has no lane, and passes on even what asks not to be forwarded.
	AlwaysForwards bool
	// Separate says that the desk is in another process.
	Separate bool
	// URL, if set, gives the door to list if the desk knows of none.
	URL func() string
	// Drain is how long it goes on serving the clients that it has, once Serve's context has ended. Its desk must outlast that.
	Drain time.Duration
	// Memory is how many bytes the process may use. Zero stands for 4 GiB.
	Memory int64
	// MaxStreams, unless zero, replaces the limit that follows from Memory.
	MaxStreams int
	Logger     *slog.Logger
	Metrics    prometheus.Registerer

	// The rest is for tests and simulations.
	Limits Limits
	// Now reads a stopwatch.
	Now func() time.Duration
	// Outbox, if set, is called for each stream.
	Outbox func() Outbox
}

// Outbox stands between a stream and its client, in tests of clients. One goroutine at a time uses it.
type Outbox interface {
	// Write passes on a frame, which it must not change. write keeps what it is given.
	Write(frame []byte, write func([]byte))
}

// Door serves clients on behalf of one desk at a time.
type Door struct {
	config   Config
	network  protocol.Hash
	began    time.Time
	sockets  *socket.Server
	reserved map[protocol.PublicKey]bool
	refusals *answer.Refusals

	session    atomic.Pointer[session]
	lastStream atomic.Uint64
	draining   atomic.Bool  // it has closed its listener
	served     atomic.Bool  // by sockets, rather than by a simulation
	open, loud atomic.Int64 // streams, and those of them that are not quiet

	trays     []*tray // one for each loop, and the last for HTTP
	batches   batches
	sightings *sightings
	meters    *meters
	reprieves *reprieve.Table // of what streams forward
	turnstile *turnstile
	outlets   []*outlet

	// calls is held for reading by every HTTP call, so that Serve can wait for them all.
	calls      sync.RWMutex
	stopping   <-chan struct{}
	longBodies *semaphore.Weighted
	posts      *posts
}

// New returns a Door, which refuses all until Join.
func New(config Config) *Door {
	config.Logger, config.Limits = cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), cmp.Or(config.Limits, defaultLimits(config))
	d := &Door{config: config, network: config.Genesis.Network(), began: time.Now(), sockets: socket.New(socketLimits(config)),
		reserved: map[protocol.PublicKey]bool{}, refusals: answer.NewRefusals(config.Metrics), longBodies: semaphore.NewWeighted(maxLongBodies)}
	for _, account := range config.Reserved {
		d.reserved[account] = true
	}
	loops, outlets, secret := 1, 1, uint64(0x9e3779b97f4a7c15) // a simulation must not depend on the machine, or on chance
	if config.Now == nil {
		d.config.Now = func() time.Duration { return time.Since(d.began) }
		loops, outlets, secret = d.sockets.Loops(), min((tune.Cores()+3)/4, maxOutlets), rand.Uint64() //nolint:gosec // The runtime seeds it from the system.
	}
	d.sightings, d.meters, d.turnstile = newSightings(config.Limits.Sightings, secret), newMeters(secret), newTurnstile()
	d.posts, d.reprieves = newPosts(config.Memory, secret), reprieve.New()
	for range loops + 1 {
		d.trays = append(d.trays, new(tray))
	}
	for range outlets {
		d.outlets = append(d.outlets, newOutlet(d))
	}
	d.batches.init(config.Limits)
	d.register(config.Metrics)
	describeProcess(config)
	return d
}

// Serve serves listener, to which it applies TLS, until ctx ends, and then returns nil.
// By the time that it returns it has closed the listener and every connection, and
// makes no more calls to the desk. Call it once.
func (d *Door) Serve(ctx context.Context, listener net.Listener) error {
	d.served.Store(true)
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, func() {
		d.draining.Store(true)
		wait.Sleep(working, d.config.Drain)
		stop()
	})()
	d.stopping = working.Done()
	var workers sync.WaitGroup
	for range d.config.Limits.Checkers {
		workers.Go(func() { d.runChecker(working) })
	}
	for _, o := range d.outlets {
		workers.Go(func() { o.run(working) })
	}
	workers.Go(func() { wait.Every(working, TickInterval, d.Tick) })
	err := d.sockets.Serve(ctx, listener, &http.Server{
		Handler:        d.routes(),
		BaseContext:    func(net.Listener) context.Context { return working },
		ReadTimeout:    requestTimeout,
		WriteTimeout:   maxWait + answer.Timeout, // for answers that set no deadline of their own
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       slog.NewLogLogger(d.config.Logger.Handler(), slog.LevelDebug),
		// Otherwise a probe of "OPTIONS *" finds any node healthy.
		DisableGeneralOptionsHandler: true,
	})
	stop()
	workers.Wait()
	d.calls.Lock() // never released: no call may start from now on
	return err
}

// Join begins a session, in place of any other, and returns the door as its desk sees it.
// The door calls desk only once it has been given a State.
func (d *Door) Join(desk deskapi.Desk) deskapi.Door {
	d.Leave()
	s := d.newSession()
	s.desk = desk
	d.session.Store(s)
	return s
}

// Beside joins the door to a desk in the same process. attach is desk.Desk.Attach.
func Beside[Line deskapi.Desk](d *Door, attach func(deskapi.Door) Line) Line {
	s := d.newSession()
	line := attach(s)
	s.desk = line
	d.session.Store(s)
	return line
}

// Leave ends the session. Its streams are closed, since the desk forgets what they await.
func (d *Door) Leave() {
	if s := d.session.Swap(nil); s != nil {
		s.over.Store(true)
		for _, o := range d.outlets {
			o.closeAll(s)
		}
	}
}

// Spent reports whether the door has let go of every frame that was delivered before the call,
// but for the answers to HTTP submissions. It waits for nothing.
func (d *Door) Spent() bool {
	// A frame passes from an outlet to a socket, so they are asked in that order.
	return d.config.Outbox == nil && !slices.ContainsFunc(d.outlets, (*outlet).busy) && d.served.Load() && !d.sockets.Writing()
}

// Flush writes what waits in the outlets.
func (d *Door) Flush() {
	for _, o := range d.outlets {
		o.flush()
		o.reportDrained()
	}
}
