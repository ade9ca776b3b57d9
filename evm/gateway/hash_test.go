package gateway

import (
	"context"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater/client"
	"tidewater/evm/rollup"
)

func TestACallerWhoseSocketClosesGetsNoHash(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		ctx, hangUp := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, hangUp)
		_, err := transactionAPI{r.Gateway}.SendRawTransaction(ctx, must(r.transfer(alice, 0).MarshalBinary()))
		r.wantError(err, "unknown: it has no outcome yet")
	})
}

// net/http cancels a request once its caller has shut its sending side.
func TestAHalfClosedPostGetsTheHashOfWhatIsKept(t *testing.T) {
	for _, shutAfter := range []time.Duration{0, time.Second} {
		withFakeTime(t, func(t *testing.T, r *rig) {
			ctx, shut := context.WithCancel(t.Context())
			time.AfterFunc(shutAfter, shut)
			time.Sleep(time.Millisecond)
			tx := r.transfer(alice, 0)
			body := rpcCall(fmt.Sprintf(`eth_sendRawTransaction "0x%x"`, must(tx.MarshalBinary())))
			request, answer := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(body)), httptest.NewRecorder()
			request.Header.Set("Content-Type", "application/json")
			must(r.Handler()).ServeHTTP(answer, request)
			if !strings.Contains(answer.Body.String(), `"result":"`+tx.Hash().Hex()) || len(r.disk.synced) != 1 {
				t.Fatalf("with %d kept, it gives %s", len(r.disk.synced), answer.Body)
			}
		})
	}
}

func TestASendMustBePaidForBesideThoseThatArePending(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		percent := func(nonce uint64, share int64) *types.Transaction {
			return types.MustSignNewTx(alice, r.chain.Signer, &types.DynamicFeeTx{
				Nonce: nonce, To: &common.Address{}, Gas: 21000, GasFeeCap: big.NewInt(10), Value: big.NewInt(share * 1e16),
			})
		}
		first := percent(0, 60)
		must(0, <-r.call(first))
		r.wantError(<-r.call(percent(1, 60)), "not sent: insufficient funds")
		r.wantNonce(alice, 1)
		must(0, <-r.call(percent(1, 30)))
		r.wantSent(0, 1)

		r.crash() // what the queue holds counts too
		r.wantError(<-r.call(percent(2, 20)), "not sent: insufficient funds")
		r.wantSent(0, 1)

		r.Saved(1, []rollup.Outcome{{Hash: first.Hash()}, {Hash: percent(1, 30).Hash()}})
		if r.Pending() > 0 {
			t.Fatal("a refused send is pending")
		}
	})
}

func TestWhatNoPassCoversIsNotKept(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		r.covers = func(_, bytes int) bool { return bytes < 4000 }
		large := types.MustSignNewTx(alice, r.chain.Signer, &types.DynamicFeeTx{To: &common.Address{}, Gas: 1e6, GasFeeCap: big.NewInt(10), Data: make([]byte, 3800)})
		r.wantError(<-r.call(large), "cannot keep it: nonce 0 is too large")
		r.wantError(<-r.call(r.transfer(alice, 1)), "cannot keep it: nonce 0 is too large")
		if must(0, <-r.call(r.transfer(bob, 0))); len(r.disk.synced) != 1 {
			t.Fatalf("%d are kept", len(r.disk.synced))
		}
		r.userAt(address(alice)).adoptAll()
		(<-r.sent).done([]client.Outcome{{Err: client.ErrNever}})
		synctest.Wait()
		r.wantNonce(alice, 0)
	})
}

func TestAnExecutedSendIsNotPaidForTwice(t *testing.T) {
	u := &user{sent: map[uint64]*submission{}}
	for nonce, cost := range []int64{100, 20, 3} {
		u.sent[uint64(nonce)] = &submission{cost: big.NewInt(cost)}
	}
	if got := u.costFrom(1); got.Int64() != 23 {
		t.Fatalf("the sends from nonce 1 cost %v", got)
	}
}
