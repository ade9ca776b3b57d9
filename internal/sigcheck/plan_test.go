package sigcheck

import (
	"testing"

	"tidewater/internal/lane"
	"tidewater/internal/pool"
)

// play runs a plan for some blocks, each of one transaction a class, that wait for
// some segments. In each, the peers for which speaks holds give their words.
func play(p *plan, blocks, wait int, speaks func(block, peer int) bool) (classes, distrusted pool.Set) {
	for block := range blocks {
		var words pool.Words
		for peer := range p.peers {
			if peer != p.self && speaks(block, peer) {
				words.For.Add(peer)
				p.heard(peer, pool.Set{})
			}
		}
		sample := make([]*pool.Tx, 256)
		for i := range sample {
			tx := &pool.Tx{}
			tx.Ref[30], tx.Check.Words, tx.Check.Since = byte(i), &words, uint32(p.segments-wait)
			tx.Check.Settle(pool.Valid)
			sample[i] = tx
		}
		p.measure(sample)
		classes, distrusted = p.assign()
	}
	return classes, distrusted
}

func everyone(int, int) bool { return true }

func TestTheSpareCheckerComesAndGoesWithHiccups(t *testing.T) {
	p := newPlan(testGenesis(t, 21), 0)
	for _, phase := range []struct {
		speaks   func(block, peer int) bool
		checkers int
	}{{everyone, 6}, {func(block, peer int) bool { return peer != block%21 }, 7}, {everyone, 6}} {
		if classes, _ := play(p, 300, 0, phase.speaks); classes.Len()*21 != phase.checkers*len(p.classes) {
			t.Fatalf("it checks %d of %d classes, want %d in 21", classes.Len(), len(p.classes), phase.checkers)
		}
	}
}

func TestASwampedOperatorTakesASpareOnlyIfThatSavesChecks(t *testing.T) {
	for _, test := range []struct {
		backlog, every, checkers int // one peer is late in every so many blocks
	}{{0, 8, 7}, {3, 8, 6}, {3, 1, 7}} {
		p := newPlan(testGenesis(t, 21), 0)
		for range 100 {
			p.queued(test.backlog)
		}
		speaks := func(block, peer int) bool { return block%test.every != 0 || peer != block/test.every%21 }
		if classes, _ := play(p, 600, 0, speaks); classes.Len()*21 != test.checkers*len(p.classes) {
			t.Errorf("%+v: it checks %d of %d classes", test, classes.Len(), len(p.classes))
		}
	}
}

func TestWhenAllAreLateOnlyTheDeadAreDistrusted(t *testing.T) {
	p := newPlan(testGenesis(t, 21), 0)
	var want pool.Set
	want.Add(9)
	if _, got := play(p, 300, 0, func(block, peer int) bool { return peer != 9 && block%2 == 0 }); got != want {
		t.Errorf("it distrusts %b, want %b", got, want)
	}
	if _, got := play(p, 100, 0, func(int, int) bool { return false }); got != want {
		t.Errorf("cut off from everyone, it distrusts %b, want %b", got, want)
	}
}

func TestBatchesAreLargeOnlyWhileBlocksLeaveTime(t *testing.T) {
	p := newPlan(testGenesis(t, 21), 0)
	if play(p, 50, 2*p.patientAfter, everyone); !p.patient() {
		t.Error("it hurries though blocks come late")
	}
	if play(p, 50, 1, everyone); p.patient() {
		t.Error("it takes its time though blocks come at once")
	}
}

func TestWordsAddUpAcrossFramings(t *testing.T) {
	g := testGenesis(t, 9)
	c, txs := New(Config{Genesis: g, Self: 8}), make([]*pool.Tx, 6)
	for i := range txs {
		txs[i] = &pool.Tx{}
		txs[i].Ref[30] = byte(40 * i)
	}
	frame := pool.NewRun(txs)
	tell := func(peer, accused int, runs ...*pool.Run) {
		segment := segmentOf(peer, 1, nil)
		segment.Entries = nil
		for _, run := range runs {
			segment.Entries = append(segment.Entries, lane.Entry{Run: run})
		}
		v := &vouch{height: 1, segment: hashPrefix(segment.Hash[:]), classes: pool.Set{^uint64(0), ^uint64(0)}}
		v.accuse(accused)
		c.Peer(segment)
		if err := c.Vouch(peer, v.encode(g.N())); err != nil {
			t.Fatal(err)
		}
	}
	// All three accuse transaction 3; only two list 0 or 4.
	tell(0, 3, frame)
	tell(1, 2, frame.Pick(func(i int) bool { return i == 1 || i == 2 }), frame.Pick(func(i int) bool { return i >= 3 }))
	tell(2, 1, pool.NewRun([]*pool.Tx{txs[5], txs[3], txs[0], txs[0]}), txs[1].Single(), txs[2].Single())
	for i, want := range []pool.Verdict{pool.Unknown, pool.Valid, pool.Valid, pool.Invalid, pool.Unknown, pool.Valid} {
		if got := txs[i].Check.Verdict(); got != want {
			t.Errorf("transaction %d has verdict %d, want %d", i, got, want)
		}
	}
}
