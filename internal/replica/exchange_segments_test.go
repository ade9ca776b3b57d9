package replica

import (
	"math"
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/set"
	"tidewater/protocol"
)

func TestALongGapIsLeftToOneHolderAtATime(t *testing.T) {
	for gap, want := range map[int][]set.Set{100: {set.Of(1, 2), set.Of(1), set.Of(5, 6)}, 5: {set.Of(1, 2), set.Of(3, 4), set.Of(5, 6)}} {
		b := newBench(t)
		for range gap {
			b.sealed(1, pool.Short)
		}
		b.hear(1, pool.Short)
		top := b.writers[1].Height()
		from := top - uint64(gap)
		for round, at := range []time.Duration{0, carrierPatience / 2, 2 * carrierPatience} {
			b.now.Since = at
			var asked set.Set
			for _, q := range b.exchange.entrust([]lane.Request{{Peer: 2*round + 1, Lane: 1, From: from, To: top}, {Peer: 2*round + 2, Lane: 1, From: from, To: from + 2}}) {
				asked.Add(q.Peer)
			}
			if asked != want[round] {
				t.Errorf("with a gap of %d, round %d asked %v", gap, round, asked)
			}
		}
	}
}

func TestAStrandedChainIsServedOnlyForABlock(t *testing.T) {
	for _, c := range []struct {
		head             protocol.Stamp
		blocking, served bool
	}{{2 * protocol.Second, false, true}, {10 * protocol.Second, false, false}, {10 * protocol.Second, true, true}} {
		b := newBench(t)
		b.keep(lane.NewWriter(b.Genesis, 0, keyOf(0)).Seal(protocol.Second, make([]uint64, b.Genesis.N())), true)
		b.head.Time = c.head
		b.exchange.serveSegments(lane.Request{Peer: 1, Lane: 0, From: 1, To: math.MaxUint64, Blocking: c.blocking})
		if served := len(b.sent.work) > 0; served != c.served {
			t.Errorf("%+v: served is %t", c, served)
		}
	}
}

func TestADeadCarrierKeepsNoOtherHolderFromBeingAsked(t *testing.T) {
	b := newBench(t)
	for range 100 {
		b.sealed(1, pool.Short)
	}
	b.hear(1, pool.Short)
	top := b.writers[1].Height()
	if asked := b.exchange.entrust([]lane.Request{{Peer: 2, Lane: 1, From: top - 100, To: top}, {Peer: 1, Lane: 1, From: top - 100, To: top}}); len(asked) != 2 {
		t.Errorf("it asked only %v", asked)
	}
}
