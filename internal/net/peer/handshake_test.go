package peer

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/net/mutual"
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
		var refusals atomic.Int64
		impostor, err := New(Config{Disconnected: func(int, Class) { refusals.Add(1) },
			Genesis: n.genesis, Key: n.keys[roles[1]], Listener: n.listeners[roles[1]], Handle: func(int, Class, []byte) {}})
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
		eventually(t, "an impostor that calls has called again", func() bool { return roles[1] > roles[0] || refusals.Load() > 2*Classes })
		cancel()
		<-done
		if honest.connected.Load() != 0 {
			t.Errorf("operator %d accepted the impostor", roles[0])
		}
		if made := impostor.Stats(roles[0], Urgent).Connections; made != 0 { // as at a leaver, whom an alert would take for a second process
			t.Errorf("the refused end counts %d connections", made)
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
	for cause, at := range map[string]int{"not a Tidewater": 0, "this end needs an upgrade": 39, "another genesis": 9, "no operator": 37, "class": 38} {
		b := greeting{Versions, genesis.Network(), 1, Lane}.encode()
		b[at] ^= 0x40
		if _, err := readGreeting(bytes.NewReader(b), genesis, Versions); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}

func TestTheShorterGreetingOfVersion4IsRefusedByName(t *testing.T) {
	genesis := newNetwork(t).genesis
	b := greeting{mutual.Versions{Newest: 4}, genesis.Network(), 1, Lane}.encode()[:greetingSize-1]
	if _, err := readGreeting(bytes.NewReader(b), genesis, Versions); err == nil || !strings.Contains(err.Error(), "up to version 4") {
		t.Error(err)
	}
}

func speaking(oldest, newest uint8) func(*Config) {
	return func(c *Config) { c.Versions = mutual.Versions{Oldest: oldest, Newest: newest} }
}

func TestLinksHaveTheNewestVersionThatBothEndsSpeak(t *testing.T) {
	n := newNetwork(t)
	a, b, c := n.start(0, speaking(5, 6)), n.start(1, speaking(5, 5)), n.start(2, speaking(5, 7))
	eventually(t, "each pair has its version", func() bool {
		return [...]uint8{5, 5, 5, 5, 6, 6} == [...]uint8{
			a.Stats(1, Lane).Version, b.Stats(0, Lane).Version,
			b.Stats(2, Lane).Version, c.Stats(1, Lane).Version,
			a.Stats(2, Lane).Version, c.Stats(0, Lane).Version}
	})
}

func TestEndsWithNoVersionInCommonBothSayWhichMustUpgrade(t *testing.T) {
	n := newNetwork(t)
	quick := func(c *Config) { c.DeadAfter = 500 * time.Millisecond }
	a, b := n.start(0, quick, speaking(5, 5)), n.start(1, quick, speaking(6, 7))
	eventually(t, "the older names the cause", a.logged("this end needs an upgrade"))
	eventually(t, "the newer names the cause", b.logged("the other end needs an upgrade"))
	if a.connected.Load()+b.connected.Load() != 0 {
		t.Error("they connected")
	}
}

func FuzzGreeting(f *testing.F) {
	genesis := newNetwork(f).genesis
	f.Add(greeting{Versions, genesis.Network(), 1, Lane}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		g, err := readGreeting(bytes.NewReader(b), genesis, Versions)
		if err == nil && (!bytes.HasPrefix(b, g.encode()) || g.operator >= operators || g.class >= Classes) {
			t.Errorf("accepted %x as %+v", b, g)
		}
	})
}
