package main

import (
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater/evm/gateway"
	"tidewater/evm/rollup"
	settings "tidewater/internal/config"
)

func TestAnIndexerAndAWalletGetWhatTheyNeed(t *testing.T) {
	p, key, ctx := startLocalnet(t, t.TempDir()), must(crypto.HexToECDSA(testKeys[0][2:])), t.Context()
	from, nonce := crypto.PubkeyToAddress(key.PublicKey), uint64(0)
	send := func(to *common.Address, data []byte, gas uint64) *types.Receipt {
		tx := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(1337)),
			&types.DynamicFeeTx{Nonce: nonce, To: to, Data: data, Gas: gas, GasFeeCap: big.NewInt(1e6)})
		nonce = must(nonce+1, p.SendTransaction(ctx, tx))
		return must(p.TransactionReceipt(ctx, tx.Hash()))
	}
	deploy := func(code string) *common.Address {
		return &send(nil, common.FromHex(fmt.Sprintf("61%04x80600a5f395ff3%s", len(code)/2, code)), 1e6).ContractAddress
	}

	checkpoints := deploy("33435500") // slot[block.number] = msg.sender
	for range 2 {
		if gas := must(p.EstimateGas(ctx, ethereum.CallMsg{From: from, To: checkpoints})); send(checkpoints, nil, gas).Status != 1 {
			t.Errorf("a call ran out of the %d gas that was estimated", gas)
		}
	}

	const events = 10_001
	receipt := send(deploy("5f355b60075f5fa1600190038060025700"), common.BigToHash(big.NewInt(events)).Bytes(), 1e7)
	if logs, err := p.FilterLogs(ctx, ethereum.FilterQuery{FromBlock: receipt.BlockNumber, ToBlock: receipt.BlockNumber}); len(logs) != events {
		t.Errorf("a crowded block gives %d events: %v", len(logs), err)
	}
	receipt = send(checkpoints, nil, 1e6)
	if logs, err := p.FilterLogs(ctx, ethereum.FilterQuery{}); err == nil {
		t.Errorf("a range past the limit gives %d events", len(logs))
	}

	var receipts []*types.Receipt
	must(0, p.Client.Client().Call(&receipts, "eth_getBlockReceipts", receipt.BlockHash))
	if len(receipts) != 1 || receipts[0].TxHash != receipt.TxHash || must(p.TransactionCount(ctx, receipt.BlockHash)) != 1 ||
		must(p.TransactionInBlock(ctx, receipt.BlockHash, 0)).Hash() != receipt.TxHash {
		t.Error("a block does not give its one transaction and receipt")
	}
}

// stalledReader takes no answer until its test ends.
type stalledReader struct {
	*httptest.ResponseRecorder
	t      *testing.T
	status chan int
}

func (r stalledReader) Write(answer []byte) (int, error) {
	r.status <- r.Code
	<-r.t.Context().Done()
	return len(answer), nil
}

// Logs are in memory several times over while they become an answer.
func TestARangeOfLogsIsChargedForItsCopies(t *testing.T) {
	const logs, logBytes, copies, roomOfAnAddress = 8, 1 << 20, 4, 512 << 20
	dir := t.TempDir()
	p, key := startLocalnet(t, dir), must(crypto.HexToECDSA(testKeys[0][2:]))
	for nonce := range uint64(logs) {
		must(0, p.SendTransaction(t.Context(), types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(1337)),
			&types.DynamicFeeTx{Nonce: nonce, Data: common.FromHex(fmt.Sprintf("62%06x5fa0", logBytes)), Gas: 14e6, GasFeeCap: big.NewInt(1e6)})))
	}
	for must(p.NonceAt(t.Context(), crypto.PubkeyToAddress(key.PublicKey), nil)) < logs { // a slow send returns before its block
		time.Sleep(100 * time.Millisecond)
	}
	p.stop()
	chain := must(rollup.Open(dir+"/evm", must(readRollup(dir+"/rollup.json")), must(settings.ReadGenesis(dir+"/genesis.json")).Network()))
	defer chain.Close()
	head := chain.CurrentHeader()
	last := must(chain.Block(head)).Transactions()
	for call, logs := range map[string]int{
		fmt.Sprintf(`"eth_getLogs","params":[{"fromBlock":"0x1","toBlock":"%#x"}]`, head.Number): logs,
		fmt.Sprintf(`"eth_getBlockReceipts","params":["%#x"]`, head.Number):                      len(last),
		fmt.Sprintf(`"eth_getTransactionReceipt","params":["%v"]`, last[0].Hash()):               1,
	} {
		handler := must(must(gateway.New(t.Context(), gateway.Config{Chain: chain, Queue: chain.Queue(), Clock: chain.Time})).Handler())
		for held, statuses := 0, make(chan int); ; held++ {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":`+call+"}"))
			request.Header.Set("Content-Type", "application/json")
			go handler.ServeHTTP(stalledReader{httptest.NewRecorder(), t, statuses}, request)
			if status := <-statuses; status == http.StatusTooManyRequests && held > 0 {
				break
			} else if status != http.StatusOK || held >= roomOfAnAddress/(copies*logs*2*logBytes) {
				t.Errorf("beside %d answers, one more of %s gets the status %d", held, call, status)
				break
			}
		}
	}
}
