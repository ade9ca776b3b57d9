package socket

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// long is how long a test waits for what must happen.
const long = 30 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var certificate = sync.OnceValue(func() tls.Certificate {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "door"}, IPAddresses: []net.IP{{127, 0, 0, 1}}, NotAfter: time.Now().Add(time.Hour)}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: must(x509.ParseCertificate(der))}
})

func clientTLS() *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(certificate().Leaf)
	return &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"}
}

// kind is a way to serve. Wrapped connections take the path that other systems take for all.
type kind struct{ secure, wrapped bool }

func eachKind(t *testing.T, test func(*testing.T, kind)) {
	for name, k := range map[string]kind{"plain": {}, "tls": {secure: true}, "wrapped": {wrapped: true}, "wrapped tls": {true, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, k)
		})
	}
}

// wrapper hides its connections' type. It also gives them the addresses that a test
// has chosen, since only Linux can dial from many.
type wrapper struct {
	net.Listener
}

type wrapped struct {
	net.Conn
	from net.IP
}

func (w wrapper) Accept() (net.Conn, error) {
	conn, err := w.Listener.Accept()
	if err != nil {
		return nil, err
	}
	var host [1]byte
	if _, err := io.ReadFull(conn, host[:]); err != nil {
		return conn, nil //nolint:nilerr // The server will find it closed.
	}
	return wrapped{conn, net.IP{127, 0, 0, host[0]}}, nil
}

func (w wrapped) NetConn() net.Conn    { return w.Conn }
func (w wrapped) RemoteAddr() net.Addr { return &net.TCPAddr{IP: w.from} }

// peer is the server's side of a stream.
type peer struct {
	*Conn
	onMessage func(p *peer, data []byte, read time.Time)
	drained   chan struct{}
	closed    chan error
	wasted    atomic.Int64
}

func (p *peer) Message(data []byte, read time.Time) { p.onMessage(p, data, read) }
func (p *peer) Refused(err error)                   { p.Send([]byte(err.Error())) }
func (p *peer) Wasted(pieces int) bool              { return p.wasted.Add(int64(pieces)) > 64<<20/shortPiece }
func (p *peer) Closed(err error)                    { p.closed <- err }

func (p *peer) Drained() {
	select {
	case p.drained <- struct{}{}:
	default:
	}
}

type fixture struct {
	*Server
	kind
	t         testing.TB
	address   string
	listener  net.Listener
	onOpen    func(*peer)
	onMessage func(p *peer, data []byte, read time.Time)
	peers     chan *peer
	stop      func()
}

// serve starts a server that echoes, unless an option says otherwise.
func serve(t testing.TB, k kind, config Config, options ...func(*fixture)) *fixture {
	if k.secure {
		config.TLS = &tls.Config{Certificates: []tls.Certificate{certificate()}}
	}
	f := &fixture{Server: New(config), kind: k, t: t, listener: must(net.Listen("tcp", "127.0.0.1:0")), peers: make(chan *peer, 1<<14),
		onOpen:    func(*peer) {},
		onMessage: func(p *peer, data []byte, _ time.Time) { p.Send(bytes.Clone(data)) }}
	f.address, f.patience.sweep = f.listener.Addr().String(), 10*time.Millisecond
	if k.wrapped {
		f.listener = wrapper{f.listener}
	}
	for _, option := range options {
		option(f)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("/health", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, "secure: ", r.TLS != nil) })
	routes.HandleFunc("/stream", func(w http.ResponseWriter, r *http.Request) {
		err := f.Upgrade(w, r, func(c *Conn) Handler {
			p := &peer{Conn: c, onMessage: f.onMessage, drained: make(chan struct{}, 1), closed: make(chan error, 2)}
			f.onOpen(p)
			f.peers <- p
			return p
		})
		if errors.Is(err, ErrFull) {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() {
		done <- f.Serve(ctx, f.listener, &http.Server{Handler: routes, ErrorLog: log.New(io.Discard, "", 0)})
	}()
	f.stop = sync.OnceFunc(func() {
		cancel()
		if err := receive(t, done); err != nil {
			t.Error(err)
		}
		if s := f.Stats(); s.Streams != 0 || s.Callers != 0 || s.BacklogBytes != 0 || s.UnfinishedBytes != 0 {
			t.Errorf("a stopped server holds %+v", s)
		}
	})
	t.Cleanup(f.stop)
	return f
}

func receive[T any](t testing.TB, from <-chan T) T {
	t.Helper()
	select {
	case value := <-from:
		return value
	case <-time.After(long):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(long); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("never: " + what)
		}
	}
}

// connect opens a socket from 127.0.0.host. Only a wrapped server sees a host other than 1.
func (f *fixture) connect(host byte) net.Conn {
	conn := must(net.Dial("tcp", f.address))
	f.t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(long))
	if f.wrapped {
		must(conn.Write([]byte{host}))
	}
	return conn
}

func (f *fixture) secured(conn net.Conn) net.Conn {
	if f.secure {
		return tls.Client(conn, clientTLS())
	}
	return conn
}

func (f *fixture) web(host byte) *http.Client {
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return f.secured(f.connect(host)), nil }}
	return &http.Client{Transport: transport}
}

func (f *fixture) checkHealth(web *http.Client) {
	f.t.Helper()
	answer, err := web.Get("http://door/health")
	if err != nil {
		f.t.Fatal(err)
	}
	defer answer.Body.Close()
	if text := string(must(io.ReadAll(answer.Body))); text != fmt.Sprint("secure: ", f.secure) {
		f.t.Fatalf("the answer is %q", text)
	}
}

// dial opens a stream with another library than the server's.
func (f *fixture) dial() (*websocket.Conn, *peer) {
	f.t.Helper()
	conn, _, err := websocket.Dial(f.t.Context(), "ws://door/stream", &websocket.DialOptions{HTTPClient: f.web(1)}) //nolint:bodyclose // The library does.
	if err != nil {
		f.t.Fatal(err)
	}
	conn.SetReadLimit(-1)
	f.t.Cleanup(func() { _ = conn.CloseNow() })
	return conn, receive(f.t, f.peers)
}

const upgradeRequest = "GET /stream HTTP/1.1\r\nHost: door\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
	"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"

// request sends text, and returns the status of the answer, of which it reads only the head.
func request(conn net.Conn, text string) (status int) {
	must(io.WriteString(conn, text))
	var head []byte
	for next := make([]byte, 1); !bytes.HasSuffix(head, []byte("\r\n\r\n")); head = append(head, next[0]) {
		must(io.ReadFull(conn, next))
	}
	must(fmt.Sscanf(string(head), "HTTP/1.1 %d", &status))
	return status
}

// raw opens a stream on which a test writes its own frames.
func (f *fixture) raw(host byte) (net.Conn, *peer) {
	f.t.Helper()
	conn := f.secured(f.connect(host))
	if status := request(conn, upgradeRequest); status != http.StatusSwitchingProtocols {
		f.t.Fatalf("the status is %d", status)
	}
	p := receive(f.t, f.peers)
	eventually(f.t, "the stream is counted", func() bool {
		f.table.mu.Lock()
		defer f.table.mu.Unlock()
		return p.place != nil || p.ended.Load()
	})
	return conn, p
}

func frame(op ws.OpCode, last bool, payload []byte) []byte {
	return ws.MustCompileFrame(ws.MaskFrameWith(ws.NewFrame(op, last, payload), [4]byte{1, 2, 3, 4}))
}

func message(text string) []byte { return frame(ws.OpBinary, true, []byte(text)) }

func readFrame(t testing.TB, conn io.Reader) (ws.OpCode, []byte) {
	t.Helper()
	header, err := ws.ReadHeader(conn)
	if err != nil {
		t.Fatal(err)
	}
	payload := make([]byte, header.Length)
	must(io.ReadFull(conn, payload))
	return header.OpCode, payload
}

func expect(t testing.TB, conn io.Reader, op ws.OpCode, text string) {
	t.Helper()
	if got, payload := readFrame(t, conn); got != op || string(payload) != text {
		t.Fatalf("got frame %d %.40q, not %d %.40q", got, payload, op, text)
	}
}

func expectClose(t testing.TB, conn io.Reader, want Code) {
	t.Helper()
	op, payload := readFrame(t, conn)
	if code, reason := ws.ParseCloseFrameData(payload); op != ws.OpClose || Code(code) != want {
		t.Fatalf("got frame %d with code %d (%.60s), not a close frame with %d", op, code, reason, want)
	}
}

func checkEcho(t testing.TB, conn net.Conn) {
	t.Helper()
	must(conn.Write(message("echo")))
	expect(t, conn, ws.OpBinary, "echo")
}

// expectEnd fails unless the server closes conn.
func expectEnd(t testing.TB, conn net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, errNoMore) {
		t.Fatal("the connection stays open")
	}
}
