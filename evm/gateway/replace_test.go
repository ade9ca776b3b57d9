package gateway

import (
	"math/big"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater/client"
	"tidewater/evm/rollup"
)

// large is alice's first transaction. It needs a pass, and takes a share of her balance in percent.
func (r *rig) large(share int64) *types.Transaction {
	return types.MustSignNewTx(alice, r.chain.Signer, &types.DynamicFeeTx{
		To: &common.Address{}, Gas: 1e6, GasFeeCap: big.NewInt(10), Value: big.NewInt(share * 1e16), Data: make([]byte, 3800),
	})
}

// uncovered gives a large transaction its hash, and then lets the pass lapse. Its copy is on its way.
func (r *rig) uncovered() (_ sent, lapsed *atomic.Bool) {
	lapsed = new(atomic.Bool)
	r.covers = func(_, bytes int) bool { return bytes < 4000 || !lapsed.Load() }
	must(0, <-r.call(r.large(60)))
	lapsed.Store(true)
	return <-r.sent, lapsed
}

func (s sent) lose() { s.done([]client.Outcome{{Err: client.ErrNever}}) }

func TestWhatHasItsHashOutlastsAnyLapseOfThePass(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		s, lapsed := r.uncovered()
		r.refuseFor(6*longestGap, s)
		r.wantStatus(s.tx, "pending")
		lapsed.Store(false)
		(<-r.sent).lose()
		if r.wantSent(0); len(r.disk.written) != 1 {
			t.Error("it has left the queue")
		}
	})
}

func TestWhatNoPassCoversIsReplacedOnceItsCopyIsLost(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		old, _ := r.uncovered()
		small := types.MustSignNewTx(alice, r.chain.Signer, &types.DynamicFeeTx{To: &common.Address{}, Gas: 21000, GasFeeCap: big.NewInt(10), Value: big.NewInt(6e17)})
		answer := r.call(small)
		r.wantSent()
		old.lose()
		if got := <-r.sent; got.tx.Hash() != small.Hash() {
			t.Fatal("the old one was sent again")
		} else {
			got.lose()
		}
		r.wantSent(0)
		r.wantStatus(old.tx, "replaced by "+small.Hash().Hex())
		if kept := r.disk.synced[queueKey{address(alice), 0}]; kept == nil || kept.Hash() != small.Hash() {
			t.Fatal("a restart would not send the replacement")
		}
		r.Saved(1, []rollup.Outcome{{Hash: small.Hash()}})
		if must(0, <-answer); r.Pending()+len(r.disk.written)+r.callers.bytes > 0 {
			t.Error("the gateway still holds something")
		}
	})
}

func TestAReplacementThatIsRefusedLeavesTheOldOneToBeSent(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		old, lapsed := r.uncovered()
		r.wantError(<-r.call(r.transfer(alice, 0)), "underpriced") // its copy has no outcome

		old.lose()
		synctest.Wait()
		r.wantError(<-r.call(r.large(1)), "underpriced") // no pass covers that either

		answer := r.call(r.transfer(alice, 0))
		time.Sleep(time.Second)
		lapsed.Store(false)
		(<-r.sent).lose()
		r.wantError(<-answer, "underpriced") // the pass is back

		if r.wantStatus(old.tx, "pending"); (<-r.sent).tx.Hash() != old.tx.Hash() {
			t.Error("another was sent")
		}
	})
}

func TestAnAccountAtItsLimitCanReplaceWhatHoldsItUp(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		old, _ := r.uncovered()
		for nonce := uint64(1); nonce < maxOpenOfUser; nonce++ {
			must(r.submit(t.Context(), r.transfer(alice, nonce)))
			<-r.sent
		}
		old.lose()
		synctest.Wait()
		r.wantError(<-r.call(r.transfer(alice, maxOpenOfUser)), "1024 transactions pending")
		r.wantError(<-r.call(r.large(1)), "1024 transactions pending")
		must(0, <-r.call(r.transfer(alice, 0)))
		if r.wantStatus(old.tx, "replaced by"); r.Pending() != maxOpenOfUser {
			t.Errorf("%d are pending", r.Pending())
		}
	})
}

func TestNoRestartSendsAReplacedTransactionThatHasBeenRefused(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		old, _ := r.uncovered()
		old.lose()
		synctest.Wait()
		must(r.submit(t.Context(), r.transfer(alice, 0)))
		r.wantError(<-r.call(old.tx), "not sent")
		if r.disk.synced[queueKey{address(alice), 0}].Hash() == old.tx.Hash() {
			t.Error("it is still in the queue on disk")
		}
	})
}

// Operators hold back a client whose bundles they refuse, and with it all the gateway's wallets.
func TestWhatNoPassCoversIsSeldomSentUntilOneIsOrdered(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		first, lapsed := r.uncovered()
		lapsed.Store(false)
		must(0, <-r.call(types.MustSignNewTx(alice, r.chain.Signer, &types.DynamicFeeTx{Nonce: 1, To: &common.Address{}, Gas: 1e6, GasFeeCap: big.NewInt(10), Data: first.tx.Data()})))
		second, third := <-r.sent, r.hashGiven(2)
		lapsed.Store(true)
		for _, s := range []sent{first, second, third} {
			s.lose()
		}
		r.wantSent(0)
		first.lose()
		time.Sleep(probeEvery / 2)
		r.wantSent()
		time.Sleep(probeEvery / 2)
		r.wantSent(0)
		r.Saved(1, []rollup.Outcome{{Hash: first.tx.Hash()}}) // by a reserved rate
		must(r.submit(t.Context(), r.transfer(alice, 0)))     // the rig's chain has not used that nonce
		r.wantSent(0, 1, 2)
	})
}
