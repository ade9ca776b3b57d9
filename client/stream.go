package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"tidewater/internal/cork"
	"tidewater/protocol"
)

const connectTimeout = 5 * time.Second

// stream is one WebSocket to a node that has said hello. One goroutine may read
// while another writes.
type stream struct {
	socket       *websocket.Conn
	conn         *cork.Conn
	network      protocol.Hash
	certificates *CertificateCache
	release      func() bool

	decoder  protocol.StreamDecoder
	verified atomic.Pointer[protocol.Certificate]
}

// connect opens a stream that lasts until it is closed or ctx ends.
func (l *link) connect(ctx context.Context) (*stream, error) {
	s := &stream{network: l.client.genesis.Network(), certificates: l.client.config.Certificates}
	transport := l.transport(func(conn net.Conn) net.Conn {
		s.conn = &cork.Conn{Conn: conn}
		return s.conn
	})
	defer transport.CloseIdleConnections()
	url := l.url + protocol.StreamPath
	if !l.client.config.IgnoreAdvice {
		url += "?" + protocol.AdviceParameter + "=1"
	}
	opening, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	//nolint:bodyclose // The library closes the body.
	socket, _, err := websocket.Dial(opening, url, &websocket.DialOptions{HTTPClient: httpClient(upgrader{transport})})
	if err != nil {
		if network, ok := errors.AsType[*net.OpError](err); ok {
			return nil, network
		}
		return nil, err
	}
	socket.SetReadLimit(protocol.MaxServerFrame)
	s.socket = socket
	s.release = context.AfterFunc(ctx, func() { _ = s.conn.Close() })
	if err := s.greet(opening); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// upgrader reads an upgraded connection through cork.Read. The stream's own cork
// lies under TLS, which has its own way to say that the other end has closed.
type upgrader struct{ *http.Transport }

type upgraded struct{ io.ReadWriteCloser }

func (u upgraded) Read(b []byte) (int, error) { return cork.Read(u.ReadWriteCloser, b) }

func (u upgrader) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := u.Transport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusSwitchingProtocols {
		if conn, ok := response.Body.(io.ReadWriteCloser); ok {
			response.Body = upgraded{conn}
		}
	}
	return response, err
}

func (s *stream) greet(ctx context.Context) error {
	frame, err := s.read(ctx)
	if err != nil {
		return err
	}
	switch hello := frame.(type) {
	case *protocol.Error:
		return hello
	case *protocol.Hello:
		if hello.Version != protocol.Version {
			return fmt.Errorf("the node speaks version %d, and this client version %d", hello.Version, protocol.Version)
		}
		if hello.Network != s.network {
			return fmt.Errorf("the node is on network %s, and the genesis is of network %s", hello.Network, s.network)
		}
		return nil
	}
	return errors.New("the node did not say hello")
}

var messageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// readUnverified returns the next frame as the node sent it.
func (s *stream) readUnverified(ctx context.Context) (protocol.Frame, error) {
	_, reader, err := s.socket.Reader(ctx)
	if err != nil {
		return nil, err
	}
	buffer := messageBuffers.Get().(*bytes.Buffer)
	defer messageBuffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(reader); err != nil {
		return nil, err
	}
	frame, err := s.decoder.Decode(bytes.Clone(buffer.Bytes())) // the frame keeps it
	if err != nil {
		return nil, forgeryError{err}
	}
	return frame, nil
}

// read returns the next frame, verified if it holds receipts.
func (s *stream) read(ctx context.Context) (protocol.Frame, error) {
	frame, err := s.readUnverified(ctx)
	if receipts, ok := frame.(*protocol.Receipts); ok {
		if err := s.verify(&receipts.Proven); err != nil {
			return nil, err
		}
	}
	return frame, err
}

// verify is safe for concurrent use.
func (s *stream) verify(proven *protocol.Proven) error {
	if err := proven.VerifyProof(s.network); err != nil {
		return forgeryError{err}
	}
	if proven.Certificate != s.verified.Load() {
		if err := s.certificates.Verify(proven.Certificate); err != nil {
			return forgeryError{err}
		}
		s.verified.Store(proven.Certificate)
	}
	return nil
}

// write sends frames in as few system calls as it can.
func (s *stream) write(frames ...[]byte) error {
	s.conn.Cork()
	for _, frame := range frames {
		if err := s.socket.Write(context.Background(), websocket.MessageBinary, frame); err != nil {
			return err
		}
	}
	return s.conn.Uncork()
}

func (s *stream) close() {
	s.release()
	_ = s.conn.Close() // first, so that nothing below waits on a stalled peer
	_ = s.socket.CloseNow()
}

// forgeryError is an answer that no honest node gives. It hides the cause's
// code, which is about the answer and not about the caller's request.
type forgeryError struct{ cause error }

func (e forgeryError) Error() string { return "the node sent an invalid answer: " + e.cause.Error() }

// httpClient follows no redirect: a node must not choose whom its clients call.
func httpClient(transport http.RoundTripper) *http.Client {
	return &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}
