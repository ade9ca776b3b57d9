package replica

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

const segmentEvery = 20 * time.Millisecond

// listAll has every lane list so many transactions in each segment for a while, in the entries that count gives.
func (b *bench) listAll(length time.Duration, txs int, count func(lane int) int) {
	for end := b.now.Since + length; b.now.Since < end; {
		b.now.Since, b.now.Clock = b.now.Since+segmentEvery, b.now.Clock+protocol.SpanOf(segmentEvery)
		b.lanes.SetTime(b.now.Time)
		for l := range b.Genesis.N() {
			b.listing.chargeEntries(&lane.Header{Lane: l, Frontier: b.now.Clock}, count(l), txs)
		}
	}
}

// singly gives some lanes an entry for each transaction, and the others one for four.
func singly(txs int, lanes ...int) func(int) int {
	return func(lane int) int {
		if slices.Contains(lanes, lane) {
			return txs
		}
		return txs / 4
	}
}

func (b *bench) lanesOut() (out []int) {
	for lane := range b.Genesis.N() {
		if b.out(lane) {
			out = append(out, lane)
		}
	}
	return out
}

func TestLanesThatListSinglyArePutOutBeforeAnyBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		txs         int
		length      time.Duration
		singly, out []int
	}{
		"f liars at 150,000 tx/s":   {3000, 500 * time.Millisecond, []int{3, 7}, []int{3, 7}},
		"a light load":              {160, time.Minute, []int{3, 7}, nil},
		"clients that send singles": {8000, time.Minute, []int{0, 1, 2, 3, 4, 5, 6, 7, 8}, nil},
	} {
		b := newBench(t)
		b.listAll(5*time.Second, 100, singly(100))
		b.listAll(c.length, c.txs, singly(c.txs, c.singly...))
		if out := b.lanesOut(); !slices.Equal(out, c.out) {
			t.Errorf("%s: out %v, want %v", name, out, c.out)
		}
	}
}

func TestALaneThatIsLateWithWhatAllListedSinglyIsNotPutOut(t *testing.T) {
	b := newBench(t)
	b.listAll(3*time.Second, 8000, singly(8000, 0, 1, 2, 3, 4, 5, 6, 7))
	b.listAll(maxLag.Duration(), 8000, singly(8000, 8))
	if b.out(8) {
		t.Error("it is out")
	}
}

func TestTrapAFewSinglesFromAClientDoNotShieldALiar(t *testing.T) {
	b := newBench(t)
	for range 20 {
		b.listAll(2*segmentEvery, 3000, func(int) int { return 3000 })
		b.listAll(time.Second, 3000, singly(3000, 3))
	}
	if out := b.lanesOut(); !slices.Equal(out, []int{3}) {
		t.Errorf("out %v", out)
	}
}

func TestALaneStaysOutWhileItGoesOnListingSingly(t *testing.T) {
	b := newBench(t)
	b.listAll(time.Second, 3000, singly(3000, 3))
	singles := singlesOf(madeUp(0))
	for range 300 {
		b.listAll(4*segmentEvery, 0, singly(0))
		b.hear(3, pool.Short, singles...)
	}
	if !b.out(3) || b.lanes.Latest(3) != nil || len(b.exchange.inbox.queues) > 0 {
		t.Fatalf("after %v it is out: %v, with %d queues", b.now.Since, b.out(3), len(b.exchange.inbox.queues))
	}
	b.listAll(15*time.Second, 3000, singly(3000))
	b.read(Frame{Items: []pool.Item{b.frame}})
	b.hear(3, pool.Short, pool.Draft(b.frame))
	if b.out(3) || b.lanes.Latest(3) == nil {
		t.Error("it is out long after it stopped")
	}
}

func TestAnOperatorRefusesSinglesBeforeItsPeersWouldPutItOut(t *testing.T) {
	b := newBench(t).ready()
	b.listAll(time.Second, 3000, singly(3000))
	single := pool.NewRun(madeUp(0).Txs[:1])
	for range int(2 * ownDebt * entryLimits[0]) { // each costs half, at the usual share of a quarter
		b.listing.own.enter(single, b.now.Clock, pool.Short)
	}
	b.listed()
	frame := []pool.Item{signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3), signedItem(t, b.Genesis, 4)}
	b.read(Frame{Items: []pool.Item{b.frame}})
	b.read(Frame{Items: frame, Refused: []bool{true, false, false}})
	b.hear(1, pool.Bodies, pool.Draft(signedItem(t, b.Genesis, 5)))
	if listed := b.listing.own.writer.Unsealed(); listed > 0 {
		t.Fatalf("it listed %d singly", listed)
	}
	b.read(Frame{Items: frame})
	if listed := b.listing.own.writer.Unsealed(); listed != len(frame) {
		t.Errorf("it listed %d of a whole frame", listed)
	}
	for lister := 2; lister <= b.Genesis.F()+2; lister++ {
		b.hear(lister, pool.Bodies, pool.Draft(b.frame))
	}
	if !slices.Contains(b.listed(), b.frame.Ref) {
		t.Error("it does not relay a single that f+1 lanes list")
	}
}

// BenchmarkALaneThatIsOut times a segment of singles on its link, and on the voter.
func BenchmarkALaneThatIsOut(t *testing.B) {
	b := newBench(t)
	b.listAll(time.Second, 3000, singly(3000, 3))
	message := b.sealed(3, pool.Short, singlesOf(madeUp(0))...)
	var voter time.Duration
	for t.Loop() {
		event, err := b.Decode(3, message)
		must(t, err)
		began := time.Now()
		event()
		voter += time.Since(began)
	}
	t.ReportMetric(float64(voter)/float64(t.N), "voter-ns/segment")
	t.ReportMetric(float64(t.Elapsed()-voter)/float64(t.N*pool.MaxRun), "link-ns/entry")
}

func singlesOf(run *pool.Run) (singles []*pool.Run) {
	for part := range slices.Chunk(run.Txs, 1) {
		singles = append(singles, pool.NewRun(part))
	}
	return singles
}
