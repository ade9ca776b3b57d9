package peer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"tidewater/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const operators = 5

// network holds a listener for each operator, whether or not it is started.
type network struct {
	t         testing.TB
	genesis   *protocol.Genesis
	keys      []*protocol.PrivateKey
	listeners []net.Listener
}

func newNetwork(t testing.TB) *network {
	n := &network{t: t}
	draft := protocol.Genesis{Name: "test"}
	for i := range operators {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		key := protocol.KeyFromSeed([32]byte{byte(i + 1)})
		n.keys, n.listeners = append(n.keys, key), append(n.listeners, listener)
		draft.Operators = append(draft.Operators, protocol.Operator{
			Name: fmt.Sprint("operator", i), Key: key.Public(), PeerAddress: listener.Addr().String(), ClientURL: fmt.Sprintf("http://127.0.0.1:%d", i+1),
		})
	}
	var err error
	if n.genesis, err = protocol.NewGenesis(draft); err != nil {
		t.Fatal(err)
	}
	return n
}

// variant returns the genesis after an edit.
func (n *network) variant(edit func(*protocol.Genesis)) *protocol.Genesis {
	draft := protocol.Genesis{Name: n.genesis.Name, Operators: append([]protocol.Operator(nil), n.genesis.Operators...)}
	edit(&draft)
	genesis, err := protocol.NewGenesis(draft)
	if err != nil {
		n.t.Fatal(err)
	}
	return genesis
}

type delivery struct {
	from    int
	class   Class
	message []byte
}

type member struct {
	*Mesh
	inbox                   chan delivery
	connected, disconnected atomic.Int64

	logMu sync.Mutex
	log   bytes.Buffer
}

func (m *member) Write(p []byte) (int, error) {
	m.logMu.Lock()
	defer m.logMu.Unlock()
	return m.log.Write(p)
}

func (m *member) logged(text string) func() bool {
	return func() bool {
		m.logMu.Lock()
		defer m.logMu.Unlock()
		return strings.Contains(m.log.String(), text)
	}
}

func (n *network) start(self int, edits ...func(*Config)) *member {
	m := &member{inbox: make(chan delivery, 1<<16)}
	config := Config{
		Genesis: n.genesis, Key: n.keys[self], Listener: n.listeners[self],
		Handle:       func(from int, class Class, message []byte) { m.inbox <- delivery{from, class, message} },
		Connected:    func(int, Class) { m.connected.Add(1) },
		Disconnected: func(int, Class) { m.disconnected.Add(1) },
		Logger:       slog.New(slog.NewTextHandler(m, nil)),
		DeadAfter:    time.Hour, // or a starved machine would lose connections
	}
	for _, edit := range edits {
		edit(&config)
	}
	var err error
	if m.Mesh, err = New(config); err != nil {
		n.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { m.Run(ctx) })
	n.t.Cleanup(func() { cancel(); group.Wait() })
	return m
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

func joined(t testing.TB, members ...*member) {
	t.Helper()
	for _, a := range members {
		for _, b := range members {
			for class := range Class(Classes) {
				eventually(t, "the mesh is whole", func() bool { return a == b || a.Stats(b.self, class).Connected })
			}
		}
	}
}

func (m *member) receive(t testing.TB) delivery {
	t.Helper()
	select {
	case d := <-m.inbox:
		return d
	case <-time.After(20 * time.Second):
		t.Fatal("no message arrived")
		return delivery{}
	}
}

func TestEveryPairAndClassDeliversInOrder(t *testing.T) {
	n := newNetwork(t)
	var members []*member
	for i := range operators {
		members = append(members, n.start(i))
	}
	joined(t, members...)
	sizes := []int{0, 1, recordSize - headerSize, recordSize - 2, recordSize, 256<<10 + 1, 1 << 20, 7}
	content := func(from int, class Class, i int) []byte {
		return bytes.Repeat([]byte{byte(from<<5 | int(class)<<3 | i)}, sizes[i])
	}
	for _, m := range members {
		for class := range Class(Classes) {
			for i := range sizes {
				m.Broadcast(class, content(m.self, class, i))
			}
		}
	}
	for _, m := range members {
		var next [operators][Classes]int
		for range (operators - 1) * Classes * len(sizes) {
			d := m.receive(t)
			if !bytes.Equal(d.message, content(d.from, d.class, next[d.from][d.class])) {
				t.Fatalf("message %d from %d on %s is wrong", next[d.from][d.class], d.from, d.class)
			}
			next[d.from][d.class]++
		}
		if got := m.connected.Load(); got != (operators-1)*Classes {
			t.Errorf("Connected was called %d times", got)
		}
	}
	eventually(t, "a round trip is measured", func() bool { return members[0].Stats(1, Urgent).RTT > 0 })
	if s := members[0].Stats(1, Lane); s.MessagesIn != uint64(len(sizes)) || s.BytesIn < 1<<20 {
		t.Errorf("counters: %+v", s)
	}
}

func TestSendRefusesWhatItCannotDeliver(t *testing.T) {
	n := newNetwork(t)
	a, b := n.start(0), n.start(1)
	joined(t, a, b)
	for name, sent := range map[string]bool{
		"self":          a.Send(0, Urgent, nil),
		"no such peer":  a.Send(operators, Urgent, nil),
		"no such class": a.Send(1, Classes, nil),
		"not connected": a.Send(2, Urgent, nil),
		"too large":     a.Send(1, Urgent, make([]byte, DefaultLimits[Urgent].Message+1)),
	} {
		if sent {
			t.Errorf("%s: queued", name)
		}
	}
}

// stall blocks the handling of one class until the test ends or release is called.
func stall(t *testing.T, class Class) (edit func(*Config), release func()) {
	ctx, release := context.WithCancel(t.Context())
	return func(c *Config) {
		handle := c.Handle
		c.Handle = func(from int, got Class, message []byte) {
			if got == class {
				<-ctx.Done()
			}
			handle(from, got, message)
		}
	}, release
}

func TestField16StuckPeerCostsBoundedMemoryAndVotesPass(t *testing.T) {
	n := newNetwork(t)
	stuck, release := stall(t, Bulk)
	a, b := n.start(0), n.start(1, stuck)
	joined(t, a, b)
	chunk := make([]byte, 1<<20)
	for a.Stats(1, Bulk).Queued < 32<<20 {
		a.Send(1, Bulk, chunk)
	}
	a.Send(1, Urgent, []byte("vote"))
	if d := b.receive(t); string(d.message) != "vote" {
		t.Fatalf("got %d bytes on %s", len(d.message), d.class)
	}
	for a.Send(1, Bulk, chunk) {
		if queued := a.Stats(1, Bulk).Queued; queued > DefaultLimits[Bulk].Queue {
			t.Fatalf("%d bytes are queued", queued)
		}
	}
	if got := a.Stats(1, Bulk).Overflows; got != 1 {
		t.Fatalf("%d overflows", got)
	}
	release()
	eventually(t, "both ends hear of the loss", func() bool { return a.connected.Load() > Classes && b.connected.Load() > Classes })
	if got := a.Stats(1, Urgent).Connections; got != 1 {
		t.Errorf("the urgent connection was made %d times", got)
	}
}

func TestField08FloodingPeerIsSlowedAndOthersAreNot(t *testing.T) {
	n := newNetwork(t)
	const perSecond, flood = 200, 50000
	began := time.Now()
	victim := n.start(2, func(c *Config) {
		c.Limits[Urgent] = DefaultLimits[Urgent]
		c.Limits[Urgent].MessagesPerSecond = perSecond
	})
	flooder, honest := n.start(0), n.start(1)
	joined(t, victim, flooder, honest)
	for range flood {
		flooder.Send(2, Urgent, nil)
	}
	eventually(t, "the burst is spent", func() bool { return victim.Stats(0, Urgent).MessagesIn > 2*perSecond })
	honest.Send(2, Urgent, []byte("vote"))
	for d := victim.receive(t); d.from != 1; {
		d = victim.receive(t)
	}
	if got := victim.Stats(0, Urgent).MessagesIn; float64(got) > perSecond*(2+time.Since(began).Seconds()) {
		t.Errorf("read %d messages of the flood in %v", got, time.Since(began))
	}
}

// faultyConn loses what is written while cut is set, and counts writes.
type faultyConn struct {
	net.Conn
	cut    *atomic.Bool
	writes *atomic.Int64
}

func (c faultyConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	if c.cut.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestSilentLinkIsDroppedAndMadeAgain(t *testing.T) {
	for cutAt := range 2 {
		t.Run(fmt.Sprint("one way from ", cutAt), func(t *testing.T) {
			n := newNetwork(t)
			var cut [2]atomic.Bool
			var members [2]*member
			for i := range members {
				members[i] = n.start(i, func(c *Config) {
					c.DeadAfter = 600 * time.Millisecond
					if i == 1 { // if both dialled at once, a message could be lost with the spare connection
						c.Dial = func(context.Context, int, string) (net.Conn, error) { return nil, errors.New("it only answers") }
					}
					c.Wrap = func(conn net.Conn, peer int) net.Conn {
						if peer != 1-i {
							return conn
						}
						return faultyConn{conn, &cut[i], new(atomic.Int64)}
					}
				})
			}
			a, b := members[0], members[1]
			joined(t, a, b)
			cut[cutAt].Store(true)
			for class := range Class(Classes) {
				eventually(t, "both ends notice", func() bool { return !a.Stats(1, class).Connected && !b.Stats(0, class).Connected })
			}
			if a.disconnected.Load() < Classes || b.disconnected.Load() < Classes {
				t.Errorf("Disconnected was called %d and %d times", a.disconnected.Load(), b.disconnected.Load())
			}
			cut[cutAt].Store(false)
			joined(t, a, b)
			b.Send(0, Lane, []byte("again"))
			if d := a.receive(t); string(d.message) != "again" {
				t.Errorf("got %q", d.message)
			}
		})
	}
}

func TestSlowHandlerIsNotADeadLink(t *testing.T) {
	n := newNetwork(t)
	quick := func(c *Config) { c.DeadAfter = time.Second }
	stuck, release := stall(t, Lane)
	a, b := n.start(0, quick), n.start(1, quick, stuck)
	joined(t, a, b)
	a.Send(1, Lane, []byte("first"))
	time.Sleep(1500 * time.Millisecond)
	a.Send(1, Lane, []byte("second"))
	release()
	if b.receive(t); string(b.receive(t).message) != "second" || b.Stats(0, Lane).Connections != 1 {
		t.Errorf("the connection did not last: %+v", b.Stats(0, Lane))
	}
}

func TestOneWriteCarriesAMessageOfManyRecords(t *testing.T) {
	n := newNetwork(t)
	var writes atomic.Int64
	a := n.start(0, func(c *Config) {
		c.Wrap = func(conn net.Conn, peer int) net.Conn {
			if peer != 1 {
				return conn
			}
			return faultyConn{conn, new(atomic.Bool), &writes}
		}
	})
	b := n.start(1)
	for class := range Class(Classes) {
		eventually(t, "the first heartbeats are over", func() bool { return a.Stats(1, class).RTT > 0 && b.Stats(0, class).RTT > 0 })
	}
	before := writes.Load()
	a.Send(1, Lane, make([]byte, 6*recordSize))
	if b.receive(t); writes.Load() != before+1 {
		t.Errorf("it took %d writes", writes.Load()-before)
	}
}

func TestOversizedMessageEndsOnlyItsConnection(t *testing.T) {
	n := newNetwork(t)
	a := n.start(0, func(c *Config) { c.Limits[Urgent] = DefaultLimits[Bulk] })
	b := n.start(1)
	joined(t, a, b)
	a.Send(1, Urgent, make([]byte, 2<<20))
	eventually(t, "the cause is logged", b.logged("over the limit"))
	if len(b.inbox) != 0 || b.Stats(0, Lane).Connections != 1 {
		t.Errorf("%d delivered, lane %+v", len(b.inbox), b.Stats(0, Lane))
	}
}

func FuzzHeader(f *testing.F) {
	f.Add(kindMessage, uint32(1<<31))
	f.Add(kindPong, uint32(numberSize))
	f.Fuzz(func(t *testing.T, kind byte, length uint32) {
		header := [headerSize]byte(binary.BigEndian.AppendUint32([]byte{kind}, length))
		got, size, err := parseHeader(header, 1000)
		if err == nil && (got != kind || size != int(length) || size > 1000+numberSize || !hasNumber(kind) && size > 1000 || (kind == kindPing || kind == kindPong) && size != numberSize || kind == kindCopy && size < numberSize) {
			t.Errorf("accepted kind %d of %d bytes", got, size)
		}
	})
}

func BenchmarkStream(b *testing.B) {
	for _, size := range []int{200, 16 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			n := newNetwork(b)
			credit := make(chan struct{}, 256)
			unlimited := func(c *Config) {
				c.Limits[Lane] = Limits{Message: 1 << 20, Queue: 1 << 30, MessagesPerSecond: 1 << 29, BytesPerSecond: 1 << 40}
				c.Handle = func(_ int, _ Class, message []byte) { Recycle(message); <-credit }
			}
			sender := n.start(0, unlimited)
			joined(b, sender, n.start(1, unlimited))
			message := make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				credit <- struct{}{}
				sender.Send(1, Lane, message)
			}
		})
	}
}

func TestAMovedOperatorCallsThoseWithItsOldAddress(t *testing.T) {
	n := newNetwork(t)
	quick := func(c *Config) { c.DeadAfter = 600 * time.Millisecond }
	var moved atomic.Bool
	moved.Store(true)
	old := n.start(0, quick, func(c *Config) {
		c.Dial = func(ctx context.Context, peer int, address string) (net.Conn, error) {
			if peer == 1 && moved.Load() {
				<-ctx.Done()
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	})
	mover := n.start(1, quick)
	joined(t, old, mover)

	// The old address forwards for a while, and then goes. Whichever end dials, they settle on one connection.
	for _, forwards := range []bool{true, false} {
		moved.Store(!forwards)
		before, received := old.Stats(1, Urgent).Connections, len(mover.inbox)
		eventually(t, "a connection is there to end", func() bool {
			s := old.link(1, Urgent).session.Load()
			if s != nil {
				s.fail(errReplaced)
			}
			return s != nil
		})
		eventually(t, "a message arrives on a new connection", func() bool {
			return old.Stats(1, Urgent).Connections > before && old.Send(1, Urgent, []byte("hello")) && len(mover.inbox) > received
		})
	}
}
