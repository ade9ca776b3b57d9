package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"tidewater/client/sender"
	"tidewater/protocol"
	"tidewater/protocol/tcp"
)

const connectTimeout = 5 * time.Second

// connection is one WebSocket to a node that has said hello. One goroutine may read
// while another writes.
type connection struct {
	socket  *websocket.Conn
	conn    *tcp.Corked
	network protocol.Hash
	link    *link
	release func() bool

	route     route
	home      string // the node's URL when it was dialled
	dialled   time.Time
	roundTrip time.Duration
	// What the node said as the stream opened.
	doors  []string
	head   protocol.Head
	heard  time.Time
	counts bool // it sent a Tally

	shown    sender.Shown
	decoder  protocol.StreamDecoder
	amid     atomic.Bool   // set while a frame is partly read
	received atomic.Uint64 // bytes
	verified atomic.Pointer[protocol.Certificate]
}

// open dials a route, and returns once the node has sent its first Head. ctx
// bounds only the opening. options is appended to the URL's query.
func (l *link) open(ctx context.Context, r route, options string) (*connection, error) {
	s := &connection{route: r, dialled: time.Now(), network: l.client.genesis.Network(), link: l}
	transport := l.transport(r.address)
	tunnel(transport, r.door)
	defer transport.CloseIdleConnections()
	dialling := &websocket.DialOptions{HTTPClient: httpClient(upgrader{transport, s}), HTTPHeader: l.headerFor(r.door)}
	query := "?" + sender.StreamQuery
	if l.client.config.ByBlock {
		query += "&" + protocol.BlocksParameter + "=1"
	}
	//nolint:bodyclose // The library closes the body.
	socket, response, err := websocket.Dial(ctx, r.door+protocol.StreamPath+query+options, dialling)
	if err != nil {
		if response != nil && response.StatusCode != http.StatusSwitchingProtocols {
			return nil, explain(response)
		}
		return nil, bare(err)
	}
	socket.SetReadLimit(protocol.MaxServerFrame)
	s.socket = socket
	if err := s.greet(ctx); err != nil {
		s.close()
		return nil, bare(err)
	}
	return s, nil
}

// upgrader measures the round trip of the WebSocket upgrade. It also corks the
// connection above TLS, so that the frames of one write share a TLS record.
type upgrader struct {
	*http.Transport
	connection *connection
}

func (u upgrader) RoundTrip(request *http.Request) (*http.Response, error) {
	var conn net.Conn
	var connected time.Time
	response, err := u.Transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(),
		&httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { conn, connected = got.Conn, time.Now() }})))
	if err == nil && response.StatusCode == http.StatusSwitchingProtocols {
		if body, ok := response.Body.(io.ReadWriteCloser); ok {
			u.connection.conn, u.connection.roundTrip = &tcp.Corked{Conn: upgraded{conn, body}}, time.Since(connected)
			response.Body = u.connection.conn
		}
	}
	return response, err
}

// upgraded is a connection that reads through the HTTP library's buffer, which
// may already hold some of its bytes.
type upgraded struct {
	net.Conn
	reader io.Reader
}

func (u upgraded) Read(b []byte) (int, error) { return u.reader.Read(b) }

// Close does not wait to say goodbye over TLS, since the door may be stalled.
func (u upgraded) Close() error {
	if secure, ok := u.Conn.(*tls.Conn); ok {
		return secure.NetConn().Close()
	}
	return u.Conn.Close()
}

func (s *connection) greet(ctx context.Context) error {
	for greeted := false; ; {
		frame, err := s.read(ctx)
		if err != nil {
			return err
		}
		switch frame := frame.(type) {
		case *protocol.Error:
			return frame
		case *protocol.Hello:
			if frame.Version != protocol.Version {
				return fmt.Errorf("the node speaks version %d, and this client version %d", frame.Version, protocol.Version)
			}
			if frame.Network != s.network {
				return fmt.Errorf("the node is on network %s, and the genesis is of network %s", frame.Network, s.network)
			}
			greeted = true
		case *protocol.Doors:
			s.doors = frame.URLs
		case *protocol.Tally:
			s.counts = true
		case *protocol.Head:
			s.head, s.heard = *frame, time.Now()
		}
		if !greeted {
			return errors.New("the node did not say hello")
		}
		if !s.heard.IsZero() {
			return nil
		}
	}
}

var messageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// readUnverified returns the next frame as the node sent it.
func (s *connection) readUnverified(ctx context.Context) (protocol.Frame, error) {
	_, reader, err := s.socket.Reader(ctx)
	if closed, ok := errors.AsType[websocket.CloseError](err); ok {
		return nil, fmt.Errorf("the node closed the connection with code %d: %q", closed.Code, closed.Reason)
	} else if errors.Is(err, tcp.ErrHungUp) {
		return nil, tcp.ErrHungUp
	} else if err != nil {
		return nil, err
	}
	buffer := messageBuffers.Get().(*bytes.Buffer)
	defer messageBuffers.Put(buffer)
	buffer.Reset()
	s.amid.Store(true)
	if _, err := buffer.ReadFrom(reader); err != nil {
		return nil, err
	}
	s.amid.Store(false)
	s.received.Add(uint64(buffer.Len()))
	frame, err := s.decoder.Decode(bytes.Clone(buffer.Bytes())) // the frame keeps it
	if err != nil {
		return nil, forgeryError{err}
	}
	s.shown.Hear(frame)
	return frame, nil
}

// read returns the next frame, and verifies it if it is receipts or a Never. It
// converts BundleReceipts to Receipts.
func (s *connection) read(ctx context.Context) (protocol.Frame, error) {
	frame, err := s.readUnverified(ctx)
	switch frame := frame.(type) {
	case *protocol.Receipts:
		if err := s.verify(&frame.Proven); err != nil {
			return nil, err
		}
		return frame, s.link.anchor(s.link.client.ctx, frame.Certificate)
	case *protocol.BundleReceipts:
		proven, err := frame.VerifyProof()
		if err != nil {
			return nil, forgeryError{err}
		}
		if err := s.verifyCertificate(proven.Certificate); err != nil {
			return nil, err
		}
		return &protocol.Receipts{Proven: *proven}, s.link.anchor(s.link.client.ctx, proven.Certificate)
	case *protocol.Never:
		return frame, s.link.verifyNever(frame)
	}
	return frame, err
}

// verify is safe for concurrent use.
func (s *connection) verify(proven *protocol.Proven) error {
	if err := proven.VerifyProof(s.network); err != nil {
		return forgeryError{err}
	}
	return s.verifyCertificate(proven.Certificate)
}

// verifyCertificate checks one of the stream's certificates, once for all the frames under it.
func (s *connection) verifyCertificate(certificate *protocol.Certificate) error {
	if certificate != s.verified.Load() || retired(s.link.client.genesis, certificate) {
		if err := s.link.verifyCertificate(certificate); err != nil {
			return forgeryError{err}
		}
		s.verified.Store(certificate)
	}
	return nil
}

// write sends frames in as few system calls as it can.
func (s *connection) write(frames ...[]byte) error {
	s.conn.Cork()
	for _, frame := range frames {
		if err := s.socket.Write(context.Background(), websocket.MessageBinary, frame); err != nil {
			return err
		}
	}
	return s.conn.Uncork()
}

// cut ends every read and write. It is safe for concurrent use.
func (s *connection) cut() { _ = s.conn.Close() }

func (s *connection) close() {
	if s.release != nil {
		s.release()
	}
	s.cut() // first, so that nothing below waits on a stalled peer
	_ = s.socket.CloseNow()
}

// forgeryError is an answer that no honest node gives. It hides the cause's
// code, which is about the answer and not about the caller's request.
type forgeryError struct{ cause error }

func (e forgeryError) Error() string { return "the node sent an invalid answer: " + e.cause.Error() }
