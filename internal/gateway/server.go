package gateway

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tidewater/internal/admit"
	"tidewater/internal/archive"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// Config is what a Server needs. Only the first three fields are required.
type Config struct {
	Genesis *protocol.Genesis
	Backend Backend
	Archive *archive.Archive

	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Status gives what GET /v1/status shows under "node".
	Status func() any
	// Incomplete says what history the node lacks and ought to hold, or nothing.
	// Such a node is not ready, though it serves clients and its Heads say so.
	Incomplete func() string
	// Routes are extra handlers, by http.ServeMux pattern. They set their own
	// write deadlines and limits.
	Routes map[string]http.Handler
	// VerifyAll checks every signature at the door, as a node must that passes
	// transactions on in its own name.
	VerifyAll bool
	// Agree is passed to admit.New.
	Agree func(wish float32) float32
	// MaxStreams replaces DefaultMaxStreams unless it is zero.
	MaxStreams int
	// Outbox, if set, is called for each stream. It is for tests of clients.
	Outbox func() Outbox
}

// Outbox stands between a stream and its client. It belongs to one goroutine.
type Outbox interface {
	// Delivers reports whether to send the receipt of id.
	Delivers(id protocol.ID) bool
	// Write passes on a frame, which it must not change or keep.
	Write(frame []byte, write func([]byte))
}

// Server serves clients on behalf of one node.
type Server struct {
	genesis        *protocol.Genesis
	network        protocol.Hash
	backend        Backend
	archive        *archive.Archive
	logger         *slog.Logger
	nodeStatus     func() any
	incomplete     func() string
	newOutbox      func() Outbox
	verifyAll      bool
	maxStreams     int
	maxConnections int64
	handler        http.Handler
	started        time.Time

	admission   *admit.Controller
	shedNotices rate.Sometimes
	watches     *watchTable
	pages       pageCache
	readsAhead  errgroup.Group
	metrics     *metrics
	verifiers   sync.Pool
	httpSource  Source

	readers, replays                        chan struct{} // a token for each read under way
	streams, sockets, feedCalls, unfinished atomic.Int64
	// shut says that nothing is admitted. Every heartbeat asks for these two, and a
	// crowd of them would hold up transactions at the controller's lock.
	shut   atomic.Bool
	advice atomic.Pointer[protocol.Advice]
	beat   atomic.Pointer[sharedBeat]
	// Every call holds calls for reading, so that Serve can wait for them all.
	calls sync.RWMutex
}

// New returns a Server, which does nothing until Serve.
func New(config Config) *Server {
	s := &Server{
		genesis:    config.Genesis,
		network:    config.Genesis.Network(),
		backend:    config.Backend,
		archive:    config.Archive,
		logger:     cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		nodeStatus: config.Status,
		incomplete: config.Incomplete,
		newOutbox:  config.Outbox,
		verifyAll:  config.VerifyAll,
		// Streams leave room for HTTP, so that a full node can still say so.
		maxStreams:     min(cmp.Or(config.MaxStreams, DefaultMaxStreams), int(connectionLimit()*7/8)),
		maxConnections: connectionLimit(),
		started:        time.Now(),
		admission:      admit.New(config.Agree),
		shedNotices:    rate.Sometimes{Interval: 2 * time.Second},
		watches:        newWatchTable(config.Archive.Size()),
		pages:          pageCache{byFrom: map[uint64]*encodedPage{}},
		replays:        make(chan struct{}, archiveReplays),
		readers:        make(chan struct{}, archiveReaders),
	}
	s.admission.Recall(s.lastRate())
	s.advice.Store(new(protocol.Advice))
	s.readsAhead.SetLimit(archiveReplays)
	s.verifiers.New = func() any { return protocol.NewTxVerifier(s.network) }
	s.metrics = newMetrics(config.Metrics, s)
	s.handler = s.routes(config.Routes)
	return s
}

// Serve serves listener until ctx ends, and then returns nil. By the time that
// it returns it has closed the listener and every connection, and makes no more
// calls to the backend or the archive. Call it once.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	serving, stop := context.WithCancel(ctx)
	defer stop()
	server := &http.Server{
		Handler:        s.handler,
		BaseContext:    func(net.Listener) context.Context { return serving },
		ConnState:      s.countSocket,
		ReadTimeout:    frameTimeout,
		WriteTimeout:   maxWait + writeTimeout, // for answers that set no deadline of their own
		IdleTimeout:    time.Minute,
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
	var workers sync.WaitGroup
	workers.Go(func() { s.dispatch(serving) })
	workers.Go(func() { wait.Every(serving, admit.Interval, s.observeLoad) })
	workers.Go(func() { wait.Every(serving, time.Second, s.sweepWatches) })
	workers.Go(func() {
		<-serving.Done()
		_ = server.Close()
	})
	err := server.Serve(listener)
	stop()
	workers.Wait()
	s.calls.Lock() // never released: no call may start from now on
	_ = s.readsAhead.Wait()
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The error only says that the server was closed.
	}
	return fmt.Errorf("serve clients: %w", err)
}

func (s *Server) countSocket(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		if sockets := s.sockets.Add(1); sockets > maxSockets || sockets+s.streams.Load() > s.maxConnections {
			_ = conn.SetDeadline(time.Now()) // so that closing TLS cannot block
			_ = conn.Close()
		}
	case http.StateHijacked, http.StateClosed:
		s.sockets.Add(-1)
	}
}

// lastRate returns the rate of the archive's newest positions, or 0 if it cannot tell.
func (s *Server) lastRate() float64 {
	const positions = 1 << 19 // about a second of a burst
	head := s.head()
	from := max(head.Size-min(head.Size, positions), s.archive.First())
	if from >= head.Size {
		return 0
	}
	first, err := s.archive.At(from)
	if err != nil {
		return 0
	}
	return float64(head.Size-from) / max((head.Time-first.Entries[0].Time).Duration(), time.Second).Seconds()
}

func (s *Server) observeLoad() {
	load := admit.Load{Size: s.archive.Size(), Lag: s.backend.State().Lag}
	if worker, ok := s.backend.(Worker); ok {
		load.Strain = worker.Strain()
	}
	s.admission.Observe(time.Since(s.started), load)
	level, advice := s.admission.Level(), new(protocol.Advice)
	if rate := s.admission.Advice(); rate < admit.AccountLimit {
		advice.Rate = float32(rate)
	}
	s.advice.Store(advice)
	if s.shut.Store(level == 0); level > 0 && (level < admit.AccountLimit || advice.Rate > 0) {
		s.shedNotices.Do(func() {
			strain := s.admission.Strain()
			s.logger.Info("shedding load", "advice", int(s.admission.Advice()), "allowance", int(level), "lag", load.Lag.Round(time.Millisecond),
				"queueing", strain.Queueing.Round(time.Millisecond), "busy_percent", int(100*strain.Busy))
		})
	}
}

func (s *Server) sweepWatches() { s.watches.sweep(s.backend.State().Clock, s.head().Time) }

// unready says why a node should not be relied on, or nothing if it may be. Take
// the state before reading the archive: a node may catch up in between.
func (s *Server) unready(state State) string {
	if lag := max(state.Lag, state.ArchiveLag); state.Behind == "" && lag > admit.MaxLag {
		return fmt.Sprintf("the feed trails the clock by %s", lag.Round(100*time.Millisecond))
	}
	// Admission sees the lag up to admit.Interval late.
	if state.Behind == "" && s.shut.Load() {
		return "it is not admitting transactions"
	}
	return state.Behind
}

func (s *Server) heartbeat() *protocol.Head {
	state, head := s.backend.State(), s.head()
	return &protocol.Head{Height: head.Height, Size: head.Size, Time: head.Time, Clock: state.Clock, Ready: s.unready(state) == ""}
}

// sharedBeat is a heartbeat and when it was made.
type sharedBeat struct {
	head *protocol.Head
	made time.Duration
}

// recentHeartbeat lets streams share a heartbeat. Making one reads the node's
// clock, under the lock that stamps transactions.
func (s *Server) recentHeartbeat() protocol.Head {
	now := time.Since(s.started)
	if beat := s.beat.Load(); beat != nil && now-beat.made < heartbeatLife {
		return *beat.head
	}
	head := s.heartbeat()
	s.beat.Store(&sharedBeat{head, now})
	return *head
}
