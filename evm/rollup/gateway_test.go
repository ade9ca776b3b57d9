package rollup_test

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"math/big"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"tidewater/client"
	"tidewater/client/sender"
	"tidewater/evm/gateway"
	"tidewater/evm/rollup"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

const wallets, flood = 130, 4000

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func wallet(i int) *ecdsa.PrivateKey { return must(crypto.ToECDSA(crypto.Keccak256([]byte{byte(i)}))) }

// venue is a real gateway and executor. The test is the network between them.
type venue struct {
	t       *testing.T
	dir     string
	config  rollup.Config
	chain   *rollup.Chain
	gateway *gateway.Gateway
	rpc     *ethclient.Client
	sent    chan []protocol.Call
}

func newVenue(t *testing.T) *venue {
	config := rollup.Config{ChainID: 7, BaseFee: 7, RationFrom: new(uint64), Alloc: types.GenesisAlloc{}} // Ethereum too would never lower that fee
	for i := range wallets {
		config.Alloc[crypto.PubkeyToAddress(wallet(i).PublicKey)] = types.Account{Balance: big.NewInt(1e9)}
	}
	v := &venue{t: t, dir: t.TempDir(), config: config, sent: make(chan []protocol.Call, 1024)}
	t.Cleanup(func() { v.chain.Close() })
	v.open()
	return v
}

func (v *venue) open() {
	v.chain = must(rollup.Open(v.dir, v.config, protocol.Hash{}))
	v.start()
}

func (v *venue) start() {
	v.gateway = must(gateway.New(v.t.Context(), gateway.Config{
		Chain: v.chain, Queue: v.chain.Queue(), Secret: "secret", Clock: func() protocol.Stamp { return 0 }, MaxPayload: 4096,
		NewStream: func() (gateway.Stream, error) { return v, nil },
	}))
	server := httptest.NewServer(must(v.gateway.Handler()))
	v.t.Cleanup(server.Close)
	v.rpc = must(ethclient.Dial(server.URL))
}

func (v *venue) Send(_ func([]client.Outcome), calls ...client.Call) (*client.Ticket, error) {
	if sender.Fit(calls) < len(calls) {
		v.t.Errorf("%d calls do not fit in a bundle", len(calls))
	}
	var bundle []protocol.Call
	for _, call := range calls {
		bundle = append(bundle, protocol.Call{Account: call.Key.Public(), Payload: call.Payload})
	}
	v.sent <- bundle
	return nil, nil
}

func (v *venue) transfer(from int, nonce uint64, value int64, dataBytes int) *types.Transaction {
	return types.MustSignNewTx(wallet(from), v.chain.Signer, &types.DynamicFeeTx{
		Nonce: nonce, To: &common.Address{1}, Value: big.NewInt(value), Data: make([]byte, dataBytes), Gas: 21000 + 10*uint64(dataBytes), GasFeeCap: big.NewInt(10)})
}

// send returns the calls that the gateway makes of a transaction. The wallet then hangs up.
func (v *venue) send(tx *types.Transaction) []protocol.Call {
	ctx, hangUp := context.WithCancel(v.t.Context())
	defer hangUp()
	go func() { _ = v.rpc.SendTransaction(ctx, tx) }()
	return <-v.sent
}

func (v *venue) block(calls ...[]protocol.Call) {
	v.chain.Execute(v.t, v.gateway, slices.Concat(calls...))
}

func (v *venue) executed(tx *types.Transaction) bool {
	return must(v.chain.HeaderOfTransaction(tx.Hash())) != nil
}

// welcome has each of some wallets send its first transaction, all in one block after the junk. It returns how many were skipped.
func (v *venue) welcome(first, end, junk int) (skipped int) {
	calls := rollup.Junk(junk)
	for i := first; i < end; i++ {
		calls = append(calls, v.send(v.transfer(i, 0, 1, 0))...)
	}
	v.block(calls)
	for i := first; i < end; i++ {
		if !v.executed(v.transfer(i, 0, 1, 0)) {
			skipped++
		}
	}
	return skipped
}

func TestJunkGetsNoFirstTransactionSkipped(t *testing.T) {
	for name, before := range map[string]func(*venue){
		"after one transfer":         func(v *venue) { v.welcome(0, 1, 0) },
		"after many, and a restart":  func(v *venue) { v.welcome(0, wallets-10, 0); v.start() },
		"at a new gateway":           func(*venue) {},
		"at a new gateway amid junk": func(v *venue) { v.block(rollup.Junk(flood)) },
	} {
		v := newVenue(t)
		before(v)
		if skipped := v.welcome(wallets-10, wallets-1, flood); skipped > 0 {
			t.Errorf("%s, %d of 9 were skipped", name, skipped)
		}
		large := v.transfer(wallets-1, 0, 1, rollup.MaxTxSize-200)
		if v.block(rollup.Junk(flood), v.send(large)); !v.executed(large) {
			t.Errorf("%s, a large one was skipped", name)
		}
	}
}

// Only a check tells a gateway that has carried nothing from junk, so this and a bound on checks exclude each other.
func TestSuddenJunkGetsNoNewGatewaysFirstTransactionSkipped(t *testing.T) {
	var seen error
	if newVenue(t).welcome(0, 1, 25*flood) > 0 { // a million a second
		seen = errors.New("it must be sent again, behind later ones")
	}
	knownbug.Always(t, seen)
}

func TestAnEmptiedBalanceCostsTheSponsorOneCheck(t *testing.T) {
	v := newVenue(t)
	first := v.send(v.transfer(0, 0, 1, 0))
	v.block(first)
	sponsor := first[0].Account
	before := v.chain.Credit(sponsor)
	calls := []protocol.Call{{Payload: must(v.transfer(1, 0, 1e9-210000, 0).MarshalBinary())}} // past the gateway
	for nonce := range uint64(20) {
		calls = append(calls, v.send(v.transfer(1, nonce, 1, 0))...)
	}
	if v.block(calls); before == 0 || v.chain.Credit(sponsor) != before-1 {
		t.Fatalf("its credit went from %d to %d", before, v.chain.Credit(sponsor))
	}
	if v.welcome(2, 10, flood) > 0 {
		t.Fatal("others were skipped")
	}
}

// Each payment goes past the gateway, and uses the nonce of a transaction that the sponsor carries.
func TestPayingForAThousandTransactionsGetsNoNewcomerSkipped(t *testing.T) {
	const payers, newcomer, ample = 12, wallets - 1, rollup.MaxCredit * 3 / 4
	v := newVenue(t)
	first := v.send(v.transfer(newcomer-1, 0, 1, 0))
	v.block(first)
	sponsor, paid := first[0].Account, 0
	if v.welcome(payers, newcomer-2, 0)+v.welcome(newcomer-2, newcomer-1, flood) > 0 || v.chain.Credit(sponsor) < ample {
		t.Fatalf("the sponsor carries no newcomer through junk, or has only %d checks", v.chain.Credit(sponsor))
	}
	for nonce := uint64(0); paid < 2*rollup.MaxCredit && v.chain.Credit(sponsor) > 0; nonce++ {
		var payments, spoiled []protocol.Call
		if v.chain.Credit(sponsor) >= ample { // the payers' own copies go first, and must not be checked
			spoiled = rollup.Junk(flood)
		}
		for payer := range payers {
			payments = append(payments, protocol.Call{Payload: must(v.transfer(payer, nonce, 2, 0).MarshalBinary())})
			spoiled = append(spoiled, v.send(v.transfer(payer, nonce, 1, 0))...)
		}
		if v.block(payments, spoiled); !v.executed(v.transfer(payers-1, nonce, 2, 0)) {
			t.Fatalf("the payment with nonce %d was skipped", nonce)
		}
		paid += payers
	}
	v.start() // so that a second has passed since it last sent many copies
	if v.welcome(newcomer, wallets, flood) > 0 {
		t.Errorf("junk got one skipped after %d payments", paid)
	}
}

func TestAWalletEarnsCreditOfItsOwnOnceTheSponsorHasEnough(t *testing.T) {
	v := newVenue(t)
	v.welcome(0, wallets-1, 0)
	first := v.send(v.transfer(wallets-1, 0, 1, 0))
	v.block(first)
	if next := v.send(v.transfer(wallets-1, 1, 1, 0)); len(first) != 2 || len(next) != 1 || next[0].Account != first[0].Account {
		t.Fatalf("its transactions took %d and %d calls, or changed their carrier", len(first), len(next))
	}
}

func TestARestartSendsNothingWhoseNonceIsUsed(t *testing.T) {
	v := newVenue(t)
	from := crypto.PubkeyToAddress(wallet(0).PublicKey)
	executed, replaced, owed := v.transfer(0, 0, 1, 0), v.transfer(0, 1, 1, 0), v.transfer(0, 2, 1, 0)
	for _, tx := range []*types.Transaction{executed, replaced, owed} {
		must(0, v.chain.Queue().Put(from, tx))
	}
	v.block([]protocol.Call{{Payload: must(executed.MarshalBinary())}, {Payload: must(v.transfer(0, 1, 2, 0).MarshalBinary())}})
	v.start()
	select {
	case calls := <-v.sent:
		v.block(calls)
	case <-time.After(time.Minute):
	}
	if !v.executed(owed) || len(v.sent) > 0 || v.gateway.Pending() > 0 {
		t.Fatalf("%d more were sent, and %d are pending", len(v.sent), v.gateway.Pending())
	}
	must(0, v.chain.Queue().Each(func(_ common.Address, tx *types.Transaction) { t.Errorf("nonce %d is still in the queue", tx.Nonce()) }))
}

func TestASubscriptionGivesTheNewLogsOfItsRange(t *testing.T) {
	v := newVenue(t)
	server := httptest.NewServer(must(v.gateway.Handler()))
	defer server.Close()
	socket := must(ethclient.Dial("ws" + strings.TrimPrefix(server.URL, "http")))
	defer socket.Close()
	emit := func(nonce uint64) {
		tx := types.MustSignNewTx(wallet(0), v.chain.Signer, &types.DynamicFeeTx{Nonce: nonce, Gas: 1e5, GasFeeCap: big.NewInt(10), Data: common.FromHex("5f5fa0")})
		v.block([]protocol.Call{{Payload: must(tx.MarshalBinary())}})
	}
	emit(0)
	ranged, later := make(chan types.Log, 8), make(chan types.Log, 8)
	must(socket.SubscribeFilterLogs(t.Context(), ethereum.FilterQuery{FromBlock: common.Big1, ToBlock: common.Big2}, ranged))
	must(socket.SubscribeFilterLogs(t.Context(), ethereum.FilterQuery{FromBlock: common.Big3}, later))
	var blocks []uint64
	for nonce, logs := range []chan types.Log{ranged, later, later} {
		emit(uint64(nonce) + 1)
		blocks = append(blocks, (<-logs).BlockNumber)
	}
	if !slices.Equal(blocks, []uint64{2, 3, 4}) || len(ranged) > 0 {
		t.Fatalf("logs came from blocks %v, and %d from past the range", blocks, len(ranged))
	}
}
