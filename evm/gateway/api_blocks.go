package gateway

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"tidewater/evm/rollup"
)

const maxFeeBlocks, maxFeePercentiles = 1024, 100

// isLatest is true of every tag but "earliest", since each block is final.
func isLatest(number rpc.BlockNumber) bool { return number < 0 && number != rpc.EarliestBlockNumber }

func headerAt(chain *rollup.Chain, number rpc.BlockNumber) *types.Header {
	if isLatest(number) {
		return chain.CurrentHeader()
	}
	return chain.GetHeaderByNumber(uint64(max(number, 0)))
}

type blockAPI struct{ chain *rollup.Chain }

//revive:disable-next-line:var-naming The name is that of the call.
func (a blockAPI) ChainId() *hexutil.Big     { return (*hexutil.Big)(a.chain.Config().ChainID) }
func (a blockAPI) BlockNumber() *hexutil.Big { return (*hexutil.Big)(a.chain.CurrentHeader().Number) }
func (a blockAPI) GasPrice() *hexutil.Big    { return (*hexutil.Big)(a.chain.CurrentHeader().BaseFee) }

// MaxPriorityFeePerGas is zero, since a tip buys no earlier position.
func (blockAPI) MaxPriorityFeePerGas() hexutil.Uint { return 0 }

// FeeHistory advises no tip either.
func (a blockAPI) FeeHistory(count math.HexOrDecimal64, newest rpc.BlockNumber, percentiles *[]float64) (object, error) {
	header := headerAt(a.chain, newest)
	if header == nil {
		return nil, errors.New("header not found")
	}
	end := header.Number.Uint64() + 1
	used := make([]float64, min(uint64(count), end, maxFeeBlocks))
	oldest := end - uint64(len(used))
	for i := range used {
		used[i] = float64(a.chain.GetHeaderByNumber(oldest+uint64(i)).GasUsed) / rollup.GasLimit
	}
	history := object{"oldestBlock": hexutil.Uint64(oldest), "gasUsedRatio": used, "baseFeePerGas": slices.Repeat([]*hexutil.Big{a.GasPrice()}, len(used)+1)}
	if percentiles != nil {
		if len(*percentiles) > maxFeePercentiles {
			return nil, fmt.Errorf("ask for at most %d percentiles", maxFeePercentiles)
		}
		history["reward"] = slices.Repeat([][]hexutil.Uint{make([]hexutil.Uint, len(*percentiles))}, len(used))
	}
	return history, nil
}

func (a blockAPI) GetBlockByNumber(number rpc.BlockNumber, full bool) (object, error) {
	return a.block(headerAt(a.chain, number), full)
}

func (a blockAPI) GetBlockByHash(hash common.Hash, full bool) (object, error) {
	return a.block(a.chain.GetHeaderByHash(hash), full)
}

func (a blockAPI) block(header *types.Header, full bool) (_ object, err error) {
	if header == nil {
		return nil, nil
	}
	block := rawdb.ReadBlock(a.chain.DB, header.Hash(), header.Number.Uint64())
	txs := make([]any, len(block.Transactions()))
	for i, tx := range block.Transactions() {
		if !full {
			txs[i] = tx.Hash()
		} else if txs[i], err = describe(a.chain, tx, header, uint64(i)); err != nil {
			return nil, err
		}
	}
	return extend(header, object{"transactions": txs, "size": hexutil.Uint64(block.Size()), "uncles": []any{}, "withdrawals": []any{}})
}
