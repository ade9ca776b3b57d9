package load

import (
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/coder/websocket"

	"tidewater/lab/link"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

const socketTimeout = 5 * time.Second

// socket is a bare client stream, for what package client is too well-behaved to do.
type socket struct {
	stream  *websocket.Conn
	conn    *link.Conn
	release func() bool
}

// openSocket makes a stream that lasts until it is closed or ctx ends.
func (g *Generator) openSocket(ctx context.Context, site, operator int) (*socket, error) {
	dialled := make(chan *link.Conn, 1)
	transport := &http.Transport{TLSClientConfig: g.trust.Clone(), DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := g.network.Dial(ctx, site, operator)
		if err != nil {
			return nil, err
		}
		dialled <- conn
		return conn, nil
	}}
	defer transport.CloseIdleConnections()
	opening, cancel := context.WithTimeout(ctx, socketTimeout)
	defer cancel()
	url := g.Scene.Genesis.Operators[operator].ClientURL + protocol.StreamPath
	//nolint:bodyclose // The library closes the body.
	stream, _, err := websocket.Dial(opening, url, &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}})
	if err != nil {
		return nil, err
	}
	stream.SetReadLimit(protocol.MaxServerFrame)
	conn := <-dialled
	return &socket{stream: stream, conn: conn, release: context.AfterFunc(ctx, func() { conn.Close() })}, nil
}

func (s *socket) write(frame []byte) error {
	return s.stream.Write(context.Background(), websocket.MessageBinary, frame)
}

// discard reads and drops whatever comes, until the stream breaks.
func (s *socket) discard() {
	for {
		_, message, err := s.stream.Reader(context.Background())
		if err == nil {
			_, err = io.Copy(io.Discard, message)
		}
		if err != nil {
			s.conn.Close()
			return
		}
	}
}

func (s *socket) close() {
	s.release()
	s.conn.Close()
	_ = s.stream.CloseNow()
}

// slowReaders plays connections that ask for much and read little. A trader asks for receipts, and any other role
// for the feed. One that is thrown out comes back.
func (d *dispatcher) slowReaders(index int, fault workload.ClientFault) (jobs []job) {
	joining := workload.Period{At: fault.At, For: min(fault.For/10, 1)}
	for at, site := range d.plan.Clients(index, joining, fault.Count) {
		operator := len(jobs) % d.w.Operators
		jobs = append(jobs, func(ctx context.Context) error {
			ctx, cancel := context.WithDeadline(ctx, d.clock.Wall(fault.End()))
			defer cancel()
			for next := at; d.clock.SleepUntil(ctx, next); next = d.clock.Now() + time.Second {
				if s, err := d.openSocket(ctx, site, operator); err == nil {
					d.readSlowly(ctx, s, fault)
					s.close()
				}
			}
			return nil
		})
	}
	return jobs
}

func (d *dispatcher) readSlowly(ctx context.Context, s *socket, fault workload.ClientFault) {
	const beat, smallestWindow = 250 * time.Millisecond, 4096
	// Otherwise this machine's kernel would take megabytes off the operator's hands.
	if tcp, ok := s.conn.NetConn().(interface{ SetReadBuffer(int) error }); ok {
		_ = tcp.SetReadBuffer(max(smallestWindow, int(min(fault.ReadBytesPerS, 1<<24))))
	}
	trader := fault.Role == "trader"
	if !trader && s.write((&protocol.Follow{}).AppendFrame(nil)) != nil {
		return
	}
	allowance := 0.0
	for at := d.clock.Now(); d.clock.SleepUntil(ctx, at); at = max(at+beat, d.clock.Now()) {
		if recent := d.recent.Load(); trader && recent != nil {
			if s.write((&protocol.Watch{IDs: recent.ids()}).AppendFrame(nil)) != nil {
				return
			}
		}
		allowance += fault.ReadBytesPerS * beat.Seconds()
		read, err := io.CopyN(io.Discard, s.conn, int64(allowance))
		if allowance -= float64(read); err != nil {
			return
		}
	}
}
