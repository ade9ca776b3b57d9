package door_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

func slowHeads(w *wire) (slow []bool) {
	for _, head := range heard[*protocol.Head](w) {
		slow = append(slow, head.Slow)
	}
	w.heard = nil
	return slow
}

func TestACrowdSlowsTheHeartbeatsOfIdleStreamsOnly(t *testing.T) {
	r, prompt := newRig(t, nil), make([]bool, 4)
	idle, busy, reader := r.dialAt(r.door, 1, false), r.dialAt(r.door, 1, false), r.dialAt(r.door, 1, false)
	if r.wait(time.Second); !slices.Equal(slowHeads(idle), prompt) {
		t.Fatal("slow without a crowd")
	}
	for range door.CrowdedStreams {
		r.dialAt(r.door, 2, false)
	}
	reader.say(&protocol.Follow{})
	for nonce := range uint64(7) {
		busy.submit(r.Sign(nonce, 8))
		idle.submit(r.Sign(100+nonce, 8))
	}
	busy.submit(r.Sign(7, 8)) // only the eighth frame makes a stream busy
	r.run()
	busy.heard, reader.heard = nil, nil
	r.wait(time.Second)
	if idle, busy, reader := slowHeads(idle), slowHeads(busy), slowHeads(reader); !slices.Equal(idle, []bool{true}) || !slices.Equal(busy, prompt) || !slices.Equal(reader, prompt) {
		t.Fatalf("slow: idle %v, busy %v, reader %v", idle, busy, reader)
	}
}

func TestAQuietStreamHearsNothingUnlessItAwaitsSomething(t *testing.T) {
	r := newRig(t, nil)
	idle, writer, waiter, tx := r.dial(1), r.dial(2), r.dial(3), r.Sign(1, 8)
	writer.submit(r.Sign(2, 8))
	waiter.ask(tx)
	r.run()
	if r.wait(time.Second); idle.writes > 0 || writer.writes > 0 || len(slowHeads(waiter)) != 4 {
		t.Fatalf("writes: %d idle, %d writer, %d waiter", idle.writes, writer.writes, waiter.writes)
	}
	waiter.writes = 0
	r.seal(tx)
	if r.wait(time.Second); waiter.writes != 1 || len(heard[*protocol.Receipts](waiter)) != 1 {
		t.Fatalf("%d writes for a receipt and a second of rest: %v", waiter.writes, waiter.heard)
	}
}

// A client sends nothing to a node whose last Head was not ready.
func TestAQuietStreamThatWasToldOfAnOutageIsToldOfItsEnd(t *testing.T) {
	r := newRig(t, nil)
	idle, refused := r.dial(1), r.dial(2)
	r.behind = "catching up"
	r.wait(time.Second)
	late := r.dial(3)
	refused.submit(r.Sign(1, 8))
	r.wait(time.Second)
	if heads := heard[*protocol.Head](refused); len(heads) != 1 || heads[0].Ready || refused.refused(protocol.CodeBehind) != 1 {
		t.Fatalf("a refused client heard %v", refused.heard)
	}
	r.behind, refused.heard = "", nil
	r.wait(time.Second)
	for _, w := range []*wire{refused, late} {
		if heads := heard[*protocol.Head](w); len(heads) != 1 || !heads[0].Ready {
			t.Errorf("heard %v", w.heard)
		}
	}
	if idle.writes > 0 {
		t.Errorf("a client that knew of no outage heard %v", idle.heard)
	}
}

// A client leaves a door that does not answer, so one that is cut off from its core must not.
func TestAProbeWaitsForASilentDeskThatHasOtherDoors(t *testing.T) {
	for doors, atOnce := range map[int]int{1: 1, 2: 0} {
		r := newRig(t, nil)
		r.desk.SetDoors([]string{"http://a", "http://b"}[:doors])
		w := r.dial(1)
		probe := func() int {
			w.say(&protocol.Watch{})
			r.run()
			return len(slowHeads(w))
		}
		if probe() != 1 {
			t.Fatal("a probe got no answer while the desk spoke")
		}
		r.now += protocol.Heartbeat
		silent := probe()
		r.behind = "catching up"
		if r.wait(time.Second); silent != atOnce || silent+len(slowHeads(w)) != 1 {
			t.Errorf("with %d doors, a probe had %d answers at once, and not one in all", doors, silent)
		}
	}
}

func TestAQuietStreamIsToldWhenOperatorsMove(t *testing.T) {
	r := newRig(t, nil)
	idle, loud := r.dial(1), r.dialAt(r.door, 2, false)
	r.seal()
	r.Rotate()
	if r.wait(time.Second); idle.writes > 0 {
		t.Fatalf("with no new address, it heard %v", idle.heard)
	}
	r.Move(0, "http://moved.invalid")
	r.Rotate()
	r.wait(time.Second)
	want := protocol.Moved{Epoch: r.Genesis.Latest().Epoch - 1}
	if moves := heard[*protocol.Moved](idle); len(moves) != 1 || *moves[0] != want || len(heard[*protocol.Moved](loud)) > 0 {
		t.Errorf("an idle stream heard %v, and a loud one %v", idle.heard, loud.heard)
	}
	late := &wire{rig: r}
	r.door.Open(late, netip.IPv6Loopback(), 0, true)
	if moves := heard[*protocol.Moved](late); len(moves) != 1 || *moves[0] != want {
		t.Errorf("a new stream heard %v", late.heard)
	}
}

func TestAStateThatComesLateSetsNoClockBack(t *testing.T) {
	r := newRig(t, nil)
	side := r.door.Join(nil)
	for i, c := range []struct{ age, behind time.Duration }{{0, 0}, {18 * millisecond, 0}, {18 * millisecond, 18 * millisecond}, {time.Hour, time.Hour}} {
		r.now += 50 * millisecond
		side.Deliver(&deskapi.Delivery{State: &deskapi.State{Head: protocol.Head{Clock: r.clock() - protocol.SpanOf(c.age)}}})
		w := &wire{rig: r}
		r.door.Open(w, netip.IPv6Loopback(), 0, true)
		if behind := (r.clock() - heard[*protocol.Head](w)[0].Clock).Duration(); behind != c.behind {
			t.Errorf("after state %d, the clock is %v behind", i, behind)
		}
	}
}
