package client_test

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"tidewater/client"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// pipeListener accepts the connections that are put in it.
type pipeListener chan net.Conn

func (l pipeListener) Addr() net.Addr { return new(net.TCPAddr) }
func (l pipeListener) Close() error   { close(l); return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, open := <-l; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// idleNode sends heartbeats, and counts pings.
type idleNode struct {
	network protocol.Hash
	slow    atomic.Bool
	pings   atomic.Int64
}

func (n *idleNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{OnPingReceived: func(context.Context, []byte) bool {
		n.pings.Add(1)
		return true
	}})
	if err != nil {
		return
	}
	ctx := socket.CloseRead(r.Context())
	send := func(frame protocol.Frame) { _ = socket.Write(ctx, websocket.MessageBinary, frame.AppendFrame(nil)) }
	send(&protocol.Hello{Version: protocol.Version, Network: n.network})
	for {
		head := &protocol.Head{Ready: true, Slow: n.slow.Load()}
		if send(head); !wait.Sleep(ctx, head.Period()) {
			return
		}
	}
}

func TestACrowdedNodeIsPingedSeldom(t *testing.T) {
	genesis := newFakeNetwork(t, 5).genesis
	synctest.Test(t, func(t *testing.T) {
		node, listener := &idleNode{network: genesis.Network()}, make(pipeListener)
		server := &http.Server{Handler: node}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		c, err := client.Dial(t.Context(), client.Config{Genesis: genesis, Relays: []string{"http://node"},
			Dial: func(context.Context, int, string) (net.Conn, error) {
				near, far := net.Pipe()
				listener <- far
				return near, nil
			}})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		time.Sleep(100 * time.Millisecond) // so that no count is taken at the instant of a ping
		for _, step := range []struct {
			slow  bool
			pings int64
		}{{false, 32}, {true, 4}, {false, 32}} {
			node.slow.Store(step.slow)
			time.Sleep(20 * time.Second)
			node.pings.Store(0)
			time.Sleep(64 * time.Second)
			if pings := node.pings.Load(); pings != step.pings {
				t.Errorf("slow %v: %d pings in 64 s, want %d", step.slow, pings, step.pings)
			}
		}
	})
}
