package replica

import (
	"encoding/binary"
	"slices"
	"testing"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// madeUp returns the nth run of references that have no bodies anywhere.
func madeUp(nth int) *pool.Run {
	txs := make([]*pool.Tx, pool.MaxRun)
	for i := range txs {
		var id protocol.ID
		binary.BigEndian.PutUint64(id[24:], uint64(nth*pool.MaxRun+i+1))
		txs[i] = pool.Stub(id, protocol.Signature{}).Tx()
	}
	return pool.NewRun(txs)
}

// underHeader packs runs under a good header of lane 1 that signs none of them.
func (b *bench) underHeader(runs []*pool.Run, form func(int) pool.Form) []byte {
	s := &lane.Segment{Header: lane.NewWriter(b.Genesis, 1, keyOf(1)).Seal(protocol.Second, make([]uint64, b.Genesis.N())).Header}
	entries := make([]lane.Entry, len(runs))
	for i, run := range runs {
		entries[i] = lane.Entry{Stamp: protocol.Stamp(1 + i*pool.MaxRun), Run: run}
	}
	s.Entries = lane.EntriesOf(entries)
	return s.Pack([]byte{TagSegment}, form)
}

func short(int) pool.Form { return pool.Short }

// A name costs a few bytes to send, so only a want may have one, and it may have nothing else.
func TestWantsAndSuppliesInTheWrongFormAreRefused(t *testing.T) {
	b := newBench(t)
	for _, message := range [][]byte{madeUp(0).Append([]byte{TagSupply}, pool.Named), madeUp(0).Append([]byte{tagWant, 1}, pool.Stubs)} {
		if _, err := b.Decode(1, message); err == nil {
			t.Errorf("message %d was taken", message[0])
		}
	}
}

func TestASupplyThatNobodyAskedForIsDropped(t *testing.T) {
	b := newBench(t)
	b.deliver(1, b.segment(1, true)) // it waits for another run
	b.now.Since += grace
	if b.fetchAndRelay(); b.deliver(1, madeUp(0).Append([]byte{TagSupply}, pool.Stubs)) {
		t.Error("more than was asked for got past the link")
	}
	if b.deliver(1, pool.NewRun(madeUp(0).Txs[:1]).Append([]byte{TagSupply}, pool.Stubs)); b.pool.Len() > 0 {
		t.Errorf("the pool took %d references", b.pool.Len())
	}
}

func TestReferencesThatContradictTheirHeaderAreRefused(t *testing.T) {
	b := newBench(t)
	if _, err := b.Decode(1, b.underHeader([]*pool.Run{madeUp(0)}, func(int) pool.Form { return pool.Stubs })); err == nil {
		t.Error("the segment was taken")
	}
}

// A short name keeps the signed hash from being checked, and gets its run asked for.
func TestAPeerCannotFillThePoolWithWhatNoHeaderConfirms(t *testing.T) {
	const rounds = 1000
	for name, send := range map[string]func(*bench, *pool.Run){
		"in segments": func(b *bench, run *pool.Run) {
			b.deliver(1, b.underHeader([]*pool.Run{run, madeUp(rounds)}, func(i int) pool.Form { return []pool.Form{pool.Stubs, pool.Short}[i] }))
		},
		"in supplies": func(b *bench, run *pool.Run) {
			b.deliver(1, b.underHeader([]*pool.Run{run}, short))
			b.now.Since += grace
			b.fetchAndRelay()
			b.now.Since -= grace
			b.deliver(1, run.Append([]byte{TagSupply}, pool.Stubs))
		},
	} {
		b := newBench(t)
		for round := range rounds {
			send(b, madeUp(round))
		}
		if held := b.pool.Len(); held > 300_000 || (held == 0) != (name == "in segments") {
			t.Errorf("%s: the pool took %d references at one instant", name, held)
		}
	}
}

func TestAnHonestPeerMaySupplyAsMuchAsItsLaneLists(t *testing.T) {
	b := newBench(t)
	writer := lane.NewWriter(b.Genesis, 1, keyOf(1))
	for round := range 400 {
		run := madeUp(round)
		writer.List(run, 1)
		s := writer.Seal(protocol.Second, make([]uint64, b.Genesis.N()))
		b.deliver(1, s.Pack([]byte{TagSegment}, short))
		b.now.Since += grace
		b.fetchAndRelay()
		b.now.Since -= grace
		b.deliver(1, run.Append([]byte{TagSupply}, pool.Stubs))
		if b.exchange.retryWaiting(); b.lanes.Latest(1) == nil || b.lanes.Latest(1).Height != s.Height {
			t.Fatalf("segment %d was not stored", round)
		}
	}
}

func TestCopiesInOneFrameAreListedOnce(t *testing.T) {
	b := newBench(t).ready()
	items := append(slices.Repeat([]pool.Item{signedItem(t, b.Genesis, 1)}, pool.MaxRun-1), signedItem(t, b.Genesis, 2))
	if b.read(Frame{Items: items}); b.listing.own.writer.Unsealed() != 2 {
		t.Errorf("the lane lists %d", b.listing.own.writer.Unsealed())
	}
}
