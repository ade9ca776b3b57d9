package admit

import (
	"testing"

	"tidewater/protocol"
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
