package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater/client"
	"tidewater/internal/door/doortest"
)

// mute is a connection that loses all that is written to it, once it has gone dark.
type mute struct {
	net.Conn
	dark, closed atomic.Bool
}

func (m *mute) Write(b []byte) (int, error) {
	if m.dark.Load() {
		return len(b), nil
	}
	return m.Conn.Write(b)
}

func (m *mute) Close() error {
	m.closed.Store(true)
	return m.Conn.Close()
}

func TestACancelWaitsForNoHungDialOrConnection(t *testing.T) {
	t.Parallel()
	for _, hung := range []string{"dial", "connection"} {
		network := doortest.Start(t, nil)
		var mu sync.Mutex
		var stalled bool
		last := map[int]*mute{}
		c, err := client.Dial(t.Context(), client.Config{Genesis: network.Genesis.Keeping(nil), Dial: func(ctx context.Context, operator int, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			mu.Lock()
			defer mu.Unlock()
			next := &mute{Conn: conn}
			old := last[operator]
			next.dark.Store(stalled && (old == nil || old.closed.Load())) // only a dial beside a hung one is answered
			last[operator] = next
			return next, err
		}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.Close)
		mu.Lock()
		stalled = true
		for _, conn := range last {
			if conn.dark.Store(true); hung == "dial" {
				conn.Close()
			}
		}
		mu.Unlock()
		s, _ := c.Stream(patient)
		eventually(t, "the cancel is taken", func() bool {
			_, err := s.SendUrgent(nil, quotes(1, 0)...)
			return err == nil
		})
		eventually(t, "it passes a hung "+hung, func() bool { return len(network.Pending()) > 0 })
	}
}
