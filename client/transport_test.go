package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"tidewater/client/sender"
	"tidewater/protocol"
)

func loneLink(t *testing.T, url string, config Config) *link {
	t.Helper()
	config.resolve = net.DefaultResolver.LookupNetIP
	c := &Client{genesis: &protocol.Genesis{}, config: config}
	c.sender = sender.New(sender.Config{Genesis: c.genesis, Nodes: 1}, transport{c}, time.Now())
	l, err := newLink(c, 0, url)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestAConnectionCutInAMessageIsNoForgery(t *testing.T) {
	t.Run("plain", func(t *testing.T) { cutInAMessage(t, httptest.NewServer) })
	t.Run("TLS", func(t *testing.T) { cutInAMessage(t, httptest.NewTLSServer) })
}

func cutInAMessage(t *testing.T, serve func(http.Handler) *httptest.Server) {
	server := serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		socket, err := websocket.Accept(w, r, nil)
		if err != nil {
			return
		}
		defer socket.CloseNow() //nolint:errcheck // It is the cut.
		_ = socket.Write(r.Context(), websocket.MessageBinary, (&protocol.Hello{Version: protocol.Version}).AppendFrame(nil))
		_ = socket.Write(r.Context(), websocket.MessageBinary, new(protocol.Head).AppendFrame(nil))
		if message, err := socket.Writer(r.Context(), websocket.MessageBinary); err == nil {
			_, _ = message.Write(make([]byte, 4096-4)) // with its header, it fills the library's buffer
			_, _ = message.Write([]byte{0})
		}
	}))
	defer server.Close()
	s, err := loneLink(t, server.URL, Config{TLS: server.Client().Transport.(*http.Transport).TLSClientConfig}).connect(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	if _, err := s.read(t.Context()); err == nil || errors.As(err, new(forgeryError)) {
		t.Fatalf("the cut gave %v", err)
	}
}

// A paused node accepts connections and says nothing.
func TestALookupLeavesNoHandshakeHanging(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		l := loneLink(t, "https://node.invalid", Config{Dial: func(context.Context, int, string) (net.Conn, error) { return near, nil }})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if l.get(ctx, "/v1/status", nil) == nil {
			t.Fatal("silence passed for an answer")
		}
		_ = far.SetReadDeadline(time.Now().Add(time.Hour))
		if _, err := io.Copy(io.Discard, far); err != nil {
			t.Fatalf("the connection is still open: %v", err)
		}
	})
}
