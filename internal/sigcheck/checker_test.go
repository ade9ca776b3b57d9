package sigcheck

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"go.uber.org/goleak"

	"tidewater/internal/lane"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func testGenesis(tb testing.TB, n int) *protocol.Genesis {
	draft := protocol.Genesis{Name: "test"}
	for i := range n {
		draft.Operators = append(draft.Operators, protocol.Operator{
			Name: fmt.Sprint("op", i), Key: protocol.KeyFromSeed([32]byte{1, byte(i)}).Public(),
			PeerAddress: fmt.Sprint("127.0.0.1:", 1000+i), ClientURL: fmt.Sprint("http://127.0.0.1:", 2000+i),
		})
	}
	g, err := protocol.NewGenesis(draft)
	if err != nil {
		tb.Fatal(err)
	}
	return g
}

type sample struct {
	pool.Item
	valid bool
}

func (s *sample) tx() *pool.Tx { return &pool.Tx{Ref: s.Ref, ID: s.ID, Body: s.Body} }

func (s *sample) verdict() pool.Verdict {
	if s.valid {
		return pool.Valid
	}
	return pool.Invalid
}

// samples signs transactions: four in five from 1,600 busy accounts, and the
// rest from new ones.
func samples(tb testing.TB, g *protocol.Genesis, count int, badShare float64) []sample {
	random := rand.New(rand.NewPCG(3, 4))
	keys := map[int]*protocol.PrivateKey{}
	out := make([]sample, count)
	for i := range out {
		account := random.IntN(1600)
		if i%5 == 0 {
			account = 1600 + i
		}
		if keys[account] == nil {
			keys[account] = protocol.KeyFromSeed([32]byte{2, byte(account), byte(account >> 8), byte(account >> 16)})
		}
		body, err := protocol.SignTx(g.Network(), keys[account], uint64(i), protocol.Second, make([]byte, 72))
		if err != nil {
			tb.Fatal(err)
		}
		s := &out[i]
		if s.Body, s.valid = body, random.Float64() >= badShare; !s.valid {
			body[len(body)-20] ^= 1 // still a well-formed signature, which is the costly kind
		}
		s.ID, s.Ref = body.Names(g.Network())
	}
	return out
}

func txsOf(samples []sample) (txs []*pool.Tx) {
	for i := range samples {
		txs = append(txs, samples[i].tx())
	}
	return txs
}

func segmentOf(operator int, height uint64, txs []*pool.Tx) *lane.Segment {
	return &lane.Segment{
		Header: lane.Header{Lane: operator, Height: height}, Hash: protocol.Hash{byte(operator), byte(height)},
		Entries: []lane.Entry{{Run: &pool.Run{Txs: txs}}},
	}
}

// say has a peer list tx alone and vouch for it in every class.
func say(t *testing.T, c *Checker, peer int, height uint64, tx *pool.Tx, verdict pool.Verdict, spoil func(*vouch)) {
	segment := segmentOf(peer, height, []*pool.Tx{tx})
	v := &vouch{height: height, segment: hashPrefix(segment.Hash[:]), classes: pool.Set{^uint64(0), ^uint64(0)}}
	if verdict == pool.Invalid {
		v.accuse(0)
	}
	if spoil != nil {
		spoil(v)
	}
	if peer%2 == 0 {
		c.Peer(segment)
	} else {
		defer c.Peer(segment)
	}
	if err := c.Vouch(peer, v.encode(len(c.inboxes))); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyEnoughDistinctMatchingWordsSettle(t *testing.T) {
	g := testGenesis(t, 21)
	for _, verdict := range []pool.Verdict{pool.Valid, pool.Invalid} {
		c, tx := New(Config{Genesis: g, Self: 20}), &pool.Tx{}
		for height := range uint64(3) {
			for peer := range g.F() {
				say(t, c, peer, height, tx, verdict, nil)
			}
		}
		say(t, c, 10, 1, tx, pool.Valid+pool.Invalid-verdict, nil)
		say(t, c, 11, 1, tx, verdict, func(v *vouch) { v.segment[7]++ })
		say(t, c, 12, 1, tx, verdict, func(v *vouch) { v.height += inboxSize })
		say(t, c, 13, 1, tx, verdict, func(v *vouch) { v.classes[0] &^= 1 })
		if got := tx.Check.Verdict(); got != pool.Unknown {
			t.Fatalf("f words settled verdict %d", got)
		}
		say(t, c, 15, 1, tx, verdict, nil)
		if got := tx.Check.Verdict(); got != verdict {
			t.Fatalf("f+1 words for %d left verdict %d", verdict, got)
		}
	}
}

func TestVouchesFromNoPeerAreRefused(t *testing.T) {
	c := New(Config{Genesis: testGenesis(t, 5), Self: 2})
	for _, from := range []int{-1, 2, 5} {
		if c.Vouch(from, (&vouch{}).encode(5)) == nil {
			t.Errorf("a vouch from %d was taken", from)
		}
	}
	if c.Vouch(0, (&vouch{bad: make([]byte, maxBadSize+1)}).encode(5)) == nil {
		t.Error("an oversized vouch was taken")
	}
}

func TestSignedButMalformedIsInvalid(t *testing.T) {
	g := testGenesis(t, 5)
	body, err := protocol.SignTx(g.Network(), protocol.KeyFromSeed([32]byte{}), 0, protocol.Second, make([]byte, g.Params.MaxPayload+1))
	if err != nil {
		t.Fatal(err)
	}
	tx := &pool.Tx{Body: body}
	tx.ID, tx.Ref = body.Names(g.Network())
	New(Config{Genesis: g}).Settle([]*pool.Tx{tx})
	if tx.Check.Verdict() != pool.Invalid {
		t.Fatal("a payload over the network's limit was accepted")
	}
}

func TestEveryClassKeepsEnoughCheckers(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for _, n := range []int{5, 9, 21, 49, 101, 125} {
		g := testGenesis(t, n)
		for _, state := range [][2]int{{0, 0}, {0, 1}, {g.F(), 0}, {g.F(), 1}} {
			down, spare := state[0], state[1]
			gone := random.Perm(n)
			checkers := map[int]int{}
			var p *plan
			for _, self := range gone[down:] {
				p = newPlan(g, self)
				p.spares.count = spare
				for _, peer := range gone[:down] {
					p.peers[peer].coverage = 0
				}
				classes, _ := p.assign()
				for class := range p.classes {
					if classes.Has(class) {
						checkers[class]++
					}
				}
			}
			for class := range p.classes {
				if checkers[class] != g.F()+1+spare {
					t.Fatalf("n=%d, %d down: class %d has %d checkers", n, down, class, checkers[class])
				}
			}
		}
	}
}

func TestWorkersSettleEverythingAndReportEachBadOnce(t *testing.T) {
	g := testGenesis(t, 5)
	all := samples(t, g, 3000, 0.05)
	checkers := make([]*Checker, g.N())
	told := make([]atomic.Int32, g.N())
	for self := range checkers {
		checkers[self] = New(Config{
			Genesis: g, Self: self, Workers: 2,
			Bad: func(*pool.Tx) { told[self].Add(1) },
			Send: func(vouch []byte) {
				for to, c := range checkers {
					if err := c.Vouch(self, vouch); err != nil && to != self {
						t.Error(err)
					}
				}
			},
		})
	}
	var group sync.WaitGroup
	for self, c := range checkers {
		group.Go(func() {
			txs := txsOf(all)
			for height := range 6 {
				part := txs[height*500:][:500]
				c.Own(segmentOf(self, uint64(height), part))
				for peer := range checkers {
					c.Peer(segmentOf(peer, uint64(height), part))
				}
			}
			c.Settle(txs[:2000])
			c.Close()
			c.Settle(txs)
			var bad int32
			for i, tx := range txs {
				if tx.Check.Verdict() != all[i].verdict() {
					t.Errorf("operator %d is wrong about transaction %d", self, i)
				}
				if !all[i].valid {
					bad++
				}
			}
			if told[self].Load() != bad {
				t.Errorf("operator %d was told of %d bad transactions of %d", self, told[self].Load(), bad)
			}
		})
	}
	group.Wait()
}

func TestField08BadSignaturesShrinkOnlyTheirOwnBatches(t *testing.T) {
	g := testGenesis(t, 5)
	c := New(Config{Genesis: g})
	flood := txsOf(samples(t, g, 300, 0.7))
	for _, tx := range flood {
		tx.Check.Doubt()
	}
	c.Settle(append(flood, txsOf(samples(t, g, 300, 0))...))
	if trusted, doubted := c.settler.trusted.batchSize(), c.settler.doubted.batchSize(); trusted != chunkSize || doubted != 1 {
		t.Errorf("batches of %d trusted and %d doubted, want %d and 1", trusted, doubted, chunkSize)
	}
	for range 20 * streamMemory {
		c.settler.record(&c.settler.doubted, flood[0], true)
	}
	if size := c.settler.doubted.batchSize(); size != chunkSize {
		t.Errorf("batches of %d long after the flood", size)
	}
}

func FuzzDecodeVouch(f *testing.F) {
	f.Add((&vouch{height: 7, classes: pool.Set{1, 2}, distrusted: pool.Set{4}, bad: []byte{0, 8}}).encode(21))
	f.Fuzz(func(t *testing.T, message []byte) {
		if v, err := decodeVouch(message, 21); err == nil && !bytes.Equal(v.encode(21), message) {
			t.Fatal("a vouch does not encode to its own bytes")
		}
	})
}

// BenchmarkBatch gives the cost of one signature by the size of its batch.
func BenchmarkBatch(b *testing.B) {
	g := testGenesis(b, 5)
	all := samples(b, g, 1<<15, 0)
	for _, size := range []int{1, 4, 8, 16, 32, 64, 128, 256, 768, chunkSize} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			v, next := New(Config{Genesis: g}).settler, 0
			for b.Loop() {
				v.checkBatch(&v.trusted, txsOf(all[next:next+size]))
				next = (next + size) % (len(all) - size)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*size), "us/signature")
		})
	}
}

// BenchmarkTally gives what 20 peers' vouches cost for each transaction, when all
// list the same frames and each vouch comes 10 segments after the last peer's.
func BenchmarkTally(b *testing.B) {
	const segments, perSegment, apart = 250, 4000, 10
	g, random := testGenesis(b, 21), rand.NewChaCha8([32]byte{})
	for _, size := range []int{1, 20, 100} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c, all := New(Config{Genesis: g, Self: 20}), make([]lane.Segment, segments)
				for i := range segments * perSegment / size {
					run, txs := &pool.Run{}, make([]pool.Tx, size)
					for j := range txs {
						_, _ = random.Read(txs[j].Ref[24:])
						run.Txs = append(run.Txs, &txs[j])
					}
					segment := &all[i*size/perSegment]
					segment.Entries = append(segment.Entries, lane.Entry{Run: run})
				}
				vouches := make([]vouch, 20)
				for peer := range vouches {
					vouches[peer].classes, _ = newPlan(g, peer).assign()
				}
				b.StartTimer()
				for step := range segments + apart*len(vouches) {
					for peer := range vouches {
						if i := step - apart*peer; i >= 0 && i < segments {
							c.tally(peer, &all[i], &vouches[peer])
						}
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*segments*perSegment), "ns/tx")
		})
	}
}
