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

	intake intake
	queues queues
	lobby  *lobby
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
	n.damageNotices.Interval = time.Minute
	n.intake.clock, n.metrics, n.lobby = n.clock, newMetrics(n), newLobby(config.Genesis.N())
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
	if err := claim(n.FS, n.DataDir, n.Genesis, n.self); err != nil {
		return err
	}
	if err := n.run(running); err != nil {
		return err
	}
	if ctx.Err() != nil && errors.Is(context.Cause(running), context.Cause(ctx)) {
		return nil
	}
	return context.Cause(running)
}

// run meets the peers and sets the clock while it reads the disk, since each of
// these takes about as long, and then serves until ctx ends.
func (n *node) run(ctx context.Context) error {
	peers, err := listen(ctx, "peers", n.PeerListen)
	if err != nil {
		return err
	}
	defer peers.Close()
	n.mesh, err = peer.New(peer.Config{Genesis: n.Genesis, Key: n.Key, Listener: peers, Dial: n.Dial, Wrap: n.Wrap,
		Congestion: n.Congestion, Logger: n.Logger,
		Handle:       func(from int, class peer.Class, message []byte) { n.handle(ctx, from, class, message) },
		Connected:    func(operator int, class peer.Class) { n.connected(ctx, operator, class) },
		Disconnected: func(operator int, class peer.Class) { n.disconnected(ctx, operator, class) }})
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	defer group.Wait()
	defer n.stop(nil)
	group.Go(func() { n.mesh.Run(ctx) })
	group.Go(func() { n.runClock(ctx) })
	if err := n.open(); err != nil {
		return err
	}
	defer n.replica.Close()
	return n.serve(ctx)
}

func (n *node) open() (err error) {
	elapsed := func() time.Duration { return time.Since(n.began).Round(time.Millisecond) }
	logOpen := elapsed()
	n.archive, err = archive.Open(n.log, n.Genesis, archive.Options{RetainBytes: n.RetainBytes, RecentBytes: recentBytes, OnDamage: func(err error) {
		n.Logger.Error("stored data is damaged, and will be fetched from peers", "error", err)
	}})
	if err != nil {
		return err
	}
	archiveOpen := elapsed()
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
		"size", n.archive.Size(), "log_open", logOpen, "archive_open", archiveOpen, "took", elapsed())
	return nil
}

// serve runs the goroutines that need the replica, and returns once ctx has ended them.
func (n *node) serve(ctx context.Context) error {
	clients, err := listen(ctx, "clients", n.ClientListen)
	if err != nil {
		return err
	}
	defer clients.Close()
	var admin net.Listener
	if n.AdminListen != "" {
		if admin, err = listen(ctx, "monitoring", n.AdminListen); err != nil {
			return err
		}
		defer admin.Close()
	}
	clients = tune.Listener(clients)
	if n.WrapListener != nil {
		clients = n.WrapListener(clients)
	}
	if n.TLS != nil {
		clients = tls.NewListener(clients, n.TLS)
	}
	door := gateway.New(gateway.Config{Genesis: n.Genesis, Backend: backend{n}, Archive: n.archive, Logger: n.Logger,
		Outbox: n.Outbox, Metrics: n.metrics.registry, Agree: n.agree, Incomplete: n.incomplete,
		Status: func() any { return n.summary() },
		Routes: map[string]http.Handler{"GET /v1/reports": http.HandlerFunc(n.serveReports)}})

	var group sync.WaitGroup
	for _, run := range []func(context.Context){n.runReplica, n.runSyncs, n.runRetention, n.watchHoles} {
		group.Go(func() { run(ctx) })
	}
	for stage := range n.stages {
		group.Go(func() { n.runStage(ctx, replica.Stage(stage)) })
	}
	group.Go(func() { n.stop(door.Serve(ctx, clients)) })
	if admin != nil {
		group.Go(func() { n.stop(n.serveAdmin(ctx, admin)) })
	}
	n.lobby.open()
	group.Wait()
	return nil
}

func listen(ctx context.Context, purpose, address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("cannot listen for %s: %w", purpose, err)
	}
	return listener, nil
}
