package replica

import (
	"cmp"
	"math"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/net/fetch"
	"tidewater/protocol"
)

func TestLinksCountAsUnreadOnlyIfAllButFAre(t *testing.T) {
	b := newBench(t).ready()
	n, f := b.Genesis.N(), b.Genesis.F()
	b.now.Since, b.now.Clock = 5*time.Second, 100*protocol.Second
	pulse := func(from int, age protocol.Stamp) { b.take(from, encodePulse(lane.Pulse{}, b.now.Clock-age)) }
	expect := func(when string, want time.Duration) {
		t.Helper()
		if got := b.exchange.unread(); got != want {
			t.Errorf("%s, %v is unread, want %v", when, got, want)
		}
	}
	for from := 1; from < n; from++ {
		pulse(from, 6*protocol.Second)
	}
	expect("with nothing that was sent on these connections", 0)
	for from := 1; from < n; from++ {
		pulse(from, protocol.Second)
	}
	for liar := 1; liar <= f; liar++ {
		pulse(liar, -protocol.Second)
	}
	expect("with f links that claim to be fresh", time.Second-b.idlePeriod().Duration()-b.RoundTrip(n-1)/2)
	pulse(f+1, 0)
	expect("with one more that is", 0)
	b.now.Since, b.now.Clock = b.now.Since+time.Minute, b.now.Clock+60*protocol.Second
	expect("after a long silence", fetch.Patience)
}

func TestARequestEndsWhereSegmentsWait(t *testing.T) {
	const waiting = 100
	b := newBench(t).ready()
	for range waiting - 1 {
		b.sealed(1, pool.Short)
	}
	b.hear(1, pool.Short, madeUp(0))
	first := b.exchange.inbox.queues[0].waiting[0].Height - waiting + 1
	if q := b.exchange.inbox.beforeWaiting(lane.Request{Lane: 1, From: first, To: math.MaxUint64}); q.To != first+waiting-2 {
		t.Errorf("it asks for %d segments, of which %d are lacking", q.To-q.From+1, waiting-1)
	}
}

func TestNoCopyIsAskedOfWhatIsStillOnLateLinks(t *testing.T) {
	for late, want := range map[int]bool{8: false, 4: true} {
		b := newBench(t).ready()
		parent, cut := make([]consensus.Tip, b.Genesis.N()), make([]consensus.Tip, b.Genesis.N())
		b.now.Since, b.now.Clock = 5*time.Second, 100*protocol.Second
		for range 100 {
			b.now.Since, b.now.Clock = b.now.Since+20*time.Millisecond, b.now.Clock+20*protocol.Millisecond
			b.lanes.SetTime(b.now.Time)
			for from := 1; from < b.Genesis.N(); from++ {
				frontier := b.now.Clock
				if from <= late {
					frontier -= 450 * protocol.Millisecond
				}
				b.writers[from] = cmp.Or(b.writers[from], lane.NewWriter(b.Genesis, from, keyOf(from)))
				b.take(from, b.writers[from].Seal(frontier, make([]uint64, b.Genesis.N())).Pack([]byte{TagSegment}, nil))
			}
			cut[1] = consensus.Tip{Height: b.writers[1].Height() + 20, Hash: protocol.Hash{1}, Frontier: b.now.Clock}
			b.lanes.Between(parent, cut, 2)
			b.exchange.chaseSegments()
		}
		if asked := b.counts.Requested > 0; asked != want {
			t.Errorf("with %d late links it made %d requests", late, b.counts.Requested)
		}
	}
}
