// Package socket serves a crowd of WebSocket streams, and ordinary HTTP, on one port.
//
// A connection starts as a caller: it has a goroutine, shakes hands, and is served
// by net/http. Upgrade makes it a stream, which a loop reads along with many others.
// An idle stream has no goroutine, timer or buffer of its own.
//
// Locks are taken in this order: a loop's, a Conn's, then a transport's or a wire's.
// The table's is held alone.
package socket

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"tidewater/internal/tune"
	"tidewater/protocol/tcp"
)

// Config is what a Server needs. A zero field takes its default.
type Config struct {
	// TLS, if set, is required of every connection.
	TLS *tls.Config
	// TrustedProxies are believed when they name a caller.
	TrustedProxies []net.IPNet
	// MaxStreams bounds the streams. The limit on open files may lower it.
	MaxStreams int
	// MaxConns bounds streams and callers together, and by default follows from
	// MaxStreams. It is at most three quarters of the process's files.
	MaxConns int
	// OwnFiles is how many the rest of the process may need. They lower MaxConns, to as little as a quarter of the files.
	OwnFiles int
	// Room is how many streams the memory holds. Callers, which take more each, get what the streams leave.
	Room int
	// MaxMessage bounds a message from a client, in bytes.
	MaxMessage int
	// MaxBacklog bounds the bytes that wait to be written to one stream.
	MaxBacklog int
	// MaxBacklogTotal bounds them for all streams, with what the kernel has not sent.
	MaxBacklogTotal int
	// MaxUnfinishedTotal bounds the bytes held for messages that are still arriving.
	MaxUnfinishedTotal int
	// MaxUnreadTotal bounds the bytes that the kernel holds for paused streams.
	MaxUnreadTotal int
	// Loops is how many streams can be read at once.
	Loops int
	// Drain is how long a stopping server goes on serving the streams and calls that it has.
	Drain time.Duration
	Log   *slog.Logger
}

// Handler hears from one stream.
type Handler interface {
	// Message gives a binary message, and the time of the read that completed it.
	// Calls for all the streams of a loop come one at a time, so it must not block.
	// data is valid only during the call.
	Message(data []byte, read time.Time)
	// Refused says, on the loop, why a message is not handed over. err is one of the
	// three below, and the Handler may Send an explanation. The stream stays open
	// after ErrText. After the others it is closed, unless the Handler does that first.
	Refused(err error)
	// Wasted counts, on the loop, short reads and pieces beyond a few for each message, such as pings.
	// So does each shortPiece of a flood that follows a close frame. That stream ends at once if the Handler is tired of it.
	Wasted(pieces int) (tired bool)
	// Drained says that the backlog has gone. It comes on any goroutine, and may
	// overlap the other calls.
	Drained()
	// Closed comes once, on the loop, after the last Message. err is nil if the
	// client said goodbye.
	Closed(err error)
}

// Why a message is refused.
var (
	ErrText       = errors.New("messages must be binary")
	ErrTooLarge   = errors.New("the message is too large")
	ErrUnfinished = errors.New("the message is unfinished")
)

// Server serves one listener.
type Server struct {
	config     Config
	patience   patience
	table      table
	permits    *permits
	proxies    *proxies
	loops      []*loop
	swamped    atomic.Bool
	writers    atomic.Int64 // goroutines that drain a backlog
	answering  atomic.Int64 // HTTP calls under way
	nextLoop   atomic.Uint32
	backlog    quota
	unfinished quota
	overdrawn  chan struct{}  // wakes the sweeper
	running    sync.WaitGroup // streams, and their goroutines
	opening    sync.WaitGroup // calls of Upgrade

	evicted, shed, overdue atomic.Uint64
}

// New returns a Server, which does nothing until Serve.
func New(config Config) *Server {
	config.fill()
	s := &Server{config: config, patience: defaultPatience, overdrawn: make(chan struct{}, 1)}
	s.table.maxConns, s.table.maxStreams, s.table.room = config.MaxConns, config.MaxStreams, config.Room
	s.permits = newPermits(tune.PartOfCores(coresPerHandshake))
	s.proxies = newProxies(config.TrustedProxies, config.Log)
	s.backlog.limit, s.backlog.overdrawn, s.backlog.process = int64(config.MaxBacklogTotal), s.overdrawn, &tune.Unread
	s.unfinished.limit, s.unfinished.overdrawn = int64(config.MaxUnfinishedTotal), s.overdrawn
	for i := range config.Loops {
		s.loops = append(s.loops, newLoop(i))
	}
	return s
}

// Serve serves listener until ctx ends, and then returns nil. It applies TLS and
// the socket options itself, wraps web's Handler, and sets its ConnContext and ConnState. By the time
// that it returns, the listener and all connections are closed and every Handler
// has been told. Call it once.
func (s *Server) Serve(ctx context.Context, listener net.Listener, web *http.Server) error {
	defer listener.Close()
	for _, l := range s.loops {
		if err := l.poller.start(l, s.Rest); err != nil {
			return fmt.Errorf("serve clients: %w", err)
		}
		defer l.poller.stop()
	}
	web.ReadHeaderTimeout = cmp.Or(web.ReadHeaderTimeout, s.patience.handshake)
	web.IdleTimeout = cmp.Or(web.IdleTimeout, idleCaller)
	web.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, callerKey{}, transportOf(conn))
	}
	web.ConnState = func(conn net.Conn, _ http.ConnState) { s.table.touch(transportOf(conn)) }
	web.Handler = s.counted(fewHeaders(s.byOrigin(web.Handler)))

	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	callers := &handover{address: listener.Addr(), conns: make(chan net.Conn), done: serving.Done()}
	var workers sync.WaitGroup
	workers.Go(func() { _ = web.Serve(callers) }) // ends only when callers does
	workers.Go(func() { s.sweep(serving) })
	err := s.accept(ctx, listener, callers, &workers)
	s.drain(web)
	stop()
	s.closeAll()
	_ = web.Close()
	workers.Wait()
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The error only says that the listener was closed.
	}
	return fmt.Errorf("serve clients: %w", err)
}

var errStopping = errors.New("the server is stopping")

// closeAll says goodbye to every stream, and gives them a moment to answer.
func (s *Server) closeAll() {
	s.table.stop()
	closeCallers := func() {
		for _, t := range s.table.listCallers() {
			_ = t.Close()
		}
	}
	// A client may have been told already that its stream is open, so it is owed a goodbye too.
	stuck := time.AfterFunc(stopGrace, closeCallers)
	s.opening.Wait()
	stuck.Stop()
	closeCallers()
	streams := s.table.listStreams(nil)
	for _, c := range streams {
		c.closeFor(GoingAway, errStopping)
	}
	late := time.AfterFunc(stopGrace, func() {
		for _, c := range streams {
			c.end(errStopping)
		}
	})
	defer late.Stop()
	s.running.Wait()
}

// ErrFull says that there is no room for another stream from a request's address.
var ErrFull = errors.New("the server has as many streams as it can hold")

type callerKey struct{}

// Upgrade makes a stream of a request that came through Serve. It calls open before
// any method of the Handler that open returns. If the error is ErrFull, the caller
// must answer the request. Otherwise it must leave w alone.
func (s *Server) Upgrade(w http.ResponseWriter, r *http.Request, open func(*Conn) Handler) error {
	t := r.Context().Value(callerKey{}).(*transport)
	if !s.table.reserve(t.address, &s.opening) {
		return ErrFull
	}
	defer s.opening.Done()
	conn, buffered, _, err := ws.HTTPUpgrader{Timeout: s.patience.handshake}.Upgrade(r, w)
	if err != nil {
		_ = t.Close()
		return fmt.Errorf("open a stream: %w", err)
	}
	c := &Conn{server: s, address: t.address, loop: s.loops[s.nextLoop.Add(1)%uint32(len(s.loops))], quantum: firstQuantum, writing: true}
	if secure, ok := conn.(secureHeads); ok {
		c.tls, c.transport = secure.tls, t
	}
	socket := s.table.release(t)
	if socket == nil {
		return fmt.Errorf("open a stream: %w", net.ErrClosed)
	}
	tcp.Widen(innermost(socket))
	if c.wire, err = c.loop.poller.adopt(c, socket); err != nil {
		s.table.closing()
		return fmt.Errorf("open a stream: %w", err)
	}
	c.forWrite = c.writeFootprint()
	s.running.Add(1) // until end
	c.handler = open(c)
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	c.start(early)
	if victim := s.table.addStream(c); victim != nil {
		s.evicted.Add(1)
		victim.drop(TryLater, errEvicted)
	}
	return nil
}

// Writing reports whether any stream may still hold a frame that it was sent after it opened.
func (s *Server) Writing() bool { return s.writers.Load() > 0 }

// Loops returns how many loops there are.
func (s *Server) Loops() int { return len(s.loops) }

// ReadUpTo returns a time such that every message read before it has been handed over.
func (s *Server) ReadUpTo() time.Time {
	now := time.Now()
	upTo := now.Sub(epoch)
	for _, l := range s.loops {
		if began := time.Duration(l.reading.Load()); began != 0 {
			upTo = min(upTo, began)
		}
	}
	return now.Add(upTo - now.Sub(epoch))
}

// Stats is what a Server holds, and whom it has closed.
type Stats struct {
	Streams, MaxStreams, Callers  int
	BacklogBytes, UnfinishedBytes int64
	// Evicted counts connections closed to make room for others, Shed those that
	// held too many bytes, and Overdue those that were too slow to write or read.
	Evicted, Shed, Overdue uint64
}

// Stats returns the present figures.
func (s *Server) Stats() Stats {
	streams, callers := s.table.count()
	return Stats{Streams: streams, MaxStreams: s.config.MaxStreams, Callers: callers,
		BacklogBytes: s.backlog.total.Load(), UnfinishedBytes: s.unfinished.total.Load(),
		Evicted: s.evicted.Load(), Shed: s.shed.Load(), Overdue: s.overdue.Load()}
}
