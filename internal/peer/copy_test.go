package peer

import (
	"crypto/tls"
	"net"
	"testing"
	"time"
)

func TestAHeldCopyLeavesWithTheFirstThatIsDue(t *testing.T) {
	n := newNetwork(t)
	noPings := func(c *Config) { c.DeadAfter = time.Hour }
	a, b := n.start(0, noPings), n.start(1, noPings)
	joined(t, a, b)
	eventually(t, "the first pings are answered", func() bool { return a.Stats(1, Bulk).RTT > 0 && b.Stats(0, Bulk).RTT > 0 })
	for range 2 {
		a.SendCopy(1, []byte{1}, time.Hour)
		a.SendCopy(1, []byte{2}, time.Millisecond)
		a.SendCopy(1, []byte{3}, time.Millisecond)
		for want := byte(1); want <= 3; want++ {
			if d := b.receive(t); d.class != Bulk || d.message[0] != want {
				t.Fatalf("got %v, want copy %d", d, want)
			}
		}
	}
	taken := 0
	for taken < 1000 && a.SendCopy(1, make([]byte, 1024), time.Hour) {
		taken++
	}
	if taken*1024 > 2*maxCopyBacklog || !a.Stats(1, Bulk).Connected {
		t.Errorf("%d KiB of copies were queued, or they ended the connection", taken)
	}
}

func TestAPeerThatKnowsNoCopiesConnectsAndGetsNone(t *testing.T) {
	n := newNetwork(t)
	current := n.start(1)
	old, err := New(Config{Genesis: n.genesis, Key: n.keys[0], Listener: n.listeners[0], Handle: func(int, Class, []byte) {}})
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", n.listeners[1].Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	l := old.links[1][Bulk]
	w := newWire(conn, l)
	w.beforeRead = func() error { _, err := readGreeting(w.input, n.genesis); return err }
	_, err = l.handshake(t.Context(), w, func(conn net.Conn, config *tls.Config) *tls.Conn {
		config.NextProtos = config.NextProtos[1:]
		return tls.Client(conn, config)
	})
	if err != nil {
		t.Fatal(err)
	}
	eventually(t, "they are connected", func() bool { return current.Stats(0, Bulk).Connected })
	if current.SendCopy(0, []byte{1}, 0) || !current.Send(0, Bulk, []byte{1}) {
		t.Error("a copy was sent, or a message was not")
	}
}
