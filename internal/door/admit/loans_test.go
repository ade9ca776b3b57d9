package admit

import (
	"encoding/binary"
	"slices"
	"testing"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// granted returns a new connection that has been refused one frame, and has got its grant.
func (b *bench) granted(first int) *Connection {
	from := &Connection{Door: b}
	b.sends(from, first)
	b.Grants(b)
	return from
}

// sends judges a frame of a new account that has passed its Meter, and returns how much was admitted.
func (b *bench) sends(from *Connection, length int) int {
	items, codes := b.frame(length, body(b.random.Uint64(), 200)), make([]protocol.Code, length)
	if b.Judge(b.now, items, []Frame{{From: from, End: length}}, codes); codes[0] != 0 {
		return 0
	}
	return length
}

func TestConnectingAgainForEachLargeFrameDoesNotPassTheBudget(t *testing.T) {
	t.Parallel()
	for _, first := range []int{2 * lightRate, protocol.MaxBundleCalls} {
		b, admitted := newBench(Level{Usual: 1, Share: 5}), 0
		b.budget = 20_000
		steady := b.granted(2 * lightRate)
		for ; b.now < 8*second; b.now += step {
			if got := b.sends(b.granted(first), protocol.MaxBundleCalls); b.now >= 2*second {
				admitted += got
			}
			if b.now%(second/5) == 0 && b.sends(steady, 1) == 0 {
				t.Fatal("a connection that keeps to its grant was refused")
			}
		}
		if rate := float64(admitted) / 6; rate > b.budget/3 {
			t.Errorf("after a first frame of %d, they got %.0f a second of a budget of %v", first, rate, b.budget)
		}
	}
}

func TestALoneLargeFrameIsAdmittedUnderAnyGrant(t *testing.T) {
	b := newBench(Level{Usual: 1, Share: leastRate})
	for b.budget = minRate; b.now < 100*second; b.now += 5 * second {
		if b.sends(b.granted(2*lightRate), protocol.MaxBundleCalls) == 0 {
			t.Fatalf("it was refused at %v", b.now)
		}
	}
}

// Each connection sends a burst of small urgent bundles at once, and another once it has its grant.
func TestShortLivedConnectionsGainNothingByMarkingAllUrgent(t *testing.T) {
	t.Parallel()
	const budget, frames = 20_000, 12
	b, admitted := newBench(open), 0
	b.config.Agree = func(wish Wish) Wish { return Wish{budget, wish.Salt} }
	var bundles []protocol.Bundle
	for i := range 64 {
		calls := slices.Repeat([]protocol.UnsignedCall{{Key: protocol.KeyFromSeed([32]byte{byte(i)})}}, urgentCalls)
		bundle, err := protocol.SignBundle(protocol.Hash{}, advice.Expiry(100*protocol.Second, true), protocol.ID{}, calls)
		if err != nil {
			t.Fatal(err)
		}
		bundles = append(bundles, bundle)
	}
	burst := func(from *Connection) {
		for range frames {
			bundle, codes := bundles[b.random.IntN(len(bundles))], []protocol.Code{0}
			it := deskapi.Item{ID: bundle.Header().ID(), Body: protocol.Unit(bundle)}
			binary.BigEndian.PutUint64(it.ID[24:], b.random.Uint64())
			copy(it.Ref[:], it.ID[:])
			if b.Judge(b.now, []deskapi.Item{it}, []Frame{{From: from, End: 1}}, codes); codes[0] == 0 && b.now >= 6*second {
				admitted += urgentCalls
			}
		}
	}
	var waiting []*Connection
	for ; b.now < 10*second; b.now += Interval {
		for range 20 {
			waiting = append(waiting, &Connection{Door: b})
			burst(waiting[len(waiting)-1])
		}
		if b.Observe(b.now, Load{}); b.now%protocol.Heartbeat == 0 {
			b.Grants(b)
			for _, from := range waiting {
				burst(from)
			}
			waiting = nil
		}
	}
	if rate := admitted / 4; rate > 1.5*budget || rate < budget/2 {
		t.Errorf("they got %d a second of a budget of %d", rate, budget)
	}
}
