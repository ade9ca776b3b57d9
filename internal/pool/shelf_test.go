package pool

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/protocol"
)

func TestAShelvedFrameEntersOnlyAsItIsNamed(t *testing.T) {
	g, p, elsewhere := testGenesis(t), New(), New()
	m := frame(t, g, 1, 2, 3, 4, 5, 6)
	theirs := elsewhere.Resolve(m)
	named := func(run *Run) Mention { return ReadMention(protocol.NewReader(run.Append(nil, Short)), g) }
	shelved := p.Shelve(m)
	if !shelved.Shelved() || p.Shelve(m) != shelved || p.Peek(named(theirs)) != shelved || p.txs.len() != 0 {
		t.Fatalf("%d transactions entered for a repeat or a peek", p.txs.len())
	}
	first := func(i int) bool { return i < 2 }
	part := p.Find(named(theirs.Pick(first)))
	if origin, _ := part.Origin(); part.Digest != theirs.Pick(first).Digest || p.Take(shelved, first) != part || origin != part || p.txs.len() != 2 {
		t.Fatalf("a part is wrong, or shows its shelved frame, or %d entered", p.txs.len())
	}
	if !bytes.Equal(part.Append(nil, Short), theirs.Pick(first).Append(nil, Short)) {
		t.Error("a part of a shelved frame is not mentioned by its mask")
	}
	if one := p.Find(named(theirs.Txs[2].Single())); one == nil || !one.Whole() || p.txs.len() != 3 {
		t.Fatalf("one transaction was not found, or %d entered", p.txs.len())
	}
	bare := p.Tx(theirs.Txs[3].Ref)
	if !p.Complete(bare.Single()) || p.Best(&Tx{Ref: theirs.Txs[4].Ref}).Body == nil {
		t.Fatal("a reference did not get its body from the shelf")
	}
	if whole := p.Find(named(theirs)); whole != shelved || whole.Shelved() || whole.Txs[3] != bare || whole.Txs[0] != part.Txs[0] || p.txs.len() != 6 {
		t.Fatal("the whole frame does not share the transactions that entered before it")
	}
	if p.Tick(time.Minute); p.Len() != 0 || p.runs.len() != 0 {
		t.Fatalf("%d transactions and %d runs leaked", p.Len(), p.runs.len())
	}
}

func TestAHeldPartOutlivesItsShelvedFrame(t *testing.T) {
	g, p := testGenesis(t), New()
	m := frame(t, g, 1, 2, 3, 4, 1)
	part := p.Take(p.Shelve(m), func(i int) bool { return i%2 == 0 })
	p.Hold(part)
	if p.Tick(time.Minute); p.Find(part.Name()) != part || p.Find(m) != nil || part.Txs[0] != part.Txs[2] || !part.Whole() || p.Len() != 2 {
		t.Fatalf("%d transactions are held, want the part's two", p.Len())
	}
	if p.Release(part); p.Len() != 0 || p.runs.len() != 0 {
		t.Fatalf("%d transactions and %d runs leaked", p.Len(), p.runs.len())
	}
}

func TestTheShelfFindsNearlyAllRecentTransactionsAndNoOthers(t *testing.T) {
	p, random := New(), rand.New(rand.NewPCG(1, 2))
	var items []Item
	for len(items) < (maxRacks+2)*rackSize {
		frame := make([]Item, 2+random.IntN(MaxRun-1))
		for i := range frame {
			binary.BigEndian.PutUint64(frame[i].Ref[24:], random.Uint64())
			frame[i].Body = frame[i].Ref[24:]
		}
		p.Tick(time.Duration(len(items)) * linger / (maxRacks * rackSize))
		p.Shelve(MentionOf(frame))
		items = append(items, frame...)
	}
	missed, recent := 0, len(items)-(maxRacks-1)*rackSize
	for i, item := range items {
		switch tx := (&Tx{Ref: item.Ref}); {
		case !p.restock(tx):
			if i >= recent {
				missed++
			}
		case i < rackSize || !bytes.Equal(tx.Body, item.Body):
			t.Fatalf("transaction %d got the body %x", i, tx.Body)
		}
	}
	if missed > len(items)/1000 {
		t.Errorf("%d recent transactions were missed", missed)
	}
}
