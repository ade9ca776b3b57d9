package lane

import (
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/pool/pooltest"
	"tidewater/internal/core/standing"
	"tidewater/protocol"
)

func TestSegmentsAndCutsCountCalls(t *testing.T) {
	const fit = MaxSegmentTxs / protocol.MaxBundleCalls
	w, acks := newWorld(t), make([]uint64, 5)
	var entries []Entry
	for i := range fit + 1 {
		bundle := pooltest.Bundle(t, w.g, start, protocol.ID{}, uint64(i), protocol.MaxBundleCalls)
		entries = append(entries, Entry{Stamp: protocol.Stamp(1 + i), Run: w.pool.Adopt(pool.Draft(pool.VerifiedBundle(bundle)))})
		w.writers[1].List(entries[i].Run, 1)
	}
	full := w.writers[1].Seal(start, acks)
	if full.Txs != fit || full.Calls != MaxSegmentTxs || w.writers[1].Unsealed() != 1 {
		t.Fatalf("the segment has %d units and %d calls", full.Txs, full.Calls)
	}
	overfull := Sign(w.g, key(1), Header{ByID: true, Lane: 1, Height: 1, Frontier: start, Acks: acks}, entries)
	for _, form := range []pool.Form{pool.Short, pool.Named, pool.Stubs, pool.Bodies} {
		unpack := func(s *Segment) (*Segment, error) {
			p := ReadPacked(protocol.NewReader(s.Pack(nil, func(int) pool.Form { return form })), w.g)
			p.Guess(w.pool, nil)
			return p.Unpack(w.pool.Adopt)
		}
		if got, err := unpack(full); err != nil || got.Hash != full.Hash || got.Calls != full.Calls || got.Entries.At(0).Number != entries[0].Run.Number() {
			t.Errorf("form %d of the full segment gave %v", form, err)
		}
		if _, err := unpack(overfull); err == nil {
			t.Errorf("form %d carried %d calls", form, overfull.Calls)
		}
	}
	var cut stretch
	cut.take(full)
	cut.take(w.writers[1].Seal(start, acks))
	if cut.calls != overfull.Calls {
		t.Errorf("a cut counts %d of %d calls", cut.calls, overfull.Calls)
	}
}

func TestLongBundlesEarnNoAcksForAFloodOfShortOnes(t *testing.T) {
	g := newWorld(t).g
	p := pool.New()
	lanes, acks := New(g, 0, p, standing.New(g.N())), make([]uint64, g.N())
	lanes.SetTime(Time{Clock: start})
	long := p.Adopt(pool.Draft(pool.VerifiedBundle(pooltest.Bundle(t, g, start, protocol.ID{}, 1, protocol.MaxBundleCalls))))
	short := p.Adopt(pool.Draft(pool.VerifiedBundle(pooltest.Bundle(t, g, start, protocol.ID{}, 2, 1))))
	own, flood := NewWriter(g, 0, key(0)), NewWriter(g, 1, key(1))
	for range maxBudget/MaxSegmentTxs + 2 {
		for i := range MaxSegmentTxs {
			if flood.List(short, 1); i%protocol.MaxBundleCalls == 0 {
				own.List(long, 1)
			}
		}
		lanes.Add(own.Seal(0, acks))
		lanes.Add(flood.Seal(0, acks))
	}
	if lanes.Acks()[1] == flood.Height() || lanes.Acks()[1] == 0 {
		t.Errorf("the flood is acknowledged to %d of %d", lanes.Acks()[1], flood.Height())
	}
}

func TestPeersStoreARestartThatKeepsOldStamps(t *testing.T) {
	w, acks := newWorld(t), make([]uint64, 5)
	author := w.writers[1]
	for i := range 2*MaxSegmentTxs/protocol.MaxBundleCalls + 1 {
		bundle := pooltest.Bundle(t, w.g, start+protocol.Second, protocol.ID{}, uint64(i), protocol.MaxBundleCalls)
		author.List(w.pool.Adopt(pool.Draft(pool.VerifiedBundle(bundle))), start)
	}
	w.pass(10 * time.Second)
	w.lanes.watermark = w.now.Clock
	author.Relist(nil, w.now.Clock, 0, func(e Entry) { author.List(e.Run, e.Stamp) })
	var chain []*Segment
	for author.Unsealed() > 0 {
		s := author.Seal(w.now.Clock, acks)
		if chain = append(chain, s); s.Entries.At(0).Stamp > start+protocol.Second || !w.lanes.Wanted(&s.Header, s.Hash) {
			t.Errorf("segment %d has moved its stamps, or is not stored", len(chain))
		}
	}
	w.pass(2 * staleAfter.Duration())
	w.lanes.watermark = w.now.Clock
	future := chain[0].Header
	future.Height += uint64(time.Hour.Milliseconds())
	if w.lanes.Wanted(&chain[0].Header, chain[0].Hash) || w.lanes.Wanted(&future, future.Sum()) {
		t.Error("an old segment is stored long after its chain began, or long before")
	}
}

func TestAWideCutTakesMoreCallsButNoMoreUnits(t *testing.T) {
	for _, c := range []struct {
		bundled, wide bool
		segments      uint64
	}{{true, false, 2}, {true, true, 8}, {false, true, 2}} {
		w := newWorld(t)
		w.round(nothing, all...)
		parent, _ := w.lanes.Propose(consensus.GenesisBlock(5).Cut)
		for nonce := uint64(0); w.writers[1].Height() < parent[1].Height+9; nonce++ {
			var run *pool.Run
			if !c.bundled {
				run = w.run(pool.MaxRun)
			} else {
				run = w.pool.Adopt(pool.Draft(pool.VerifiedBundle(pooltest.Bundle(t, w.g, start+protocol.Second, protocol.ID{}, nonce, protocol.MaxBundleCalls))))
			}
			if w.writers[1].List(run, w.now.Clock); int(nonce+1)*run.Calls()%MaxSegmentTxs == 0 {
				w.round(nothing, all...)
			}
		}
		w.lanes.SetWideCuts(c.wide)
		cut, ok := w.lanes.Propose(parent)
		if taken := cut[1].Height - parent[1].Height; !ok || taken != c.segments || w.lanes.Check(parent, cut, 0) != consensus.Valid {
			t.Errorf("%+v: the cut takes %d segments, or is not valid", c, taken)
		}
		if w.lanes.SetWideCuts(false); (w.lanes.Check(parent, cut, 0) == consensus.Invalid) != (c.segments > 2) {
			t.Errorf("%+v: it is misjudged under the earlier cap", c)
		}
	}
}
