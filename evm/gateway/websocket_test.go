package gateway

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
)

// pipes is a listener in memory.
type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }
func (p pipes) Close() error   { close(p); return nil }

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	p <- far
	return near, nil
}

func TestAWalletThatOwesAPongIsAnsweredUntilItIsDropped(t *testing.T) {
	r := newRig(t)
	synctest.Test(t, func(t *testing.T) {
		listener, server := make(pipes), &http.Server{Handler: must(r.Handler()), ReadHeaderTimeout: time.Second}
		go func() { _ = server.Serve(listener) }()
		defer func() { _ = server.Close() }()
		began := time.Now()
		conn, _, err := websocket.Dial(t.Context(), "ws://gateway", &websocket.DialOptions{ //nolint:bodyclose // Dial does
			HTTPClient:     &http.Client{Transport: &http.Transport{DialContext: listener.dial}},
			OnPingReceived: func(context.Context, []byte) bool { return false },
		})
		must(0, err)
		time.AfterFunc(socketPatience+time.Second, func() {
			_ = conn.Write(t.Context(), websocket.MessageText, []byte(`{"jsonrpc":"2.0","id":1,"method":"net_listening"}`))
		})
		if _, answer, err := conn.Read(t.Context()); !strings.Contains(string(answer), "true") {
			t.Errorf("the answer is %q: %v", answer, err)
		}
		if _, _, err := conn.Read(t.Context()); err == nil || time.Since(began) != 2*socketPatience {
			t.Errorf("after %v, the next read gives %v", time.Since(began), err)
		}
		_ = conn.CloseNow()
	})
}
