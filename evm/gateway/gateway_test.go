package gateway

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/semaphore"

	"tidewater/client"
	"tidewater/evm/rollup"
	"tidewater/protocol"
)

var alice, bob, contract = must(crypto.GenerateKey()), must(crypto.GenerateKey()), must(crypto.GenerateKey())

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
	calls   int
}

type stream struct{ *rig }

func (s *stream) Send(done func([]client.Outcome), calls ...client.Call) (*client.Ticket, error) {
	if s.refusal == nil {
		s.sent <- sent{s, calls[0].Key.Public(), must(rollup.Decode(calls[0].Payload)), done, len(calls)}
	}
	return nil, s.refusal
}

type rig struct {
	*Gateway
	t       *testing.T
	sent    chan sent
	refusal error
	now     atomic.Int64 // a protocol.Stamp
	disk    *frailQueue
	kill    context.CancelCauseFunc
}

// heldQueue puts off what New takes up, since a resend reads the credit that the rig has yet to set.
type heldQueue struct {
	Queue
	takeUp func(common.Address, *types.Transaction)
}

func (q *heldQueue) Each(takeUp func(common.Address, *types.Transaction)) error {
	q.takeUp = takeUp
	return nil
}

// start gives the rig a new gateway on its chain and its disk.
func (r *rig) start(chain *rollup.Chain) *rig {
	var ctx context.Context
	ctx, r.kill = context.WithCancelCause(r.t.Context())
	queue := &heldQueue{Queue: r.disk}
	r.Gateway = must(New(ctx, Config{
		Chain: chain, Queue: queue, Secret: "secret", Clock: func() protocol.Stamp { return protocol.Stamp(r.now.Load()) }, MaxPayload: 4096,
		NewStream: func() (Stream, error) { return &stream{r}, nil },
	}))
	r.carriers.credit = func(protocol.PublicKey) uint64 { return 1 }
	must(0, r.disk.Each(queue.takeUp))
	return r
}

func (r *rig) fallBehind() { r.now.Store(int64(protocol.SpanOf(MaxLag) + 1)) }

func newRig(t *testing.T) *rig {
	funds := types.Account{Balance: big.NewInt(1e18)}
	alloc := types.GenesisAlloc{address(alice): funds, address(bob): funds, address(contract): {Balance: funds.Balance, Code: []byte{0}}}
	chain := must(rollup.Open(t.TempDir(), rollup.Config{ChainID: 7, BaseFee: 10, Alloc: alloc}, protocol.Hash{}))
	t.Cleanup(func() { chain.Close() })
	return (&rig{t: t, sent: make(chan sent, 2*maxOpenOfUser), disk: newFrailQueue()}).start(chain)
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
		s, _, err := r.admit(r.transfer(alice, uint64(nonce)), address(alice), must(r.callers.claim(t.Context(), 1)))
		group.Go(func() {
			if err := errors.Join(err, r.sendInTurn(s)); err != nil {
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
	r.wantError(must(statusAPI{r.Gateway}.GetTransactionStatus(lost.tx.Hash())).(*failure), "never: lost")
	if got := r.ask(fmt.Sprintf("eth_getTransactionReceipt %q", lost.tx.Hash())); got != "null" {
		t.Fatalf("its receipt is %s", got)
	}
	r.wantNonce(alice, 0)
	r.wantNonce(bob, 1)

	must(r.submit(t.Context(), lost.tx))
	if receipt, err := (transactionAPI{r.Gateway}).GetTransactionReceipt(t.Context(), lost.tx.Hash()); receipt != nil || err != nil || len(r.sent) != 1 {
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
	if why := must(statusAPI{r.Gateway}.GetTransactionStatus(own.tx.Hash())).(*failure); why.Status != "skipped" || *why.Position != 1 {
		t.Fatalf("its status is %+v", why)
	}
	if len(r.users)+len(r.open) != 0 || r.callers.bytes != 0 {
		t.Fatal("the gateway still holds it")
	}
}

func TestWhatCannotBeSentIsRefusedWithItsCause(t *testing.T) {
	r := newRig(t)
	r.wantError(<-r.call(r.transfer(must(crypto.GenerateKey()), 0)), "insufficient funds")
	r.wantError(<-r.call(r.transfer(alice, 1)), "nonce too high")
	r.wantError(<-r.call(types.MustSignNewTx(alice, types.HomesteadSigner{}, &types.LegacyTx{Gas: 1e5, GasPrice: big.NewInt(10)})), "keylessFrom")
	r.wantError(<-r.call(r.transfer(contract, 0)), "sender not an eoa")
	r.refusal = errors.New("not sent: busy") // as a Stream words it
	if err := <-r.call(r.transfer(alice, 0)); err == nil || err.Error() != "not sent: busy" {
		t.Fatalf("got %v", err)
	}
	r.refusal = nil
	for nonce := range uint64(maxOpenOfUser) {
		must(r.submit(t.Context(), r.transfer(alice, nonce)))
	}
	r.wantError(<-r.call(r.transfer(alice, maxOpenOfUser)), "1024 transactions pending")
	must(r.submit(t.Context(), r.transfer(alice, 0))) // a repeat takes no room
	must(r.submit(t.Context(), r.transfer(bob, 0)))
	replacement := types.MustSignNewTx(bob, r.chain.Signer, &types.DynamicFeeTx{To: &common.Address{}, Gas: 21000, GasFeeCap: big.NewInt(20)})
	r.wantError(<-r.call(replacement), "not sent: replacement transaction underpriced")
	if len(r.sent) != maxOpenOfUser+1 {
		t.Fatalf("%d were sent", len(r.sent))
	}
}

func TestACallMayGiveNullForWhatItLeavesOut(t *testing.T) {
	var args callArgs
	if err := json.Unmarshal([]byte(`{"from": null, "to": null, "gas": null, "value": null, "input": null, "data": "0x60015ff3"}`), &args); err != nil {
		t.Fatal(err)
	}
	if code, err := (callAPI{newRig(t).Gateway}).Call(t.Context(), args, nil, nil, nil); err != nil || len(code) != 1 {
		t.Fatalf("got %v, %v", code, err)
	}
}

// waitInTurn submits a transaction whose nonce is early, and returns once it waits for its turn.
func (r *rig) waitInTurn(ctx context.Context, tx *types.Transaction) (turn chan struct{}) {
	go func() { _, _ = r.submit(ctx, tx) }()
	for start := time.Now(); turn == nil; runtime.Gosched() {
		if s := r.find(tx.Hash()); s != nil {
			s.user.mu.Lock()
			turn = s.user.waiting[s]
			s.user.mu.Unlock()
		} else if time.Since(start) > longestWait {
			r.t.Fatal("it does not wait")
		}
	}
	return turn
}

func TestASendWakesOnlyTheNextNonce(t *testing.T) {
	r := newRig(t)
	turn := r.waitInTurn(t.Context(), r.transfer(alice, 2))
	must(r.submit(t.Context(), r.transfer(alice, 0)))
	select {
	case <-turn:
		t.Error("nonce 0 woke nonce 2")
	default:
	}
	must(r.submit(t.Context(), r.transfer(alice, 1)))
	<-turn
	for range 3 {
		<-r.sent
	}
}

func TestACallerWhoHangsUpSpoilsNothingForOneWhoJoined(t *testing.T) {
	r := newRig(t)
	ctx, hangUp := context.WithCancel(t.Context())
	r.waitInTurn(ctx, r.transfer(alice, 1))
	joined := must(r.submit(t.Context(), r.transfer(alice, 1)))
	hangUp()
	select {
	case <-joined.done:
		t.Fatal(joined.err)
	case <-time.After(gapWait / 40):
	}
	must(r.submit(t.Context(), r.transfer(alice, 0)))
	<-r.sent
	<-r.sent
}

func TestChecksAndSimulationsEachHaveACapOfTheirOwn(t *testing.T) {
	r := newRig(t)
	fill := func(slots *semaphore.Weighted) (taken int64) {
		for ; slots.TryAcquire(1); taken++ {
			if taken >= int64(runtime.GOMAXPROCS(0)) {
				t.Fatal("it has more slots than there are threads")
			}
		}
		return taken
	}
	soon := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		t.Cleanup(cancel)
		return ctx
	}
	api, slots := callAPI{r.Gateway}, fill(r.checking)
	_, err := r.submit(soon(), r.transfer(alice, 0))
	r.wantError(err, "not sent: the gateway is too busy")
	must(api.Call(t.Context(), callArgs{}, nil, nil, nil))
	r.checking.Release(slots)

	fill(r.simulating)
	_, err = api.Call(soon(), callArgs{}, nil, nil, nil)
	r.wantError(err, "too busy")
	_, err = api.EstimateGas(soon(), callArgs{}, nil, nil, nil)
	r.wantError(err, "too busy")
	must(r.submit(t.Context(), r.transfer(alice, 0)))
	_, err = r.submit(t.Context(), r.transfer(must(crypto.GenerateKey()), 0))
	r.wantError(err, "insufficient funds")
	if fill(r.checking) != slots {
		t.Fatal("a check kept its slot")
	}
}

func TestFiltersHaveLimits(t *testing.T) {
	r := newRig(t)
	api, wide := newLogAPI(r.view), logFilter{Address: make([]common.Address, maxValues+1)}
	_, err := api.GetLogs(t.Context(), wide)
	r.wantError(err, "1000 values")
	_, err = api.NewFilter(t.Context(), wide)
	r.wantError(err, "1000 values")
	polled, idle := must(api.NewFilter(t.Context(), logFilter{})), must(api.NewFilter(t.Context(), logFilter{}))
	for range maxWatches {
		must(api.NewFilter(t.Context(), logFilter{}))
		must(api.GetFilterChanges(t.Context(), polled))
	}
	_, err = api.GetFilterChanges(t.Context(), idle)
	r.wantError(err, "filter not found")
}
