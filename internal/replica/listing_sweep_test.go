package replica

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// pendingIn returns a transaction that some lanes list at a stamp.
func (b *bench) pendingIn(tx *pool.Tx, stamp protocol.Stamp, lanes ...int) swept {
	stamps := slices.Repeat([]order.Stamp{order.Missing}, b.Genesis.N())
	for _, l := range lanes {
		stamps[l] = stamp
	}
	s := b.execution.sweptOf(stamps)
	s.tx = tx
	return s
}

func (b *bench) sweepUp(pending ...swept) {
	sortSwept(pending)
	b.listing.beginSweep(pending)
	b.settleDown()
}

func TestASweepKeepsTheOtherLanesOrder(t *testing.T) {
	b := newBench(t).ready()
	var items []pool.Item
	var want []protocol.Ref
	for nonce := range uint64(4) {
		items = append(items, signedItem(t, b.Genesis, nonce))
		want = append(want, items[nonce].Ref)
	}
	held := func(i int) *pool.Tx { return b.pool.Adopt(pool.Draft(items[i])).Txs[0] }
	// The first lacks its body, and the third its check.
	held(3).Check.Settle(pool.Valid)
	b.sweepUp(b.pendingIn(held(3), 4, 2), b.pendingIn(held(1), 2, 1, 2, 3), b.pendingIn(held(2), 3, 2, 3), b.pendingIn(b.pool.Tx(want[0]), 1, 1, 2, 3))
	b.pass(2 * relayRetry)
	held(0)
	if b.pass(relayRetry); !slices.Equal(b.listed(), want) {
		t.Error("they are not all listed, in order")
	}
}

func TestALanesJunkKeepsNothingOutOfASweep(t *testing.T) {
	b := newBench(t).ready()
	pending := []swept{b.pendingIn(b.pool.Tx(b.frame.Ref), 2, 2)}
	for nth := range maxSweptLonely/pool.MaxRun + 1 {
		for _, tx := range b.pool.Adopt(madeUp(nth)).Txs {
			pending = append(pending, b.pendingIn(tx, 1, 1))
		}
	}
	if b.sweepUp(pending...); !b.exchange.wants.Stands(lack{b.pool.Tx(b.frame.Ref).Name(), true}) {
		t.Fatal("the honest lane's body is not wanted")
	}
	b.pool.Adopt(pool.Draft(b.frame))
	if b.pass(maxTurnWait); !slices.Equal(b.listed(), []protocol.Ref{b.frame.Ref}) {
		t.Error("it is not listed")
	}
}

func TestASweepIsNotStampedEarlyWhileADoorHangs(t *testing.T) {
	b := newBench(t).ready()
	b.now.Trail = protocol.Millisecond
	if b.sweepUp(b.pendingIn(b.pool.Adopt(pool.Draft(b.frame)).Txs[0], 1, 1, 2, 3)); len(b.listed()) != 0 {
		t.Fatal("it was stamped before the checkpoint")
	}
	b.now.Clock += b.now.Trail
	if b.settleDown(); len(b.listed()) != 1 {
		t.Error("it was not listed")
	}
}

func TestASweepCountsTheCallsOfLonelyBundles(t *testing.T) {
	c := newBench(t).onChain()
	const fit = maxSweptLonely / protocol.MaxBundleCalls
	var pending []swept
	for range fit + 1 {
		item := c.bundle("A", protocol.ID{}, time.Second, protocol.MaxBundleCalls)
		pending = append(pending, c.pendingIn(c.pool.Adopt(pool.Draft(item)).Txs[0], 1, 1))
	}
	if c.sweepUp(pending...); len(c.entries()) != fit {
		t.Errorf("it lists %d, want %d", len(c.entries()), fit)
	}
}

func TestASweepFetchesABundleThatIsLongerThanItsLanesShare(t *testing.T) {
	c := benchOf(t, 21).onChain()
	var pending []swept
	for lister := 1; lister < 21; lister++ {
		stub := c.bundle("A", protocol.ID{}, time.Second, protocol.MaxBundleCalls).Tx().Stub()
		pending = append(pending, c.pendingIn(c.pool.Adopt(pool.Draft(stub)).Txs[0], 1, lister))
	}
	if c.sweepUp(pending...); !c.exchange.wants.Stands(lack{pending[0].tx.Name(), true}) {
		t.Error("it is not wanted")
	}
}

func TestALateNetworkSweepsWhatHoldsTheHorizonAndNothingElse(t *testing.T) {
	c := newBench(t).onChain()
	const needed = maxSweptLonely/protocol.MaxBundleCalls + 1
	var pending []swept
	for i := range needed + 3 {
		s := c.pendingIn(c.pool.Adopt(pool.Draft(c.bundle("A", protocol.ID{}, time.Second, protocol.MaxBundleCalls))).Txs[0], 1, 1)
		s.needed = i >= 3
		pending = append(pending, s)
	}
	c.state = Late
	c.listing.beginSweep(pending)
	if c.settleDown(); len(c.entries()) != needed {
		t.Errorf("it lists %d, want %d", len(c.entries()), needed)
	}
}
