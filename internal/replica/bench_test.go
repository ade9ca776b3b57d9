package replica

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/wal"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

// BenchmarkLanes times what an operator does for a frame between its door and the ledger: on
// the door's goroutine, on the links', and on the one that votes. One iteration is a tick, and
// about 5 s of them are held, so give it -benchtime 1500x.
func BenchmarkLanes(b *testing.B) {
	tune.DoorHeap(16 << 30) // for its huge pages, which an operator has too
	for _, c := range []struct{ format, lanes, frames, length int }{
		{2, 21, 1350, 3}, {2, 101, 500, 3}, {1, 21, 1350, 1}, {1, 21, 1350, 3}, {1, 21, 130, 30}, {1, 101, 250, 2},
	} {
		b.Run(fmt.Sprintf("format=%d/lanes=%d/frame=%d", c.format, c.lanes, c.length), func(b *testing.B) {
			benchmarkLanes(b, c.format, c.lanes, c.frames, c.length)
		})
	}
}

// makers sends chains of bundles. Their signatures are zeros, since nothing past the door verifies them.
type makers struct {
	last  [240]protocol.ID
	key   *protocol.PrivateKey
	nonce uint64
}

func (m *makers) bundle(b *bench, length int) pool.Item {
	after := &m.last[(m.nonce+1)%uint64(len(m.last))]
	item := m.sign(b, b.now.Clock, *after, length)
	*after = item.ID
	return item
}

func (m *makers) sign(b *bench, now protocol.Stamp, after protocol.ID, length int) pool.Item {
	m.nonce++
	calls := slices.Repeat([]protocol.UnsignedCall{{Key: m.key, Nonce: m.nonce, Payload: make([]byte, 90)}}, length)
	bundle, err := protocol.SignBundle(b.Genesis.Network(), now+2*protocol.Second, after, calls)
	must(b.t, err)
	return pool.VerifiedBundle(bundle)
}

func benchmarkLanes(b *testing.B, format, n, frames, length int) {
	const tick, held, farthest = 10 * time.Millisecond, 500, 20
	r, random, source := benchOf(b, n).ready(), rand.New(rand.NewPCG(1, 1)), &pool.Source{Credit: maxCredit}
	r.listing.own.writer = lane.NewWriter(r.Genesis, 0, keyOf(0))
	r.listing.enabled = true
	// A table that grows only when it must is nearly full at times. A run that then finds no slot makes a segment of every lane wait.
	r.pool.Reserve(4 * held * frames)
	chains := makers{key: keyOf(0).WithSigner(func([]byte) (zeros protocol.Signature) { return zeros })}
	var door, links, voter time.Duration
	timed := func(total *time.Duration, work func()) {
		began := time.Now()
		work()
		*total += time.Since(began)
	}
	var ticks [][]*pool.Run
	var cuts []*consensus.Block
	for step := range b.N {
		batch, runs, bodies := make([]Frame, frames), make([]*pool.Run, frames), make([]byte, 230*frames*length)
		for i := range batch {
			batch[i] = Frame{Stamp: r.now.Clock, Source: source, Items: make([]pool.Item, length)}
			for j := range batch[i].Items {
				item := &batch[i].Items[j]
				binary.BigEndian.PutUint64(item.Ref[24:], random.Uint64())
				item.Body, bodies = bodies[:230], bodies[230:]
			}
			if format == 2 {
				batch[i].Items = []pool.Item{chains.bundle(r, length)}
			}
			runs[i] = pool.Draft(batch[i].Items...)
		}
		var arrivals []Arrival
		timed(&door, func() { arrivals = r.Draft(batch) })
		r.now.Since, r.now.Clock, r.listing.own.room = r.now.Since+tick, r.now.Clock+protocol.SpanOf(tick), 1<<20
		r.lanes.SetTime(r.now.Time)
		timed(&voter, func() {
			r.listing.arrive(arrivals)
			r.listing.publishSegment(r.listing.own.writer.Seal(r.now.Clock, r.lanes.Acks()))
		})
		ticks = append(ticks[max(len(ticks)-farthest, 0):], runs)
		cut := &consensus.Block{Cut: make([]consensus.Tip, n)}
		for author := range n {
			if author > 0 && len(ticks) > farthest {
				r.hearLate(author, ticks[author%farthest], random, func(work func()) { timed(&links, work) }, func(work func()) { timed(&voter, work) })
			}
			if h := r.lanes.Latest(author); h != nil {
				cut.Cut[author] = consensus.Tip{Height: h.Height, Hash: h.Sum()}
			}
		}
		cuts = append(cuts, cut)
		timed(&voter, func() {
			if r.lanes.Finalize(cut); step >= held && step%200 == 0 {
				r.lanes.Prune(cuts[step-held+100])
			}
			for range 2 {
				r.pool.Tick(r.now.Since)
				r.lanes.Tick()
			}
		})
		_, err := r.Log.Sync()
		must(b, err)
		r.Log.SetMark(wal.OwnerReplica, r.Log.End())
		must(b, r.Log.Prune(r.Log.End()))
	}
	if r.counts.Missed > uint64(b.N/100) {
		b.Errorf("%d segments had to wait", r.counts.Missed)
	}
	for name, total := range map[string]time.Duration{"door": door, "links": links, "voter": voter} {
		b.ReportMetric(float64(total.Nanoseconds())/1e3/float64(b.N*frames), name+"-us/frame")
	}
}

// hearLate delivers a segment that lists runs in an order of its own, as jitter makes it.
func (b *bench) hearLate(author int, runs []*pool.Run, random *rand.Rand, onLink, onVoter func(func())) {
	random.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
	message := b.sealed(author, pool.Short, runs...)
	var event Event
	var err error
	onLink(func() { event, err = b.Decode(author, message) })
	must(b.t, err)
	onVoter(event)
}
