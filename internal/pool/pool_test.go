package pool

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
)

func testGenesis(t testing.TB) *protocol.Genesis {
	draft := protocol.Genesis{Name: "test"}
	for i := range 5 {
		draft.Operators = append(draft.Operators, protocol.Operator{Name: string(rune('a' + i)),
			Key: protocol.KeyFromSeed([32]byte{byte(i)}).Public(), PeerAddress: "127.0.0.1:" + string(rune('1'+i)), ClientURL: "http://127.0.0.1:" + string(rune('1'+i))})
	}
	g, err := protocol.NewGenesis(draft)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func frame(t testing.TB, g *protocol.Genesis, nonces ...uint64) Mention {
	var items []Item
	for _, nonce := range nonces {
		body, err := protocol.SignTx(g.Network(), protocol.KeyFromSeed([32]byte{9}), nonce, 1000*protocol.Second, []byte("quote"))
		if err != nil {
			t.Fatal(err)
		}
		id, ref := body.Names(g.Network())
		items = append(items, Item{Body: body, ID: id, Ref: ref})
	}
	return MentionOf(items)
}

func TestEveryFormNamesTheSameRun(t *testing.T) {
	g := testGenesis(t)
	for _, nonces := range [][]uint64{{1}, {1, 2, 3}} {
		p := New()
		run := p.Resolve(frame(t, g, nonces...))
		for form := range Bodies + 1 {
			r := protocol.NewReader(run.Append(nil, form))
			m := ReadMention(r, g)
			if r.Finish() != nil || p.Find(m) != run {
				t.Fatalf("form %d of %v: %v", form, nonces, r.Finish())
			}
			stranger := New().Resolve(m)
			if (stranger != nil) != (form >= Refs) || stranger != nil && stranger.Whole() != (form == Bodies) {
				t.Fatalf("form %d of %v tells a stranger too much or too little", form, nonces)
			}
		}
	}
}

func TestABodyFindsTheReferenceThatCameFirst(t *testing.T) {
	g, p := testGenesis(t), New()
	m := frame(t, g, 1, 2)
	early := p.Tx(m.Long.Items[1].Ref)
	if run := p.Resolve(m); run.Txs[1] != early || !bytes.Equal(early.Body, m.Long.Items[1].Body) {
		t.Fatal("the pool made a second transaction for one reference")
	}
}

func TestADraftJoinsWhatThePoolHolds(t *testing.T) {
	g, p := testGenesis(t), New()
	m := frame(t, g, 1, 2, 3, 1)
	draft := func() Mention { return Draft(4, func(i int) Item { return m.Long.Items[i] }) }
	early := p.Tx(m.Long.Items[1].Ref)
	run := p.Resolve(draft())
	if p.Find(m) != run || p.Resolve(draft()) != run || run.Txs[1] != early || run.Txs[3] != run.Txs[0] || !run.Whole() || p.Len() != 3 {
		t.Fatal("a draft made a second run or transaction, or lost a body")
	}
	if p.Tick(time.Minute); p.Len() != 0 {
		t.Fatalf("%d transactions leaked", p.Len())
	}
	bare := p.Resolve(ReadMention(protocol.NewReader(run.Append(nil, Refs)), g))
	if p.Resolve(draft()) != bare || !bare.Whole() || bare.Txs[2].ID != m.Long.Items[2].ID {
		t.Fatal("a draft did not fill the run that a peer named first")
	}
}

func TestAGroundClashIsAMissAndHidesNeither(t *testing.T) {
	p := New()
	a, b := protocol.Ref{10: 1, 31: 7}, protocol.Ref{10: 2, 31: 7}
	first, second := p.Tx(a), p.Tx(b)
	if p.Find(Mention{Key: first.Single().Key()}) != nil || !p.Clashes(second.Single()) {
		t.Fatal("an ambiguous short name was guessed")
	}
	p.Pin([]*Tx{second})
	p.Tick(time.Minute)
	if p.Find(first.Single().Name()) != nil || p.Tx(b) != second {
		t.Fatal("the wrong one of two clashing references was kept")
	}
}

func TestOnlyHeldRunsOutlastTheirLinger(t *testing.T) {
	g, p := testGenesis(t), New()
	held, loose := p.Resolve(frame(t, g, 1, 2)), p.Resolve(frame(t, g, 2, 3))
	p.Hold(held)
	p.Tick(time.Minute)
	if p.Find(held.Name()) != held || p.Find(loose.Name()) != nil || p.Len() != 2 {
		t.Fatalf("%d transactions are left", p.Len())
	}
	if p.Release(held); p.Len() != 0 {
		t.Fatalf("%d transactions leaked", p.Len())
	}
}

func FuzzReadMention(f *testing.F) {
	g := testGenesis(f)
	for form := range Bodies + 1 {
		f.Add(New().Resolve(frame(f, g, 1, 2)).Append(nil, form))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r := protocol.NewReader(data)
		m := ReadMention(r, g)
		if r.Err() != nil {
			return
		}
		if run := New().Resolve(m); run != nil && len(run.Txs) != m.Len() {
			t.Fatal("a mention resolved to another run")
		}
	})
}

func TestSlotsAgreeWithAMap(t *testing.T) {
	random, got, want := rand.New(rand.NewPCG(1, 2)), newSlots[int](), map[Key]int{}
	for step := 1; step < 400_000; step++ {
		key, filling := Key(1+random.IntN(20_000)), step/100_000%2 == 0
		if got.get(key) != want[key] || got.count != len(want) {
			t.Fatalf("step %d: key %d has %d, not %d", step, key, got.get(key), want[key])
		}
		if _, taken := want[key]; filling && got.add(key, step) {
			want[key] = step
		} else if taken && (!filling || step%4 == 0) {
			got.remove(key)
			delete(want, key)
		}
	}
}

// BenchmarkPool takes in frames of 32 and lets them go, with two million held.
func BenchmarkPool(b *testing.B) {
	random, p := rand.NewChaCha8([32]byte{}), New()
	items := make([]Item, 32)
	for i := 0; b.Loop(); i++ {
		for j := range items {
			_, _ = random.Read(items[j].Ref[24:])
		}
		p.Resolve(Mention{Key: keyOf(32, (*protocol.Hash)(&items[0].Ref)), Long: &Long{Digest: protocol.Hash(items[0].Ref), Items: items}})
		p.Tick(time.Duration(i) * 32 * time.Microsecond)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(32*b.N), "ns/tx")
}

func TestAPartTravelsAsItsFrameAndAMask(t *testing.T) {
	g, sender, receiver := testGenesis(t), New(), New()
	nonces := []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	whole := sender.Resolve(frame(t, g, nonces...))
	part := whole.Pick(func(i int) bool { return i%3 == 0 }).Pick(func(i int) bool { return i != 1 })
	if !slices.Equal(part.Txs, []*Tx{whole.Txs[0], whole.Txs[6], whole.Txs[9]}) {
		t.Fatal("a part of a part has the wrong transactions")
	}
	wire := part.Append(nil, Short)
	m := ReadMention(protocol.NewReader(wire), g)
	if len(wire) != 8 || m.Len() != 3 || receiver.Find(m) != nil {
		t.Fatalf("%d bytes mention %d transactions", len(wire), m.Len())
	}
	receiver.Resolve(frame(t, g, nonces...))
	if got := receiver.Find(m); got == nil || got.Digest != part.Digest || got != receiver.Find(m) {
		t.Fatal("the receiver did not find the part, or made it twice")
	}
	wire[len(wire)-1] |= 0x80
	r := protocol.NewReader(wire)
	if ReadMention(r, g); r.Err() == nil {
		t.Fatal("a mask reached past its frame")
	}
}

// BenchmarkMarking gives what a held transaction adds to a garbage collection.
func BenchmarkMarking(b *testing.B) {
	const held, size = 2_000_000, 20
	random, p, source := rand.NewChaCha8([32]byte{}), New(), &Source{}
	items := make([]Item, size)
	for range held / size {
		bodies := make([]byte, 200*size)
		for j := range items {
			_, _ = random.Read(items[j].Ref[:])
			items[j].Body = bodies[200*j:][:200]
		}
		for _, tx := range p.Resolve(MentionOf(items)).Txs {
			tx.Source.Store(source)
		}
	}
	for b.Loop() {
		runtime.GC()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(p.Len()*b.N), "ns/tx")
}

func TestABodyDoesNotKeepItsMessageAlive(t *testing.T) {
	g := testGenesis(t)
	body, err := protocol.SignTx(g.Network(), protocol.KeyFromSeed([32]byte{9}), 1, protocol.Second, nil)
	if err != nil {
		t.Fatal(err)
	}
	message := NewRun([]*Tx{{Body: body}}).Append(nil, Bodies)
	m := ReadMention(protocol.NewReader(message), g)
	if clear(message); !bytes.Equal(m.Long.Items[0].Body, body) {
		t.Error("the body is a part of the message")
	}
}
