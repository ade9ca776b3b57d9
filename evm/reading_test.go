package main

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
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
