package catchup

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

const (
	step            = 50 * time.Millisecond
	checkpointSteps = 40
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// setting describes a simulated network.
type setting struct {
	n               int
	perStep         int // Entries.
	windowSteps     int
	checkpointBytes int
	linkRate        float64 // Bytes a second from one node to another.
	// scale divides the rates of serving and backfill, to match a reduced load.
	scale int
	seed  uint64
}

type node struct {
	*Service
	archive *archive.Archive
	log     *wal.Log
	// tamper may change, drop (nil) or delay what the node sends.
	tamper func(to int, m message) (message, time.Duration)
	linkAt []time.Duration
}

type delivery struct {
	at       time.Duration
	from, to int
	data     []byte
}

// network runs Services in simulated time while the feed grows. The nodes that
// are up to date share one archive.
type network struct {
	testing.TB
	setting
	now     time.Duration
	feed    *feedtest.Feed
	random  *rand.Rand
	nodes   []*node
	current *node
	behind  int // The nodes below it have archives of their own.
	queue   []delivery
	sizes   []uint64
	times   []time.Duration // By height, from 1.
	errors  map[int]int     // By the sender to blame.
}

func newStore(t testing.TB, g *protocol.Genesis, options archive.Options) *node {
	log, err := wal.Open(disk.NewMemory(1), "log", wal.Options{FileBytes: 1 << 20})
	check(t, err)
	a, err := archive.Open(log, g, options)
	check(t, err)
	return &node{archive: a, log: log}
}

// decodeFake reads a checkpoint that starts with its window and size.
func decodeFake(data []byte) (*ledger.Checkpoint, error) {
	return &ledger.Checkpoint{Window: binary.BigEndian.Uint64(data), Size: binary.BigEndian.Uint64(data[8:])}, nil
}

func newNetwork(t testing.TB, s setting, behind int, options archive.Options) *network {
	w := &network{TB: t, setting: s, feed: feedtest.New(s.n, s.seed), random: rand.New(rand.NewPCG(s.seed, 2)), behind: behind, errors: map[int]int{}}
	w.feed.PayloadBytes, w.feed.Step = 230-protocol.TxOverhead, protocol.SpanOf(step)
	w.current = newStore(t, w.feed.Genesis, options)
	for i := range s.n {
		n := &node{archive: w.current.archive, log: w.current.log}
		if i < behind {
			n = newStore(t, w.feed.Genesis, archive.Options{})
		}
		n.linkAt = make([]time.Duration, s.n)
		n.Service = New(Config{
			Genesis: w.feed.Genesis, Self: i, Archive: n.archive, Send: func(to int, data []byte) { w.send(i, to, data) },
			ServeRate: 48 << 20 / s.scale, BackfillRate: 80 << 20 / s.scale, decode: decodeFake, fault: func(peer int, _ error) { w.errors[peer]++ },
		})
		w.nodes = append(w.nodes, n)
	}
	return w
}

func (w *network) send(from, to int, data []byte) {
	n, extra := w.nodes[from], time.Duration(0)
	if n.tamper != nil {
		m, err := decode(data)
		check(w, err)
		if m, extra = n.tamper(to, m); m == nil {
			return
		}
		data = encode(m)
	}
	// Round trips are 40 to 300 ms.
	delay := time.Duration(20+(from+to+int(w.seed))*37%131) * time.Millisecond
	n.linkAt[to] = max(n.linkAt[to], w.now) + time.Duration(float64(len(data))/w.linkRate*float64(time.Second))
	d := delivery{n.linkAt[to] + delay + extra, from, to, data}
	w.queue = slices.Insert(w.queue, sort.Search(len(w.queue), func(i int) bool { return w.queue[i].at > d.at }), d)
}

func (w *network) produce() {
	b := w.feed.Next(w.perStep)
	result := b.Certificate.Result
	check(w, w.current.archive.Append(archive.Page{Certificate: b.Certificate, Entries: b.Entries, Txs: b.Txs, Calls: b.Calls, Locs: b.Log(w.current.log), Span: b.Span}))
	w.sizes, w.times = append(w.sizes, result.Size), append(w.times, w.now)
	if result.Height%checkpointSteps != 0 {
		return
	}
	data := make([]byte, w.checkpointBytes)
	binary.BigEndian.PutUint64(data, w.sizes[max(0, len(w.sizes)-1-w.windowSteps)])
	binary.BigEndian.PutUint64(data[8:], result.Size)
	for i := 16; i < len(data); i += 1000 {
		data[i] = byte(w.random.Uint32())
	}
	result.Checkpoint = ledger.HashCheckpoint(data)
	certificate := w.feed.Certify(result)
	for _, n := range w.nodes[w.behind:] {
		n.Offer(w.now, certificate, data)
	}
}

// run goes on until done says so, and returns how long that took.
func (w *network) run(limit time.Duration, done func() bool) time.Duration {
	w.Helper()
	start := w.now
	for !done() {
		if w.now-start > limit {
			w.Fatalf("not done after %v: %+v", limit, w.nodes[0].Status())
		}
		end := w.now + step
		for len(w.queue) > 0 && w.queue[0].at <= end {
			d := w.queue[0]
			w.queue[0], w.now = delivery{}, d.at
			w.queue = w.queue[1:]
			if w.nodes[d.to].Handle(w.now, d.from, d.data) != nil {
				w.errors[d.from]++
			}
		}
		w.now = end
		w.produce()
		for _, n := range w.nodes[:min(w.behind+1, w.n)] {
			_, err := n.log.Sync()
			check(w, errors.Join(err, n.archive.Maintain()))
			n.Tick(w.now)
		}
	}
	for from := range w.errors {
		if w.nodes[from].tamper == nil {
			w.Fatalf("honest node %d was blamed", from)
		}
	}
	return w.now - start
}

func (w *network) pass(d time.Duration) {
	until := w.now + d
	w.run(d, func() bool { return w.now >= until })
}

// Joined ends the join and returns its result, or returns nil if there is none yet.
func (s *Service) Joined() *Joined {
	joined := s.Target(0).Joined
	if joined != nil {
		s.Cancel()
	}
	return joined
}

// join joins node 0, checks the result, and returns the time taken and the checkpoint's age.
func (w *network) join(limit time.Duration) (took, age time.Duration) {
	w.Helper()
	var joined *Joined
	w.nodes[0].Join(w.now, 1)
	took = w.run(limit, func() bool {
		joined = w.nodes[0].Joined()
		return joined != nil
	})
	w.adopt(0, joined)
	return took, w.now - w.times[joined.Certificate.Result.Height-1]
}

func (w *network) adopt(i int, joined *Joined) {
	w.Helper()
	c := joined.Checkpoint
	check(w, joined.Certificate.Verify(w.feed.Genesis))
	if c.Size != joined.Certificate.Result.Size {
		w.Fatalf("the checkpoint has size %d, and its certificate %d", c.Size, joined.Certificate.Result.Size)
	}
	for at := c.Window; at < c.Size; {
		got, err := joined.Window(at, c.Size)
		check(w, err)
		want, err := w.current.archive.Entries(at, min(c.Size, at+uint64(len(got))))
		if err != nil || len(got) == 0 || !slices.Equal(got, want) {
			w.Fatalf("the window is wrong from %d: %v", at, err)
		}
		at += uint64(len(got))
	}
	check(w, w.nodes[i].archive.Append(archive.Page{Certificate: joined.Certificate}))
}

// backfill runs until node 0 has no hole, and checks what it then holds.
func (w *network) backfill(limit time.Duration) time.Duration {
	w.Helper()
	a := w.nodes[0].archive
	took := w.run(limit, func() bool { return len(a.Missing()) == 0 })
	got, err := a.Entries(0, a.Size())
	check(w, err)
	if want, err := w.current.archive.Entries(0, a.Size()); err != nil || !slices.Equal(got, want) {
		w.Fatalf("node 0 holds another feed: %v", err)
	}
	return took
}
