package catchup

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/protocol"
)

// small is 4,000 tx/s, over links slow enough for time to matter.
var small = setting{n: 21, perStep: 200, windowSteps: 200, checkpointBytes: 3*chunkBytes + 5, linkRate: 2 << 20, scale: 8}

func TestField14JoinsUnderLoadAndBackfillOutrunsIt(t *testing.T) {
	for _, n := range []int{5, 21} {
		s := small
		s.n = n
		w := newNetwork(t, s, 1, archive.Options{})
		for _, away := range []time.Duration{20 * time.Second, 3 * time.Second} {
			w.pass(away)
			before := w.nodes[0].Status().FetchedBytes
			took, age := w.join(10 * time.Second)
			fetched := w.nodes[0].Status().FetchedBytes - before
			// The hole must fill in half the time that the load took to make it.
			filled := w.backfill(time.Duration(w.nodes[0].Status().Missing) / time.Duration(s.perStep) * step / 2)
			t.Logf("n=%d, away %v: joined in %v with %d KiB, %v behind; filled in %v", n, away, took, fetched>>10, age, filled)
			if age > 3*time.Second {
				t.Fatalf("joined %v behind", age)
			}
		}
	}
}

func TestJoinFetchesNothingThatTheArchiveHolds(t *testing.T) {
	w := newNetwork(t, small, 1, archive.Options{})
	w.pass(12 * time.Second)
	w.join(10 * time.Second)
	w.backfill(10 * time.Second)
	held, asked := w.nodes[0].archive.Size(), 0
	w.nodes[0].tamper = func(_ int, m message) (message, time.Duration) {
		if get, ok := m.(*getEntries); ok {
			if asked++; get.From < held || get.bodies {
				t.Errorf("asked for %+v, holding %d", get, held)
			}
		}
		return m, 0
	}
	w.pass(3 * time.Second)
	if w.join(10 * time.Second); asked == 0 {
		t.Fatal("asked for no entries")
	}
}

type lie func(w *network, m message) (message, time.Duration)

// falseChunks offers the true certificates with other chunks, and serves those.
func falseChunks(delay time.Duration) lie {
	return func(_ *network, m message) (message, time.Duration) {
		data := make([]byte, 16)
		switch m := m.(type) {
		case *offers:
			for _, o := range m.list {
				o.chunks = slices.Repeat([]protocol.Hash{sha256.Sum256(data)}, len(o.chunks))
			}
		case *chunk:
			return &chunk{m.id, m.index, data}, delay
		}
		return m, 0
	}
}

var lies = map[string]lie{
	"silent": func(*network, message) (message, time.Duration) { return nil, 0 },
	"only offers": func(_ *network, m message) (message, time.Duration) {
		if _, ok := m.(*offers); ok {
			return m, 0
		}
		return nil, 0
	},
	"slow": func(_ *network, m message) (message, time.Duration) { return m, 900 * time.Millisecond },
	"scraps": func(w *network, m message) (message, time.Duration) {
		if e, ok := m.(*entries); ok {
			first, _ := w.current.archive.Read(e.span(), 0, e.pages[0].Txs != nil)
			e.pages = []*protocol.Proven{first}
		}
		return m, 0
	},
	"refusals": func(_ *network, m message) (message, time.Duration) {
		switch m := m.(type) {
		case *entries:
			return &refusal{m.id, protocol.CodeNotHeld, span{From: m.span().From, To: m.span().From + 1}}, 200 * time.Millisecond
		case *chunk:
			return &refusal{id: m.id, code: protocol.CodeBusy}, 200 * time.Millisecond
		}
		return m, 0
	},
	"huge heights": func(_ *network, m message) (message, time.Duration) {
		if o, ok := m.(*offers); ok && len(o.list) > 0 {
			o.list[0].certificate.Result.Height = 1 << 50
		}
		return m, 0
	},
	"stale offers": func(_ *network, m message) (message, time.Duration) {
		if o, ok := m.(*offers); ok && len(o.list) > 0 {
			o.list = slices.Repeat(o.list[:1], maxOffers)
		}
		return m, 0
	},
	"bad entries": func(_ *network, m message) (message, time.Duration) {
		if e, ok := m.(*entries); ok {
			last := e.pages[len(e.pages)-1]
			last.Entries[len(last.Entries)-1].ID[9]++
		}
		return m, 0
	},
	"bad chunks": func(_ *network, m message) (message, time.Duration) {
		if c, ok := m.(*chunk); ok {
			c.data[0]++
		}
		return m, 0
	},
	"own certificate": func(_ *network, m message) (message, time.Duration) {
		if e, ok := m.(*entries); ok {
			e.pages[0].Certificate.Votes = e.pages[0].Certificate.Votes[:5]
		}
		return m, 0
	},
	"false chunks":          falseChunks(0),
	"trickled false chunks": falseChunks(4 * time.Second),
}

// corrupt makes the five peers that node 0 asks first lie.
func corrupt(w *network, l lie) {
	for _, n := range w.nodes[1:6] {
		n.tamper = func(_ int, m message) (message, time.Duration) { return l(w, m) }
	}
}

func TestField15LyingSources(t *testing.T) {
	for name, l := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, small, 1, archive.Options{})
			corrupt(w, l)
			w.pass(15 * time.Second)
			took, age := w.join(15 * time.Second)
			t.Logf("joined in %v, %v behind; filled in %v", took, age, w.backfill(15*time.Second))
		})
	}
}

func TestOneHonestPeerIsEnough(t *testing.T) {
	for _, name := range []string{"false chunks", "trickled false chunks", "only offers"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := small
			s.perStep = 20
			w := newNetwork(t, s, 1, archive.Options{})
			corrupt(w, lies[name])
			for _, n := range w.nodes[7:] {
				n.tamper = func(int, message) (message, time.Duration) { return nil, 0 }
			}
			w.pass(7 * time.Second)
			took, age := w.join(time.Minute)
			t.Logf("joined in %v, %v behind; filled in %v", took, age, w.backfill(time.Minute))
		})
	}
}

func TestField16ServingIsBoundedAndShared(t *testing.T) {
	w := newNetwork(t, small, 5, archive.Options{})
	w.pass(10 * time.Second)
	// Node 4 hears nothing, and node 3 asks one server for all that it can.
	for _, n := range w.nodes {
		n.tamper = func(to int, m message) (message, time.Duration) {
			if to == 4 {
				return nil, 0
			}
			return m, 0
		}
	}
	start, joined := w.now, 0
	for _, n := range w.nodes[:5] {
		n.Join(w.now, 1)
	}
	w.run(20*time.Second, func() bool {
		for range 50 {
			check(t, w.nodes[5].Handle(w.now, 3, encode(&getEntries{1 << 40, span{To: 1 << 60}, true})))
		}
		w.queue = slices.DeleteFunc(w.queue, func(d delivery) bool { return d.from == 5 && d.to == 3 })
		for i, n := range w.nodes[:4] {
			if j := n.Joined(); j != nil {
				w.adopt(i, j)
				joined++
			}
		}
		return joined == 4 && !slices.ContainsFunc(w.nodes[:4], func(n *node) bool { return n.Status().Missing > 0 })
	})
	for i, n := range w.nodes[5:] {
		allowed := float64(n.config.ServeRate)*(w.now-start+time.Second).Seconds() + 5*answerBytes
		if served := n.Status().ServedBytes; float64(served) > allowed || served == 0 || len(n.server.kept) > maxKept {
			t.Errorf("node %d served %d bytes of %.0f allowed, and keeps %d checkpoints", 5+i, served, allowed, len(n.server.kept))
		}
	}
}

func TestField06JoinsAfterPeersPruned(t *testing.T) {
	s := small
	s.windowSteps = 40
	w := newNetwork(t, s, 1, archive.Options{RetainBytes: 10 << 20, RecentBytes: 1 << 20})
	w.pass(30 * time.Second)
	w.join(10 * time.Second)
	w.pass(5 * time.Second)
	holes := w.nodes[0].archive.Missing()
	if len(holes) == 0 || holes[0].From != 0 || holes[len(holes)-1].To > w.current.archive.First() {
		t.Fatalf("holes %v, and peers keep the feed from %d", holes, w.current.archive.First())
	}
	w.nodes[0].tamper = func(_ int, m message) (message, time.Duration) {
		t.Errorf("still asks for what every peer pruned: %+v", m)
		return m, 0
	}
	w.pass(5 * time.Second)
}

func TestJoinWaitsForItsHeightAndDecodesARealCheckpoint(t *testing.T) {
	feed := feedtest.New(5, 1)
	g, data := feed.Genesis, ledger.GenesisCheckpoint(feed.Genesis).Bytes()
	var queue []delivery
	var services []*Service
	for i := range g.N() {
		services = append(services, New(Config{Genesis: g, Self: i, Archive: newStore(t, g, archive.Options{}).archive,
			Send: func(to int, data []byte) { queue = append(queue, delivery{0, i, to, data}) }}))
	}
	services[0].Join(0, 2)
	for height := range uint64(3) {
		now := time.Duration(height) * time.Second
		for _, s := range services[1:] {
			s.Offer(now, feed.Certify(protocol.Result{Height: height, Checkpoint: ledger.HashCheckpoint(data)}), data)
		}
		for services[0].Tick(now); len(queue) > 0; queue = queue[1:] {
			check(t, services[queue[0].to].Handle(now, queue[0].from, queue[0].data))
		}
		if joined := services[0].Joined(); (joined != nil) != (height == 2) || joined != nil && !bytes.Equal(joined.Checkpoint.Bytes(), data) {
			t.Fatalf("at height %d: %+v", height, joined)
		}
	}
}

func TestOneSeedGivesOneHistory(t *testing.T) {
	history := func() protocol.Hash {
		w, digest := newNetwork(t, small, 1, archive.Options{}), sha256.New()
		corrupt(w, lies["slow"])
		w.nodes[0].tamper = func(to int, m message) (message, time.Duration) {
			digest.Write(append(encode(m), byte(to), byte(w.now/step)))
			return m, 0
		}
		w.pass(5 * time.Second)
		w.join(15 * time.Second)
		w.backfill(15 * time.Second)
		return protocol.Hash(digest.Sum(nil))
	}
	if first, second := history(), history(); first != second {
		t.Fatal("two runs sent different messages")
	}
}

func FuzzHandle(f *testing.F) {
	w := newNetwork(f, setting{n: 5, perStep: 1, windowSteps: 2, checkpointBytes: 20, linkRate: 1 << 20, scale: 1}, 1, archive.Options{})
	for _, n := range w.nodes {
		n.tamper = func(_ int, m message) (message, time.Duration) {
			f.Add(encode(m))
			return m, 0
		}
	}
	w.pass(2 * time.Second)
	w.join(5 * time.Second)
	w.pass(time.Second)
	f.Add(encode(&refusal{1, protocol.CodePruned, span{To: 5}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		m, malformed := decode(data)
		if malformed == nil && !bytes.Equal(encode(m), data) {
			t.Fatal("a message has two encodings")
		}
		// One service serves and joins; the other has a request open for its hole.
		for _, a := range []*archive.Archive{w.current.archive, newStore(t, w.feed.Genesis, archive.Options{}).archive} {
			check(t, a.Append(archive.Page{Certificate: w.current.archive.Head()}))
			s := New(Config{Genesis: w.feed.Genesis, Archive: a, Send: func(int, []byte) {}})
			if s.Tick(0); a == w.current.archive {
				s.Offer(0, a.Head(), []byte{1})
				s.Join(0, 0)
			}
			if err := s.Handle(0, 1, data); err == nil && malformed != nil {
				t.Fatalf("took a malformed message: %v", malformed)
			}
		}
	})
}

// BenchmarkReturn reports, in simulated time, the return of a wiped node among
// 21 at 150,000 tx/s with a 30 s window. It needs about 12 GB of memory.
func BenchmarkReturn(b *testing.B) {
	for _, name := range []string{"healthy", "only offers", "slow", "scraps"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				w := newNetwork(b, setting{n: 21, perStep: 7500, windowSteps: 600, checkpointBytes: 8 << 20, linkRate: 10 << 20, scale: 1}, 1, archive.Options{})
				if l := lies[name]; l != nil {
					corrupt(w, l)
				}
				w.pass(31 * time.Second)
				took, age := w.join(time.Minute)
				before := w.nodes[0].Status().Missing
				w.pass(5 * time.Second)
				b.ReportMetric(took.Seconds(), "join-s")
				b.ReportMetric(age.Seconds(), "behind-s")
				b.ReportMetric(float64(before-w.nodes[0].Status().Missing)/5, "backfill-tx/s")
			}
		})
	}
}
