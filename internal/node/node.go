// Package node runs one operator. It gives a replica its goroutines, sockets,
// clock and disk, and serves clients and monitoring. It decides nothing.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/admit"
	"tidewater/internal/archive"
	"tidewater/internal/clock"
	"tidewater/internal/disk"
	"tidewater/internal/gateway"
	"tidewater/internal/peer"
	"tidewater/internal/replica"
	"tidewater/internal/tune"
	"tidewater/internal/wal"
	"tidewater/protocol"
)

// Config describes an operator.
type Config struct {
	Genesis *protocol.Genesis
	Key     *protocol.PrivateKey
	DataDir string
	// The addresses to listen on. An empty AdminListen serves no monitoring.
	PeerListen, ClientListen, AdminListen string
	// TLS, if set, is for clients.
	TLS *tls.Config
	// RetainBytes, unless zero, is the size beyond which old data is deleted.
	RetainBytes int64
	// Congestion names the TCP congestion controller for peers: see peer.Config.
	Congestion string
	Logger     *slog.Logger

	// The rest stands in for the machine in tests, and may be left zero.
	FS   disk.FS
	Wall func() time.Time
	Dial func(ctx context.Context, peer int, address string) (net.Conn, error)
	// Wrap may replace a connection to a peer, and WrapListener the clients' listener.
	Wrap         func(conn net.Conn, peer int) net.Conn
	WrapListener func(net.Listener) net.Listener
	// Author, WrapEnv and Outbox stand between the node and what it says to peers and clients.
	Author  replica.Author
	WrapEnv func(replica.Env) replica.Env
	Outbox  func() gateway.Outbox
}

// recentBytes is how much of the feed is served from memory: two seconds of a
// burst. The pool holds the same bodies for longer, so it costs little.
const recentBytes = 256 << 20

type node struct {
	Config
	self    int
	stop    context.CancelCauseFunc
	log     *wal.Log
	archive *archive.Archive
	clock   *clock.Clock
	mesh    *peer.Mesh
	replica *replica.Replica
	metrics *metrics
	poll    *admit.Poll
	began   time.Time

	neighbour atomic.Int32 // who gets what is passed on; self if nobody does
	shares    []share      // by author

	intake intake
	events chan replica.Event
	syncs  *queue[durable]
	stages [replica.Stages]*queue[func() replica.Event]

	status     atomic.Pointer[replica.Status]
	joinedSize atomic.Uint64 // of the feed, at the last join from a checkpoint
	exports    chan struct{}
	complaints rate.Sometimes
	// damageNotices keeps strangers' audits from flooding the log.
	damageNotices rate.Sometimes
}

// Run runs an operator until ctx ends, and then returns nil. It returns an error
// if it cannot start, or had to stop so as not to give a wrong answer.
func Run(ctx context.Context, config Config) (err error) {
	self, ok := config.Genesis.Index(config.Key.Public())
	if !ok {
		return fmt.Errorf("the key %s is not an operator's in this genesis", config.Key.Public())
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.FS == nil {
		config.FS = disk.OS{}
	}
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	n := &node{Config: config, self: self, stop: stop, events: make(chan replica.Event, maxEvents), syncs: newQueue[durable](),
		clock: clock.New(clock.Config{Operators: config.Genesis.N(), Wall: config.Wall}), exports: make(chan struct{}, maxExports),
		complaints: rate.Sometimes{Interval: time.Second}, poll: admit.NewPoll(config.Genesis.N()), began: time.Now()}
	n.neighbour.Store(int32(self))
	n.shares = newShares(config.Genesis.N())
	n.damageNotices.Interval = time.Minute
	n.intake.clock, n.metrics = n.clock, newMetrics(n)
	for stage := range n.stages {
		n.stages[stage] = newQueue[func() replica.Event]()
	}
	if n.log, err = wal.Open(n.FS, n.DataDir, wal.Options{}); err != nil {
		return err
	}
	defer func() {
		if closeErr := n.log.Close(); err == nil {
			err = closeErr
		}
	}()
	if err := n.open(); err != nil {
		return err
	}
	defer n.replica.Close()
	if err := n.serve(running); err != nil {
		return err
	}
	if ctx.Err() != nil && errors.Is(context.Cause(running), context.Cause(ctx)) {
		return nil
	}
	return context.Cause(running)
}

func (n *node) open() (err error) {
	began := time.Now()
	if err := claim(n.FS, n.DataDir, n.Genesis, n.self); err != nil {
		return err
	}
	n.archive, err = archive.Open(n.log, n.Genesis, archive.Options{RetainBytes: n.RetainBytes, RecentBytes: recentBytes, OnDamage: func(err error) {
		n.Logger.Error("stored data is damaged, and will be fetched from peers", "error", err)
	}})
	if err != nil {
		return err
	}
	var world replica.Env = env{n}
	if n.WrapEnv != nil {
		world = n.WrapEnv(world)
	}
	n.replica, err = replica.Open(replica.Config{Genesis: n.Genesis, Key: n.Key, Self: n.self, Log: n.log, Archive: n.archive,
		Env: world, Author: n.Author, Logger: n.Logger, Workers: max(runtime.GOMAXPROCS(0)/2, 1), Observe: n.metrics.observe})
	if err != nil {
		return err
	}
	status := n.replica.Status()
	n.status.Store(&status)
	n.Logger.Info("starting", "operator", n.self, "network", n.Genesis.Network(), "height", status.Result.Height,
		"size", n.archive.Size(), "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// serve runs every goroutine of the node, and returns once ctx has ended them.
func (n *node) serve(ctx context.Context) error {
	listeners, err := listen(ctx, n.PeerListen, n.ClientListen, n.AdminListen)
	if err != nil {
		return err
	}
	defer closeAll(listeners)
	peers, clients, admin := listeners[0], tune.Listener(listeners[1]), listeners[2]
	if n.WrapListener != nil {
		clients = n.WrapListener(clients)
	}
	if n.TLS != nil {
		clients = tls.NewListener(clients, n.TLS)
	}
	n.mesh, err = peer.New(peer.Config{Genesis: n.Genesis, Key: n.Key, Listener: peers, Dial: n.Dial, Wrap: n.Wrap,
		Congestion: n.Congestion, Logger: n.Logger,
		Handle:    func(from int, class peer.Class, message []byte) { n.handle(ctx, from, class, message) },
		Connected: func(operator int, class peer.Class) { n.connected(ctx, operator, class) }})
	if err != nil {
		return err
	}
	door := gateway.New(gateway.Config{Genesis: n.Genesis, Backend: backend{n}, Archive: n.archive, Logger: n.Logger,
		Outbox: n.Outbox, Metrics: n.metrics.registry, Agree: n.agree, Incomplete: n.incomplete,
		Status: func() any { return n.summary() },
		Routes: map[string]http.Handler{"GET /v1/reports": http.HandlerFunc(n.serveReports)}})

	var group sync.WaitGroup
	for _, run := range []func(context.Context){n.runReplica, n.runSyncs, n.runClock, n.runRetention, n.watchHoles, n.mesh.Run} {
		group.Go(func() { run(ctx) })
	}
	for stage := range n.stages {
		group.Go(func() { n.runStage(ctx, replica.Stage(stage)) })
	}
	group.Go(func() { n.stop(door.Serve(ctx, clients)) })
	if admin != nil {
		group.Go(func() { n.stop(n.serveAdmin(ctx, admin)) })
	}
	group.Wait()
	return nil
}

// listen opens the peers', the clients' and, unless its address is empty, the
// admin listener.
func listen(ctx context.Context, addresses ...string) ([]net.Listener, error) {
	listeners := make([]net.Listener, len(addresses))
	for i, purpose := range []string{"peers", "clients", "monitoring"} {
		if addresses[i] == "" && purpose == "monitoring" {
			continue
		}
		var err error
		if listeners[i], err = new(net.ListenConfig).Listen(ctx, "tcp", addresses[i]); err != nil {
			closeAll(listeners)
			return nil, fmt.Errorf("cannot listen for %s: %w", purpose, err)
		}
	}
	return listeners, nil
}

func closeAll(listeners []net.Listener) {
	for _, l := range listeners {
		if l != nil {
			_ = l.Close() // its server may have closed it already
		}
	}
}
