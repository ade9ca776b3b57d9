// Package node runs one operator. It gives a replica its goroutines, sockets,
// clock and disk, and serves clients and monitoring. It decides nothing.
//
// Each link to a peer has a goroutine, which decodes and checks its messages. The replica has one,
// which never waits for a disk or a socket. Ordering, sealing and storing are a pipeline behind it.
// Another goroutine syncs the log, and then releases the signed messages that waited for that.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doorlink"
	"tidewater/internal/door/monitor"
	"tidewater/internal/net/clock"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/bucket"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/committees"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/owner"
	"tidewater/internal/store/scrub"
	"tidewater/internal/store/wal"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

// Config describes an operator.
type Config struct {
	Genesis *protocol.Genesis
	Key     *protocol.PrivateKey
	// NextKey may be nil, if the operator is never to rotate its key.
	NextKey NextKey
	// KeyNote may be nil: see replica.KeyNote.
	KeyNote replica.KeyNote
	DataDir string
	// Claimed, if set, is called once DataDir has proved to be this operator's.
	Claimed func() error
	// The addresses to listen on. All but PeerListen may be empty, to serve nothing.
	PeerListen, ClientListen, DoorListen, AdminListen string
	// DoorKeys goes with DoorListen: see doorlink.CoreConfig.
	DoorKeys func() ([]protocol.PublicKey, error)
	// Memory is what the process may use, in bytes. Zero stands for 4 GiB.
	Memory int64
	// TLS, if set, is for clients.
	TLS *tls.Config
	// TrustedProxies are believed when they name a caller.
	TrustedProxies []net.IPNet
	// RetainBytes, unless zero, is the size beyond which old data is deleted.
	RetainBytes int64
	// Bucket, if set, gets a copy of the history before any is deleted.
	Bucket bucket.Place
	// ReservedRates are what named accounts keep in an overload.
	ReservedRates map[protocol.PublicKey]float32
	// Issuers, if set, is called every second for those that this operator names. After an error its last list stands.
	Issuers func() (*protocol.Issuers, error)
	// Congestion names the TCP congestion controller for peers: see peer.Config.
	Congestion string
	Logger     *slog.Logger

	// The rest stands in for the machine in tests, and may be left zero.
	LaterKeys    []*protocol.PrivateKey
	FS           disk.FS
	LogFileBytes int64
	Wall         func() time.Time
	Dial         func(ctx context.Context, peer int, address string) (net.Conn, error)
	// Wrap may replace a connection to a peer, and WrapListener the clients' listener.
	Wrap         func(conn net.Conn, peer int) net.Conn
	WrapListener func(net.Listener) net.Listener
	// Author, WrapEnv and Outbox stand between the node and what it says to peers and clients.
	Author  replica.Author
	WrapEnv func(replica.Env) replica.Env
	Outbox  func() Outbox
	// AdmitsAll makes it ignore the issuers, as a liar may.
	AdmitsAll bool
}

type node struct {
	Config

	self     int
	stop     context.CancelCauseFunc
	log      *wal.Log
	archive  *archive.Archive
	reports  *catchup.Reports
	exchange *catchup.Exchange
	clock    *clock.Clock
	mesh     *peer.Mesh
	replica  *replica.Replica
	metrics  *metrics
	poll     *admit.Poll
	passes   *passes
	began    time.Time

	scrubber *scrub.Scrubber
	bucket   *bucket.Bucket

	door               *door.Door
	desk               *desk.Desk
	doors              *doorlink.Core
	intake             Intake
	taken              progress // how far the replica has got through the clients' frames
	readiness          readiness
	processors         tune.Usage
	lobby              *lobby
	events, laneEvents chan replica.Event
	links              linkBacklogs
	syncs              *queue[durable]
	stages             [replica.Stages]*queue[func() replica.Event]

	status       atomic.Pointer[replica.Status]
	joinedSize   atomic.Uint64 // of the feed, at the last join from a checkpoint
	joinedHeight atomic.Uint64
	nextKey      atomic.Pointer[protocol.PublicKey]
	noting       sync.Mutex // guards NextKey.Note
	diskFull     atomic.Bool
	complaints   rate.Sometimes
}

// Run runs an operator until ctx ends, and then returns nil. It returns an error
// if it cannot start, or had to stop so as not to give a wrong answer.
func Run(ctx context.Context, config Config) (err error) {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.FS == nil {
		config.FS = disk.ForFolder(config.DataDir)
	}
	config.FS = disk.PastBadSectors(config.FS, config.DataDir)
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if config.Genesis, err = committees.Open(config.FS, config.DataDir, config.Genesis, config.Logger, stop); err != nil {
		return err
	}
	self, ok := config.Genesis.Seat(config.Key.Public())
	if !ok {
		return fmt.Errorf("the key %s is not an operator's in this genesis", config.Key.Public())
	}
	n := &node{Config: config, self: self, stop: stop, events: make(chan replica.Event, maxEvents), laneEvents: make(chan replica.Event, maxEvents), syncs: newQueue[durable](),
		clock:      clock.New(clock.Config{Operators: config.Genesis.N(), Wall: config.Wall}),
		complaints: rate.Sometimes{Interval: time.Second}, poll: admit.NewPoll(config.Genesis.N(), self), began: time.Now()}
	n.passes = newPasses(n)
	n.links = newLinkBacklogs(config.Genesis.N())
	n.metrics, n.lobby = newMetrics(n), newLobby(config.Genesis.N())
	for stage := range n.stages {
		n.stages[stage] = newQueue[func() replica.Event]()
	}
	// Check the folder's version first, because opening the log also repairs it.
	claimant := n.owner()
	version, err := claimant.Check(n.FS, n.DataDir)
	if err != nil {
		return err
	}
	if n.log, err = wal.Open(n.FS, n.DataDir, wal.Options{FileBytes: n.LogFileBytes, MemoryBytes: n.logBytes()}); err != nil {
		return err
	}
	defer func() {
		if closeErr := n.log.Close(); err == nil {
			err = closeErr
		}
	}()
	// The claim shuts earlier releases out, so a start that cannot listen must fail before it.
	if err := n.tryPorts(ctx); err != nil {
		return err
	}
	if version == 0 {
		if err := owner.CheckFeed(n.log, n.Genesis); err != nil {
			return fmt.Errorf("%s: %w", n.DataDir, err)
		}
	}
	if err := claimant.Claim(n.FS, n.DataDir); err != nil {
		return err
	}
	if err := committees.Complete(n.FS, n.DataDir, n.Genesis); err != nil {
		return err
	}
	if n.Claimed != nil {
		if err := n.Claimed(); err != nil {
			return err
		}
	}
	if err := n.run(running); err != nil {
		return err
	}
	if ctx.Err() != nil && errors.Is(context.Cause(running), context.Cause(ctx)) {
		return nil
	}
	if err = context.Cause(running); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", err, disk.ErrDetached)
	}
	return err
}

// run connects to the peers and sets the clock while it reads the disk, to
// shorten the start. It then serves until ctx ends.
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
	group.Go(func() { n.mesh.AskHandovers(ctx) })
	group.Go(func() { n.runClock(ctx) })
	group.Go(func() { n.passes.run(ctx) })
	if err := n.open(ctx); err != nil {
		return err
	}
	defer func() { _ = n.archive.Seal() }() // on failure, the next start fetches the unsealed part again
	return n.serve(ctx)
}

func (n *node) open(ctx context.Context) (err error) {
	elapsed := func() time.Duration { return time.Since(n.began).Round(time.Millisecond) }
	logOpen := elapsed()
	n.bucket = bucket.New(bucket.Config{Place: n.Bucket, Genesis: n.Genesis, Log: n.log, FS: n.FS, Dir: n.DataDir, Logger: n.Logger, Memory: n.Memory, AsksOnlyDisks: true})
	n.archive, err = archive.Open(n.log, n.Genesis, archive.Options{RetainBytes: n.RetainBytes, Keep: n.bucket.Keep, RecentBytes: n.recentBytes(), Reserve: true, Logger: n.Logger,
		OnDamage: func(err error) {
			n.Logger.Error("stored data is damaged, and will be fetched from peers", "error", err)
		}})
	if err != nil {
		return err
	}
	if err := n.openReports(); err != nil {
		return err
	}
	n.scrubber, err = scrub.Open(scrub.Config{FS: n.FS, Dir: n.DataDir, Log: n.log, Archive: n.archive, Logger: n.Logger, OnDamage: n.scrubbed})
	if err != nil {
		return err
	}
	if err := n.recheckReports(); err != nil {
		return err
	}
	n.bucket.Attach(ctx, n.archive, n.reports)
	archiveOpen := elapsed()
	var world replica.Env = env{n}
	if n.WrapEnv != nil {
		world = n.WrapEnv(world)
	}
	n.replica, err = replica.Open(replica.Config{Genesis: n.Genesis, Key: n.Key, FindKey: n.findKey, KeyNote: n.KeyNote, Self: n.self, Log: n.log, Archive: n.archive,
		Env: world, Units: n.units(), LingerBytes: n.lingerBytes(), HeldBytes: n.heldBytes(), UnsyncedBytes: n.unsyncedBytes(), RetainTxs: n.retainTxs(), UnprovenCalls: n.unprovenCalls(), NamesBytes: n.namesBytes(),
		Author: n.Author, Passes: n.passes.book, Logger: n.Logger, Workers: max(tune.Cores()/2, 1), Observe: n.metrics.observe,
		MarkFolder: func(version int) error { return n.owner().Mark(n.FS, n.DataDir, version) },
		RoundTrip:  n.clock.RoundTrip, AwaitFrames: n.awaitFrames, Current: n.current})
	if err != nil {
		return err
	}
	n.openExchange()
	status := n.replica.Status()
	n.status.Store(&status)
	n.Logger.Info("starting", "operator", n.self, "network", n.Genesis.Network(), "height", status.Result.Height,
		"size", n.archive.Size(), "log_open", logOpen, "archive_open", archiveOpen, "took", elapsed())
	return nil
}

// serve runs the goroutines that need the replica, and returns once ctx has ended them.
func (n *node) serve(ctx context.Context) error {
	var open listeners
	defer open.close()
	clients, doors, admin := open.add(ctx, "clients", n.ClientListen), open.add(ctx, "doors", n.DoorListen), open.add(ctx, "monitoring", n.AdminListen)
	if open.err != nil {
		return open.err
	}
	if n.WrapListener != nil {
		clients = n.WrapListener(clients)
	}
	n.openDoor()
	if err := n.openDoorLinks(); err != nil {
		return err
	}

	var group sync.WaitGroup
	group.Go(n.shareSpareCores(ctx).Wait)
	for _, run := range []func(context.Context){n.runReplica, n.desk.Run, n.runSyncs, n.runRetention, n.runBucket, n.runReports, n.exchange.Run, n.watchReports, n.scrubber.Run, n.watchHoles, n.watchSpace, n.watchNextKey, n.watchHandovers} {
		group.Go(func() { run(ctx) })
	}
	for stage := range n.stages {
		group.Go(func() { n.runStage(ctx, replica.Stage(stage)) })
	}
	if clients != nil {
		group.Go(func() { n.stop(n.door.Serve(ctx, clients)) })
	}
	if doors != nil {
		group.Go(func() { n.doors.Serve(ctx, doors) })
	}
	if admin != nil {
		group.Go(func() { n.stop(monitor.Serve(ctx, admin, n.metrics.registry, n.desk.Handler(), n.staffSummary)) })
	}
	n.lobby.open()
	group.Wait()
	return nil
}

func (n *node) owner() owner.Owner {
	return owner.Owner{Network: n.Genesis.Network(), Operator: n.self}
}
