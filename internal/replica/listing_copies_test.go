package replica

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// Were it stored and voted for, no operator might be able to tell which IDs it lists.
func TestASegmentWaitsForTheStubsOfARunThatIsHeldBare(t *testing.T) {
	for _, count := range []int{1, 3 * fewWants} {
		b, runs := newBench(t), singles(count)
		var supply []byte
		for _, run := range runs {
			b.pool.Tx(run.Txs[0].Ref)
			supply = run.Append(supply, pool.Stubs)
		}
		b.hear(1, pool.Named, runs...)
		if b.pass(100 * time.Millisecond); b.lanes.Frontier(1) != 0 || !b.exchange.wants.Stands(lack{Name: runs[0].Name()}) {
			t.Fatal("it is stored, or the stubs are not wanted")
		}
		if b.take(1, append([]byte{TagSupply}, supply...)); b.lanes.Frontier(1) == 0 {
			t.Error("it is not stored once they have come")
		}
	}
}

// Were it to end the want, a liar who is nearest could answer so for ever, and no other holder be asked.
func TestABareAnswerEndsNoWant(t *testing.T) {
	const liar, silent, honest = 1, 2, 3
	for _, form := range []pool.Form{pool.Short, pool.Named} {
		b := newBench(t)
		segment := b.sealed(honest, form, madeUp(0))
		b.take(honest, segment)
		b.now.Since += grace
		b.take(liar, segment)
		b.take(silent, segment)
		b.fetchAndRelay()
		if !slices.Equal(b.sent.to, []int{liar, silent}) {
			t.Fatalf("form %d: it has first asked %v", form, b.sent.to)
		}
		b.take(liar, madeUp(0).Append([]byte{TagSupply}, pool.Refs))
		if b.pass(waitAgain / 2); !slices.Contains(b.sent.to, honest) {
			t.Errorf("form %d: it has asked %v", form, b.sent.to)
		}
	}
}

// forgeryOf returns the stub of a badly signed copy.
func forgeryOf(item pool.Item, salt int) pool.Item {
	signature := item.Body.Tx().Signature()
	signature[40] ^= 1
	signature[41] ^= byte(salt)
	signature[42] ^= byte(salt >> 8)
	return pool.Stub(item.ID, signature)
}

// The ID has f+1 listers, but only one is honest.
func TestASweepListsNoForgeryOfAnIDThatManyList(t *testing.T) {
	b := newBench(t).ready()
	in := ledger.Input{Block: &consensus.Block{Height: 1, Parent: b.execution.chain.base.Block.Hash(), Cut: make([]consensus.Tip, 9)}, Segments: make([][]*lane.Segment, 9)}
	for lister, item := range map[int]pool.Item{1: forgeryOf(b.frame, 0), 2: forgeryOf(b.frame, 0), 3: b.frame} {
		entries := []lane.Entry{{Stamp: 1, Run: b.pool.Adopt(pool.Draft(item))}}
		in.Segments[lister] = []*lane.Segment{{Header: lane.Header{ByID: true, Frontier: 1}, Entries: lane.EntriesOf(entries)}}
	}
	b.execution.chain.orderer.Order(in)
	frozen := b.execution.chain.orderer.Freeze()
	pending := frozen.Txs()
	b.sweepUp(b.execution.unreported(frozen)...)
	if b.pass(maxTurnWait + 2*relayRetry); len(pending) != 2 || !slices.Equal(b.listed(), []protocol.Ref{b.frame.Ref}) {
		t.Errorf("%d copies are pending, or the lane lists other than the valid one", len(pending))
	}
}

func TestALaneThatForgesWhatOthersListIsPutOut(t *testing.T) {
	b := newBench(t).ready()
	winner := b.pool.Adopt(pool.Draft(b.frame)).Txs[0]
	for salt := range junkRate.Burst + 1 {
		b.listing.noteOrdered(&ledger.Ordered{Losers: []ledger.Loser{{Lane: 1, Tx: forgeryOf(b.frame, salt).Tx(), Winner: winner}}}, nil, 0)
		if salt%pool.MaxRun == 0 {
			b.settleDown()
		}
	}
	if !b.out(1) {
		t.Error("the lane is not out")
	}
}
