package peer

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"tidewater/protocol"
)

func TestOtherGenesisIsRefusedByNameAtBothEnds(t *testing.T) {
	n := newNetwork(t)
	other := n.variant(func(g *protocol.Genesis) { g.Name = "other" })
	quick := func(c *Config) { c.DeadAfter = 500 * time.Millisecond }
	a, b := n.start(0, quick), n.start(1, quick, func(c *Config) { c.Genesis = other })
	eventually(t, "the dialler names the cause", a.logged("another genesis file"))
	eventually(t, "the listener names the cause", b.logged("another genesis file"))
	if a.connected.Load()+b.connected.Load() != 0 {
		t.Error("the two networks connected")
	}
}

func TestImpostorIsRefusedInEitherRole(t *testing.T) {
	for _, roles := range [][2]int{{0, 1}, {1, 0}} {
		n := newNetwork(t)
		honest := n.start(roles[0], func(c *Config) { c.DeadAfter = 500 * time.Millisecond })
		// Operator 4 claims another's number, but has only its own key.
		impostor, err := New(Config{Genesis: n.genesis, Key: n.keys[roles[1]], Listener: n.listeners[roles[1]], Handle: func(int, Class, []byte) {}})
		if err != nil {
			t.Fatal(err)
		}
		if err := impostor.SetKey(n.keys[4]); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan struct{})
		go func() { impostor.Run(ctx); close(done) }()
		eventually(t, "the key is refused", honest.logged("not the one in the genesis file"))
		cancel()
		<-done
		if honest.connected.Load() != 0 {
			t.Errorf("operator %d accepted the impostor", roles[0])
		}
	}
}

func TestIdleStrangersCannotLockOperatorsOut(t *testing.T) {
	n := newNetwork(t)
	b := n.start(1)
	var strangers []net.Conn
	for range 2 * b.handshakeLimit() {
		conn, err := net.Dial("tcp", n.listeners[1].Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		strangers = append(strangers, conn)
	}
	joined(t, n.start(0), b)
	for _, conn := range strangers[:b.handshakeLimit()] {
		_ = conn.SetReadDeadline(time.Now().Add(20 * time.Second))
		if _, err := io.ReadAll(conn); err != nil {
			t.Fatalf("an old stranger was not evicted: %v", err)
		}
	}
}

func TestBadGreetingsNameTheirCause(t *testing.T) {
	genesis := newNetwork(t).genesis
	for cause, at := range map[string]int{"not a Tidewater": 0, "version": 4, "another genesis": 9, "no operator": 37, "class": 38} {
		b := greeting{genesis.Network(), 1, Lane}.encode()
		b[at] ^= 0x40
		if _, err := readGreeting(bytes.NewReader(b), genesis); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}

func FuzzGreeting(f *testing.F) {
	genesis := newNetwork(f).genesis
	f.Add(greeting{genesis.Network(), 1, Lane}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		g, err := readGreeting(bytes.NewReader(b), genesis)
		if err == nil && (!bytes.HasPrefix(b, g.encode()) || g.operator >= operators || g.class >= Classes) {
			t.Errorf("accepted %x as %+v", b, g)
		}
	})
}
