package doorlink

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// Calls travel as HTTP/2, so one connection serves them all and each has a window of
// its own. To net/http it is unencrypted, since the TLS beneath is ours.
func callProtocols() *http.Protocols {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return protocols
}

// Calls returns a handler that passes calls to the core.
func (d *Dialer) Calls() *Calls {
	c := &Calls{dialer: d}
	c.transport = &http.Transport{
		Protocols: callProtocols(), DisableCompression: true, MaxConnsPerHost: 1,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: callWindow, SendPingTimeout: deadAfter, PingTimeout: deadAfter},
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			_, secure, err := d.dial(ctx, forCalls)
			if err != nil {
				return nil, err
			}
			return plain{secure}, nil
		},
	}
	c.placed = (&answer.Places{Limit: maxCalls, What: "answers of its core", Relayed: true}).Guard(&c.proxy)
	c.probes = (&answer.Places{Limit: maxProbes, What: "answers to health checks", Relayed: true}).Guard(http.HandlerFunc(c.probe))
	c.proxy = httputil.ReverseProxy{
		Transport: c.transport,
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "http", "core"
			// The desk needs no other header, and a client could have had these dropped by naming them in Connection.
			r.Out.Header = http.Header{}
			for _, name := range []string{deskapi.AddressHeader, deskapi.StreamsHeader, deskapi.UnchunkedHeader} {
				r.Out.Header[name] = r.In.Header[name]
			}
		},
		ErrorLog: slog.NewLogLogger(d.config.Logger.Handler(), slog.LevelDebug),
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			d.config.Logger.Debug("a call to the core failed", "cause", err)
			answer.Error(w, errNoCore)
		},
	}
	return c
}

// Clients are not told why, since that would name the core's address.
var errNoCore = protocol.Errorf(protocol.CodeBehind, "this door cannot reach its core")

// Calls passes a door's HTTP calls to its core.
type Calls struct {
	dialer    *Dialer
	transport *http.Transport
	placed    http.Handler
	probes    http.Handler
	proxy     httputil.ReverseProxy
}

func (c *Calls) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case c.dialer.Down() != nil:
		answer.Error(w, errNoCore)
	case strings.HasPrefix(r.URL.Path, "/health/"):
		c.probes.ServeHTTP(w, r)
	default:
		c.placed.ServeHTTP(w, r)
	}
}

func (c *Calls) probe(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), 2*quietAfter) // or a balancer would wait for as long as the link's last ping
	defer cancel()
	c.proxy.ServeHTTP(w, r.WithContext(ctx))
}

// Close drops the connection, once no call is under way.
func (c *Calls) Close() { c.transport.CloseIdleConnections() }

// plain hides from net/http that a connection has TLS.
type plain struct{ net.Conn }

// callServer answers the calls that come on connections that a Core has accepted.
type callServer struct {
	handler http.Handler
	logger  *slog.Logger
	// Every call holds running for reading, so that close can wait for them all.
	running sync.RWMutex
}

func newCallServer(handler http.Handler, logger *slog.Logger) *callServer {
	return &callServer{handler: handler, logger: logger}
}

func (s *callServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !s.running.TryRLock() {
		panic(http.ErrAbortHandler)
	}
	defer s.running.RUnlock()
	s.handler.ServeHTTP(w, r)
}

// serve answers the calls on conn until it or ctx ends.
func (s *callServer) serve(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server := &http.Server{
		Handler: s, Protocols: callProtocols(), ReadHeaderTimeout: deadAfter,
		// The door counts a call as over a moment before the core does.
		HTTP2:       &http.HTTP2Config{MaxConcurrentStreams: 2 * maxCalls, SendPingTimeout: deadAfter, PingTimeout: deadAfter},
		ErrorLog:    slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				cancel()
			}
		},
	}
	_ = server.Serve(&single{conn: plain{conn}, address: conn.LocalAddr(), done: ctx.Done()}) // it says only that ctx ended
	_ = server.Close()
}

func (s *callServer) close() { s.running.Lock() }

// single is a listener of one connection.
type single struct {
	conn    net.Conn
	address net.Addr
	done    <-chan struct{}
}

func (s *single) Accept() (conn net.Conn, _ error) {
	if conn, s.conn = s.conn, nil; conn != nil {
		return conn, nil
	}
	<-s.done
	return nil, errors.New("the connection has ended")
}

func (s *single) Close() error   { return nil }
func (s *single) Addr() net.Addr { return s.address }
