package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"tidewater/protocol"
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

// socket connects a wallet to the gateway, until the test ends.
func (r *rig) socket(t *testing.T, pongs bool) *websocket.Conn {
	listener, server := make(pipes), &http.Server{Handler: must(r.Handler()), ReadHeaderTimeout: time.Second, WriteTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	conn, _, err := websocket.Dial(t.Context(), "ws://gateway", &websocket.DialOptions{ //nolint:bodyclose // Dial does
		HTTPClient:     &http.Client{Transport: &http.Transport{DialContext: listener.dial}},
		OnPingReceived: func(context.Context, []byte) bool { return pongs },
	})
	must(0, err)
	t.Cleanup(func() { _, _ = conn.CloseNow(), server.Close() })
	return conn
}

func TestAWalletThatOwesAPongIsAnsweredUntilItIsDropped(t *testing.T) {
	r := newRig(t)
	synctest.Test(t, func(t *testing.T) {
		conn, began := r.socket(t, false), time.Now()
		time.AfterFunc(socketPatience+time.Second, func() {
			_ = conn.Write(t.Context(), websocket.MessageText, []byte(`{"jsonrpc":"2.0","id":1,"method":"net_listening"}`))
		})
		if _, answer, err := conn.Read(t.Context()); !strings.Contains(string(answer), "true") {
			t.Errorf("the answer is %q: %v", answer, err)
		}
		if _, _, err := conn.Read(t.Context()); err == nil || time.Since(began) != 2*socketPatience {
			t.Errorf("after %v, the next read gives %v", time.Since(began), err)
		}
	})
}

func TestPingsCutNoLongAnswer(t *testing.T) {
	r := newRig(t)
	const size = 600_000 // of an ID, which the answer repeats
	for name, read := range map[string]struct {
		pause time.Duration
		bytes int64
		ping  bool
	}{"a slow line": {time.Second, size / 20, true}, "a stall": {8 * time.Second, size / 2, false}} {
		synctest.Test(t, func(t *testing.T) {
			conn := r.socket(t, true)
			conn.SetReadLimit(-1)
			time.Sleep(socketPatience - time.Second)
			must(0, conn.Write(t.Context(), websocket.MessageText, fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%q,"method":"net_listening"}`, strings.Repeat("a", size))))
			_, answer, err := conn.Reader(t.Context())
			if read.ping {
				go func() { _ = conn.Ping(t.Context()) }()
			}
			var got bytes.Buffer
			for err == nil {
				time.Sleep(read.pause)
				_, err = io.CopyN(&got, answer, read.bytes)
			}
			if got.Len() < size || !json.Valid(got.Bytes()) {
				t.Errorf("with %s, the answer ends after %d bytes: %v", name, got.Len(), err)
			}
		})
	}
}

func TestASubscriptionGivesHeadsOnlyWhileTheGatewayIsCurrent(t *testing.T) {
	r := newRig(t)
	var now atomic.Int64
	now.Store(int64(protocol.SpanOf(MaxLag) + 1))
	r.clock = func() protocol.Stamp { return protocol.Stamp(now.Load()) }
	synctest.Test(t, func(t *testing.T) {
		conn := r.socket(t, true)
		read := func() string { _, text, err := conn.Read(t.Context()); return string(must(text, err)) }
		ask := func(method, param string) string {
			must(0, conn.Write(t.Context(), websocket.MessageText, fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":%q,"params":[%q]}`, method, param)))
			return read()
		}
		ids := make([]struct{ Result string }, maxSubscriptions)
		for i := range ids {
			must(0, json.Unmarshal([]byte(ask("eth_subscribe", "newHeads")), &ids[i]))
		}
		if got := ask("eth_subscribe", "newHeads"); !strings.Contains(got, "may have 1024 subscriptions") {
			t.Fatalf("one too many gives %s", got)
		}
		time.Sleep(time.Second + shortestSend/2)
		for _, id := range ids[1:] {
			if got := ask("eth_unsubscribe", id.Result); !strings.Contains(got, `"result":true`) {
				t.Fatalf("an end gives %s", got)
			}
		}
		now.Store(0)
		current := time.Now()
		if got := read(); !strings.Contains(got, ids[0].Result) || !strings.Contains(got, r.chain.CurrentHeader().Hash().Hex()) || time.Since(current) < shortestSend {
			t.Errorf("after %v it gives %s", time.Since(current), got)
		}
		time.Sleep(time.Second)
		if got := ask("eth_unsubscribe", ids[1].Result); !strings.Contains(got, "not found") {
			t.Errorf("a second end gives %s", got)
		}
	})
	if r.callers.bytes != 0 {
		t.Errorf("a closed socket holds %d bytes", r.callers.bytes)
	}
}
