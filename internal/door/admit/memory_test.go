package admit

import (
	"testing"
	"time"

	"tidewater/protocol"
)

// A node's bound falls as its heap fills, and rises as it empties. Meters hide the flood meanwhile.
func TestAFloodThatMemoryHoldsDownNeverReturnsUnchecked(t *testing.T) {
	const size, most, room, kept = 4096, 16 << 20, 64 << 20, 3 * second / Interval
	n := newNetwork(t)
	n.capacity = 1e6
	flood := n.add(&sender{rate: 8 * most / size, frame: 16, size: size, connections: 1, account: func() uint64 { return n.random.Uint64N(1000) }})
	var admitted [kept]int
	var live int
	for i := range 8 * second / Interval {
		n.memory = max(min(most, (room-live)/2), 1)
		n.run(Interval, 0)
		live += (flood.admitted - admitted[i%kept]) * size
		if admitted[i%kept] = flood.admitted; n.now > 4*second && live > room {
			t.Fatalf("at %v, the bodies of the last 3 s take %d MiB, with room for %d", n.now, live>>20, room>>20)
		}
	}
}

func TestLongCallsCannotFillTheMemoryBeforeABudgetHolds(t *testing.T) {
	const memory, size, length = 256 << 20, 4096, 64
	b, admitted := newBench(open), 0
	b.bulk = newBulk(memory)
	for ; b.now < second/2; b.now += time.Millisecond / 2 {
		admitted += size * b.admits(b.frame(length, body(b.random.Uint64(), size)))
		if b.admits(b.frame(1, body(b.random.Uint64(), 200))) == 0 {
			t.Fatal("a short call was refused")
		}
	}
	if admitted < memory/10 || admitted > memory/7 {
		t.Errorf("%d MiB were admitted in half a second", admitted>>20)
	}
	if b.now += protocol.Heartbeat; b.admits(b.frame(length, body(1, size))) != length {
		t.Error("long calls are refused after the flood")
	}
}
