package pool

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"tidewater/protocol"
)

// item returns a made-up transaction. Those with the same short number share a short name.
func item(number, short uint64) (it Item) {
	binary.BigEndian.PutUint64(it.Ref[8:], number+1)
	binary.BigEndian.PutUint64(it.Ref[24:], short*0x9e3779b97f4a7c15&shortMask)
	it.ID, it.Body = protocol.ID(it.Ref), it.Ref[:]
	return it
}

func bare(it Item) Item { return Item{Ref: it.Ref} }

func short(r *Run) Name { return Name{Key: r.Key()} }

func TestRecordsKeepToTheirSize(t *testing.T) {
	if tx, run := unsafe.Sizeof(Tx{}), unsafe.Sizeof(Run{}); tx > RecordBytes || run > 128 {
		t.Fatalf("a Tx takes %d bytes and a Run %d", tx, run)
	}
}

func TestATransactionIsOneWhateverRunsNameIt(t *testing.T) {
	p, a, b := New(), item(1, 1), item(2, 2)
	refs := p.Adopt(Draft(bare(a), bare(b)))
	if refs.Whole() {
		t.Fatal("references came with bodies")
	}
	backwards := Draft(b, a)
	backwards.Txs[0].Check.Settle(Valid)
	backwards.Txs[0].Record, backwards.Txs[0].Loc = 70, 72
	if backwards = p.Adopt(backwards); backwards == refs || backwards.Txs[0] != refs.Txs[1] || p.Len() != 2 {
		t.Fatal("two runs do not share their transactions")
	}
	if tx := refs.Txs[1]; !refs.Whole() || tx.Check.Verdict() != Valid || tx.Record != 70 || tx.Loc != 72 || tx.ID != b.ID {
		t.Fatalf("the earlier run did not gain what the later one knew: %+v", tx)
	}
	if p.Adopt(Draft(a, b)) != refs {
		t.Fatal("a run came twice and is two")
	}
	single := p.Find(short(Draft(a)))
	if single == nil || single.Txs[0] != refs.Txs[0] || p.Find(single.Name()) != single {
		t.Fatal("a transaction of a frame is not found alone")
	}
}

func TestAClashingShortNameFindsNothingUntilOneIsLeft(t *testing.T) {
	p := New()
	first, second := p.Adopt(Draft(item(1, 7))), p.Adopt(Draft(item(2, 7)))
	if !p.Clashes(first.Key()) || p.Find(short(first)) != nil {
		t.Fatal("a short name of two runs found one")
	}
	if p.Find(first.Name()) != first || p.Find(second.Name()) != second {
		t.Fatal("a whole name found the wrong run")
	}
	p.Hold(first)
	if p.Tick(2 * linger); p.Find(short(first)) != first || p.Find(second.Name()) != nil {
		t.Fatal("the clash outlived its run")
	}
}

// A liar may list a reference that is the digest of somebody's frame.
func TestAReferenceIsNotTakenForAFrame(t *testing.T) {
	p := New()
	frame := p.Adopt(Draft(item(1, 1), item(2, 2)))
	fake := p.Adopt(Draft(Item{Ref: protocol.Ref(frame.Digest)}))
	if fake == frame || p.Find(frame.Name()) != frame || p.Find(fake.Name()) != fake {
		t.Fatal("the two are confused")
	}
}

// The salt is each pool's own, so no author could know to name such a run in full.
func TestRunsOfDifferentLengthsThatShareASlotDoNotClash(t *testing.T) {
	p := New()
	p.runs.salt.count = 0
	frame := p.Adopt(Draft(item(1, 1), item(2, 2)))
	single := Item{Ref: protocol.Ref(frame.Digest), Body: protocol.Unit{0}}
	single.Ref[0]++
	other := p.Adopt(Draft(single))
	if len(p.runs.others) != 1 {
		t.Fatal("the two were meant to share a slot")
	}
	if p.Clashes(other.Key()) || p.Find(short(other)) != other || p.Find(short(frame)) != frame {
		t.Fatal("a short name of one run did not find it")
	}
}

func TestARunLingersLessOnlyWhileFinalBlocksKeepUp(t *testing.T) {
	for _, lag := range []time.Duration{-time.Hour, 0, time.Second, lingerPast, time.Hour} {
		p := New()
		p.Tick(time.Minute)
		run, came := p.Adopt(Draft(item(1, 1))), p.now
		for p.Find(run.Name()) != nil {
			p.Trails(lag)
			p.Tick(p.now + 10*time.Millisecond)
		}
		if got, want := p.now-came, min(max(lag, 0)+lingerPast, linger); got < want || got > want+20*time.Millisecond {
			t.Errorf("with a lag of %v it lingers for %v, want %v", lag, got, want)
		}
	}
}

func TestLingeringIsBoundedInBytes(t *testing.T) {
	p, body := New(), make([]byte, 1<<20)
	var runs []*Run
	for i := range uint64(2 * usualLingerBytes / len(body)) {
		it := item(i, i)
		it.Body = body
		runs = append(runs, p.Adopt(Draft(it)))
	}
	if p.Tick(0); p.Len() > len(runs)/2 || p.Find(runs[0].Name()) != nil || p.Find(runs[len(runs)-1].Name()) == nil {
		t.Fatalf("%d of %d are left, and they must be the newest half", p.Len(), len(runs))
	}
}

func TestThePoolFindsExactlyWhatIsHeld(t *testing.T) {
	random, p := rand.New(rand.NewPCG(1, 2)), New()
	var held, gone []*Run
	for step := range 30_000 {
		if step < 20_000 && random.IntN(4) > 0 || len(held) == 0 {
			items := make([]Item, 1+random.IntN(2)*random.IntN(4))
			for i := range items {
				number := uint64(4*step + i)
				items[i] = item(number, number%50_000) // some clash
			}
			held = append(held, p.Adopt(Draft(items...)))
			p.Hold(held[len(held)-1])
		} else {
			i := random.IntN(len(held))
			p.Release(held[i])
			gone, held[i], held = append(gone, held[i]), held[len(held)-1], held[:len(held)-1]
		}
		if p.Tick(time.Duration(step+1) * 2 * linger); step%1000 != 999 {
			continue
		}
		txs := 0
		for _, run := range held {
			if txs += len(run.Txs); p.Find(run.Name()) != run {
				t.Fatalf("step %d: a held run is lost", step)
			}
		}
		for _, run := range gone {
			if p.Find(run.Name()) != nil {
				t.Fatalf("step %d: a released run is found", step)
			}
		}
		if gone = nil; p.Len() != txs {
			t.Fatalf("step %d: %d transactions for %d", step, p.Len(), txs)
		}
	}
}

// With -race this also shows that Guess needs no lock.
func TestGuessNeverGivesARunOfAnotherKey(t *testing.T) {
	p, keys, runs := New(), make([]Key, 5000), make([]*Run, 5000)
	for i := range keys {
		keys[i] = Draft(item(uint64(i), uint64(i))).Key()
	}
	var stop atomic.Bool
	var readers sync.WaitGroup
	readers.Go(func() {
		for guessed := make([]*Run, len(keys)); !stop.Load(); {
			p.Guess(keys, guessed)
			for i, run := range guessed {
				if run != nil && run.Key() != keys[i] {
					t.Errorf("key %x gave a run with key %x", keys[i], run.Key())
				}
			}
		}
	})
	for round := range 20 {
		p.Tick(time.Duration(round+1) * 2 * linger)
		for i := range keys {
			runs[i] = p.Adopt(Draft(item(uint64(i), uint64(i))))
		}
	}
	stop.Store(true)
	readers.Wait()
	guessed := make([]*Run, len(keys))
	p.Guess(keys, guessed)
	for i := range guessed {
		if guessed[i] != runs[i] {
			t.Fatalf("run %d is missed although nothing is changing", i)
		}
	}
}

func network(t testing.TB) (*protocol.Genesis, []Item) {
	var operators []protocol.Operator
	for i := range byte(5) {
		operators = append(operators, protocol.Operator{Name: string('a' + rune(i)), Key: protocol.KeyFromSeed([32]byte{i}).Public(),
			PeerAddress: "localhost:100" + string('0'+rune(i)), ClientURL: "http://localhost:200" + string('0'+rune(i))})
	}
	g, err := protocol.NewGenesis(protocol.Genesis{Name: "pool", Params: protocol.DefaultParams(), Operators: operators})
	if err != nil {
		t.Fatal(err)
	}
	items := make([]Item, 2*checkBatch+3)
	for i := range items {
		body, err := protocol.SignTx(g.Network(), protocol.KeyFromSeed([32]byte{9}), uint64(i), protocol.Second, []byte("payload"))
		if err != nil {
			t.Fatal(err)
		}
		if i%1000 == 1 {
			body[len(body)-40] ^= 1
		}
		items[i].Body = protocol.Unit(body)
		items[i].ID, items[i].Ref = body.Names(g.Network())
	}
	return g, items
}

func TestCheckerFindsEachForgeryOnce(t *testing.T) {
	g, items := network(t)
	for _, workers := range []int{0, 3} {
		var txs []*Tx
		for _, it := range items {
			txs = append(txs, Draft(it).Txs[0])
		}
		c := NewChecker(g, workers)
		c.Settle(txs)
		c.Settle(txs)
		for i, tx := range txs {
			if got := tx.Check.Verdict(); got == Unknown || (got == Invalid) != (i%1000 == 1) {
				t.Fatalf("transaction %d has verdict %d", i, got)
			}
		}
		if checked, forged := c.Checked.Load(), c.Forged.Load(); checked != uint64(len(txs)) || forged != 3 {
			t.Fatalf("checked %d and found %d", checked, forged)
		}
	}
}

func FuzzReadMention(f *testing.F) {
	g, items := network(f)
	run := Draft(items[:3]...)
	for form := range Bodies + 1 {
		f.Add(run.Append(nil, form))
		in := protocol.NewReader(run.Append(nil, form))
		m := ReadMention(in, g)
		if in.Finish() != nil || m.Key != run.Key() || m.Short() != (form == Short) || (m.Draft != nil) != (form >= Refs) ||
			form > Short && m.Digest != run.Digest || form >= Refs && m.Draft.Whole() != (form == Bodies) {
			f.Fatalf("form %d is read as %+v, %v", form, m, in.Err())
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		in := protocol.NewReader(data)
		m := ReadMention(in, g)
		if in.Err() != nil {
			return
		}
		name := m.Append(nil)
		if again := ReadMention(protocol.NewReader(name), g); !bytes.Equal(again.Append(nil), name) {
			t.Fatalf("%+v is written and read as %+v", m, again)
		}
	})
}

func TestAShortNameIsGuessedToMeanTheNewerRunOnceTheOlderIsLongListed(t *testing.T) {
	p, guessed := New(), make([]*Run, 1)
	older := p.Adopt(Draft(item(1, 7)))
	rentalOf(p, older)
	near := p.Adopt(Draft(item(2, 7)))
	if p.Guess([]Key{older.Key()}, guessed); guessed[0] != older {
		t.Error("a run lost its short name while lanes still list it")
	}
	passTime(p, 2*openGenerations*generationSpan)
	newer := p.Adopt(Draft(item(3, 7)))
	if p.Guess([]Key{newer.Key()}, guessed); guessed[0] != newer {
		t.Error("the guess is a run that no lane has listed for long")
	}
	for _, run := range []*Run{older, near, newer} {
		if p.Correct(guessed[0], run.Name()) != run || p.Find(run.Name()) != run {
			t.Error("a whole name finds the wrong run")
		}
	}
}

func TestThePoolSaysThatItMayHaveLearntAKeyWheneverItHas(t *testing.T) {
	p, a, b, c := New(), item(1, 1), item(2, 2), item(3, 3)
	for number, step := range []struct {
		draft *Run
		gives []*Run
	}{
		{Draft(a), []*Run{Draft(a)}},
		{Draft(bare(b), bare(c)), []*Run{Draft(b), Draft(b, c)}},
		{Draft(c, b), []*Run{Draft(b), Draft(c), Draft(c, b)}},
		{Draft(b, c), []*Run{Draft(b, c)}},
	} {
		before := p.Changes()
		p.Adopt(step.draft)
		for _, run := range step.gives {
			if !p.MayHaveLearnt(run.Key(), before) || p.MayHaveLearnt(run.Key(), p.Changes()) {
				t.Errorf("step %d: a key is said to be learnt at the wrong time", number)
			}
		}
	}
}

// One run that is held for long keeps its page from lapsing, and a liar can have one in each.
func TestRunsThatAreHeldForLongDoNotFillTheBuckets(t *testing.T) {
	p := New()
	for i := range uint64(40 * leastBuckets * bucketSlots / 4) {
		if run := p.Adopt(Draft(item(i, i))); i%pageCells == 0 {
			p.Hold(run)
		}
		if i%100 == 0 {
			p.Tick(p.now + 2*linger)
		}
	}
	if buckets := len(*p.runs.buckets.Load()); len(p.runs.others) > 2 || buckets > leastBuckets {
		t.Errorf("%d runs are held in %d buckets, and %d have no slot", p.runs.count, buckets, len(p.runs.others))
	}
}

func TestAPoolThatHasItsRoomAllocatesNothingToFindAndLetGo(t *testing.T) {
	const count, rounds = 3000, 20
	p, drafts := New(), make([]*Run, count*(rounds+1))
	p.Reserve(2 * count)
	for i := range drafts {
		it := item(uint64(i), uint64(i))
		it.Ref[0] |= 0x80
		it.ID, it.Body = protocol.ID(it.Ref), make([]byte, protocol.BundleHeaderSize)
		drafts[i] = Draft(it)
	}
	perRound := testing.AllocsPerRun(rounds, func() {
		for _, draft := range drafts[:count] {
			p.Adopt(draft)
		}
		drafts = drafts[count:]
		p.Tick(p.now + 2*linger)
	})
	if perRound > 5 || p.Len() != 0 || p.Load() != 0 { // a tick begins a generation
		t.Errorf("%v objects are made for %d bundles, and %d are left", perRound, count, p.Len())
	}
}

// Or a flood of them would be retained for slow peers as long as if they were short.
func TestLongTransactionsWeighAsMuchAsTheirBodies(t *testing.T) {
	p, early, late := New(), item(1, 1), item(2, 2)
	early.Body, late.Body = make([]byte, usualBodyBytes+8*unitBytes), make([]byte, usualBodyBytes+4*unitBytes)
	p.Adopt(Draft(early, bare(late)))
	if p.Adopt(Draft(late)); p.Load() != 2+8+4 {
		t.Errorf("the load is %d", p.Load())
	}
	if p.Tick(2 * linger); p.Load() != 0 {
		t.Errorf("the load is %d once they have gone", p.Load())
	}
}
