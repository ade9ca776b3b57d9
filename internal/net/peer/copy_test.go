package peer

import (
	"encoding/binary"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// stalling is a connection whose writes can be held up, as a lost packet would.
type stalling struct {
	net.Conn
	stall  sync.Mutex
	writes atomic.Int64
}

func (c *stalling) Write(p []byte) (int, error) {
	c.stall.Lock()
	defer c.stall.Unlock()
	c.writes.Add(1)
	return c.Conn.Write(p)
}

// farPair returns two operators that are far enough apart for copies, and the first one's connections.
func farPair(t *testing.T, edits ...func(*Config)) (a, b *member, conns [Classes]*stalling) {
	n := newNetwork(t)
	far := func(c *Config) {
		c.PongDelay = FarEnough
		c.Wrap = func(conn net.Conn, _ int) net.Conn { return &stalling{Conn: conn} }
	}
	a, b = n.start(0, far), n.start(1, append(edits, far)...)
	for class := range Class(Classes) {
		eventually(t, "the first pings are answered", func() bool { return a.Stats(1, class).RTT > 0 && b.Stats(0, class).RTT > 0 })
		conns[class] = a.links[1][class].session.Load().wire.Conn.(*stalling)
	}
	return a, b, conns
}

func (m *member) expect(t *testing.T, class Class, marks ...byte) {
	t.Helper()
	for _, want := range marks {
		if d := m.receive(t); d.class != class || d.message[0] != want {
			t.Fatalf("got %d on %v, want %d on %v", d.message[0], d.class, want, class)
		}
	}
}

// settle returns once the other has read the copies that wait on a connection. They follow the first mark.
func (m *member) settle(t *testing.T, other *member, class Class) {
	t.Helper()
	for range 2 {
		m.Send(other.self, class, []byte{9})
		other.expect(t, class, 9)
	}
}

func TestACopyPassesAStallAndItsOriginalIsDropped(t *testing.T) {
	a, b, conns := farPair(t)
	for _, class := range []Class{Urgent, Lane} {
		func() {
			conns[class].stall.Lock()
			defer conns[class].stall.Unlock()
			a.Send(1, class, []byte{3})
			a.SendTwice(1, class, []byte{1}, time.Hour)
			a.SendTwice(1, class, []byte{2}, 0)
			b.expect(t, class, 1, 2)
		}()
		a.Send(1, class, []byte{4})
		b.expect(t, class, 3, 4)
	}
}

// A proposal whose copy came before its view opened would be ignored, and then its original too.
func TestACopyNeverPassesAnOriginalThatHasNoCopy(t *testing.T) {
	a, b, conns := farPair(t)
	func() {
		conns[Urgent].stall.Lock()
		defer conns[Urgent].stall.Unlock()
		a.SendTwice(1, Urgent, make([]byte, MaxCopied+1), 0)
		a.SendTwice(1, Urgent, []byte{1}, 0)
		a.settle(t, b, Lane)
	}()
	b.expect(t, Urgent, 0, 1)
}

// A repeat mends a loss, or a message that came too soon.
func TestARepeatIsNotTakenForACopy(t *testing.T) {
	a, b, _ := farPair(t)
	for range 3 {
		a.SendTwice(1, Urgent, []byte{1}, 0)
	}
	b.expect(t, Urgent, 1, 1, 1)
}

func TestAHeldCopyCostsNoWrite(t *testing.T) {
	a, b, conns := farPair(t)
	before := conns[Urgent].writes.Load()
	a.SendTwice(1, Lane, []byte{1}, time.Hour)
	b.expect(t, Lane, 1)
	if a.Stats(1, Urgent).Queued == 0 {
		t.Error("no copy waits")
	}
	a.Send(1, Urgent, []byte{2})
	if b.expect(t, Urgent, 2); conns[Urgent].writes.Load() != before+1 {
		t.Errorf("it took %d writes", conns[Urgent].writes.Load()-before)
	}
}

func TestCopiesGiveWay(t *testing.T) {
	a, _, _ := farPair(t)
	a.Spare(true)
	if a.SendTwice(1, Lane, []byte{1}, time.Hour); a.Stats(1, Urgent).Queued > 0 {
		t.Error("a copy was queued while sparing")
	}
	a.Spare(false)
	for range 1000 {
		a.SendTwice(1, Lane, make([]byte, 1024), time.Hour)
	}
	if queued := a.Stats(1, Urgent).Queued; queued == 0 || queued > maxCopyBacklog {
		t.Errorf("%d bytes of copies are queued", queued)
	}
}

func TestACopyIsNotTakenForTheNextConnectionsMessage(t *testing.T) {
	a, b, conns := farPair(t)
	a.SendTwice(1, Lane, []byte{1}, time.Hour)
	b.expect(t, Lane, 1)
	conns[Lane].Close()
	eventually(t, "the lane is back", func() bool { return a.connected.Load() > Classes && b.connected.Load() > Classes })
	a.settle(t, b, Urgent)
	a.SendTwice(1, Lane, []byte{3}, 0)
	b.expect(t, Lane, 3)
}

func TestWhateverStallsEachMessageComesOnceAndInOrder(t *testing.T) {
	var handling [Classes]atomic.Int32
	a, b, conns := farPair(t, func(c *Config) {
		handle := c.Handle
		c.Handle = func(from int, class Class, message []byte) {
			if handling[class].Add(1) > 1 {
				t.Error("two calls of Handle overlap")
			}
			handle(from, class, message)
			handling[class].Add(-1)
		}
	})
	const rounds, each = 40, 25
	random := rand.New(rand.NewPCG(1, 2))
	var sent, got [Classes]uint32
	for range rounds {
		stalled := conns[random.IntN(Classes)]
		stalled.stall.Lock()
		for range each {
			class := Class(random.IntN(2))
			message := binary.BigEndian.AppendUint32(make([]byte, 0, 2*MaxCopied), sent[class])
			sent[class]++
			a.SendTwice(1, class, message[:4<<random.IntN(15)], time.Duration(random.IntN(2))*time.Hour)
		}
		time.Sleep(time.Millisecond)
		stalled.stall.Unlock()
	}
	for range rounds * each {
		d := b.receive(t)
		if number := binary.BigEndian.Uint32(d.message); number != got[d.class] {
			t.Fatalf("got %d on %v, want %d", number, d.class, got[d.class])
		}
		got[d.class]++
	}
}

func TestALongSegmentIsCopiedOnlyToAPeerThatTakesIt(t *testing.T) {
	for newest, copied := range map[uint8]bool{5: false, 6: true} {
		a, b, _ := farPair(t, speaking(5, newest))
		a.SendTwice(1, Lane, make([]byte, 100<<10), time.Hour)
		b.expect(t, Lane, 0)
		if queued := a.Stats(1, Urgent).Queued; queued > 100<<10 != copied {
			t.Errorf("in version %d, %d bytes wait on the other route", newest, queued)
		}
		a.settle(t, b, Urgent)
	}
}

func TestAFullLinkGetsNoCopies(t *testing.T) {
	a, _, conns := farPair(t)
	conns[Lane].stall.Lock()
	defer conns[Lane].stall.Unlock()
	a.Send(1, Lane, make([]byte, 1<<20))
	if a.SendTwice(1, Lane, make([]byte, 1024), time.Hour); a.Stats(1, Urgent).Queued >= 1024 {
		t.Error("a copy was queued")
	}
}
