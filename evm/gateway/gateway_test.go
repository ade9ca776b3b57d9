package gateway

import (
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater/client"
	"tidewater/evm/rollup"
	"tidewater/protocol"
)

var alice, bob = must(crypto.GenerateKey()), must(crypto.GenerateKey())

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func address(key *ecdsa.PrivateKey) common.Address { return crypto.PubkeyToAddress(key.PublicKey) }

// sent is one Send, whose outcome the test decides.
type sent struct {
	stream  *stream
	account protocol.PublicKey
	tx      *types.Transaction
	done    func([]client.Outcome)
}

type stream struct{ *rig }

func (s *stream) Send(done func([]client.Outcome), calls ...client.Call) (*client.Ticket, error) {
	if s.refusal == nil {
		s.sent <- sent{s, calls[0].Key.Public(), must(rollup.Decode(calls[0].Payload)), done}
	}
	return nil, s.refusal
}

type rig struct {
	*Gateway
	t       *testing.T
	sent    chan sent
	refusal error
}

func newRig(t *testing.T) *rig {
	funds := types.Account{Balance: big.NewInt(1e18)}
	chain := must(rollup.Open(t.TempDir(), rollup.Config{ChainID: 7, BaseFee: 10, Alloc: types.GenesisAlloc{address(alice): funds, address(bob): funds}}, protocol.Hash{}))
	t.Cleanup(func() { chain.Close() })
	r := &rig{t: t, sent: make(chan sent, 2*maxOpenOfUser)}
	r.Gateway = New(chain, 4096, func() (Stream, error) { return &stream{r}, nil })
	return r
}

func (r *rig) transfer(key *ecdsa.PrivateKey, nonce uint64) *types.Transaction {
	return types.MustSignNewTx(key, r.chain.Signer, &types.DynamicFeeTx{Nonce: nonce, To: &common.Address{}, Gas: 21000, GasFeeCap: big.NewInt(10)})
}

// call starts eth_sendRawTransaction, and returns where its error will come.
func (r *rig) call(tx *types.Transaction) <-chan error {
	answer := make(chan error, 1)
	go func() {
		_, err := transactionAPI{r.Gateway}.SendRawTransaction(r.t.Context(), must(tx.MarshalBinary()))
		answer <- err
	}()
	return answer
}

func (r *rig) wantError(err error, text string) {
	r.t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		r.t.Fatalf("got %v, and want %q", err, text)
	}
}

func (r *rig) wantNonce(key *ecdsa.PrivateKey, want uint64) {
	r.t.Helper()
	if got := must(r.pendingNonce(address(key))); got != want {
		r.t.Fatalf("the pending nonce is %d, and not %d", got, want)
	}
}

func TestAUsersTransactionsLeaveOnOneStreamInTheOrderOfTheirNonces(t *testing.T) {
	r := newRig(t)
	var group sync.WaitGroup
	for nonce := 4; nonce >= 0; nonce-- {
		s, _, err := r.admit(r.transfer(alice, uint64(nonce)), address(alice))
		group.Go(func() {
			if err := errors.Join(err, r.sendInTurn(t.Context(), s)); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	r.wantNonce(alice, 5)
	first := <-r.sent
	for nonce := uint64(1); nonce < 5; nonce++ {
		if next := <-r.sent; next.tx.Nonce() != nonce || next.stream != first.stream {
			t.Fatalf("nonce %d left in place of %d, or on another stream", next.tx.Nonce(), nonce)
		}
	}
}

func TestANeverReachesItsUserAndTouchesNoOther(t *testing.T) {
	r := newRig(t)
	answer := r.call(r.transfer(alice, 0))
	lost := <-r.sent
	must(r.submit(t.Context(), r.transfer(bob, 0)))
	if other := <-r.sent; other.stream == lost.stream || other.account == lost.account {
		t.Fatal("two users share a stream or an account's limit")
	}
	lost.done([]client.Outcome{{Err: fmt.Errorf("lost: %w", client.ErrNever)}})
	r.wantError(<-answer, "never: lost")
	_, err := transactionAPI{r.Gateway}.GetTransactionReceipt(lost.tx.Hash())
	r.wantError(err, "never: lost")
	r.wantNonce(alice, 0)
	r.wantNonce(bob, 1)

	must(r.submit(t.Context(), lost.tx))
	if receipt, err := (transactionAPI{r.Gateway}).GetTransactionReceipt(lost.tx.Hash()); receipt != nil || err != nil || len(r.sent) != 1 {
		t.Fatalf("sent again, it is not pending: %v, %v", receipt, err)
	}
}

func TestOnlyTheSkipOfItsOwnCopyEndsASubmission(t *testing.T) {
	r := newRig(t)
	answer := r.call(r.transfer(alice, 0))
	own := <-r.sent
	r.Saved(1, []rollup.Outcome{{Hash: own.tx.Hash(), Account: protocol.PublicKey{1}, Skipped: core.ErrNonceTooHigh}})
	r.wantNonce(alice, 1)
	r.Saved(2, []rollup.Outcome{{Hash: own.tx.Hash(), Position: 1, Account: own.account, Skipped: core.ErrInsufficientFunds}})
	r.wantError(<-answer, "skipped: insufficient funds")
	if why := (statusAPI{r.Gateway}).GetTransactionStatus(own.tx.Hash()).(*failure); why.Status != "skipped" || *why.Position != 1 {
		t.Fatalf("its status is %+v", why)
	}
	if len(r.users)+len(r.open) != 0 || r.openBytes != 0 {
		t.Fatal("the gateway still holds it")
	}
}

func TestWhatCannotBeSentIsRefusedWithItsCause(t *testing.T) {
	r := newRig(t)
	r.wantError(<-r.call(r.transfer(must(crypto.GenerateKey()), 0)), "insufficient funds")
	r.wantError(<-r.call(r.transfer(alice, 1)), "nonce too high")
	r.refusal = client.ErrNotSent
	r.wantError(<-r.call(r.transfer(alice, 0)), "not sent")
	r.refusal = nil
	for nonce := range uint64(maxOpenOfUser) {
		must(r.submit(t.Context(), r.transfer(alice, nonce)))
	}
	r.wantError(<-r.call(r.transfer(alice, maxOpenOfUser)), "1024 transactions pending")
	must(r.submit(t.Context(), r.transfer(alice, 0))) // a repeat takes no room
	must(r.submit(t.Context(), r.transfer(bob, 0)))
	replacement := types.MustSignNewTx(bob, r.chain.Signer, &types.DynamicFeeTx{To: &common.Address{}, Gas: 21000, GasFeeCap: big.NewInt(20)})
	r.wantError(<-r.call(replacement), "cannot be replaced")
	if len(r.sent) != maxOpenOfUser+1 {
		t.Fatalf("%d were sent", len(r.sent))
	}
}

func TestACallMayGiveNullForWhatItLeavesOut(t *testing.T) {
	var args callArgs
	if err := json.Unmarshal([]byte(`{"to": null, "gas": null, "value": null, "input": null, "data": "0x60015ff3"}`), &args); err != nil {
		t.Fatal(err)
	}
	if code, err := (stateAPI{newRig(t).Gateway}).Call(args, nil); err != nil || len(code) != 1 {
		t.Fatalf("got %v, %v", code, err)
	}
}
