package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"tidewater/evm/rollup"
)

const maxFeeBlocks, maxFeePercentiles = 1024, 100

var errFutureFees = errors.New("request beyond head block")

type blockAPI struct{ view }

//revive:disable-next-line:var-naming The name is that of the call.
func (a blockAPI) ChainId() *hexutil.Big  { return (*hexutil.Big)(a.chain.Config().ChainID) }
func (a blockAPI) GasPrice() *hexutil.Big { return (*hexutil.Big)(a.chain.CurrentHeader().BaseFee) }

func (a blockAPI) BaseFee() *hexutil.Big { return a.GasPrice() }

// BlobBaseFee is the least that Ethereum has, since no block holds a blob.
func (blockAPI) BlobBaseFee() hexutil.Uint { return params.BlobTxMinBlobGasprice }

// BlockNumber stands still while the gateway is behind. An error would end a program that uses
// ethers, and so would the refusal of the calls that ethers makes whenever the number rises.
func (a blockAPI) BlockNumber() hexutil.Uint64 {
	if header, err := a.latest(); err == nil {
		return hexutil.Uint64(header.Number.Uint64())
	}
	return hexutil.Uint64(a.announced.Load())
}

// Syncing is false while the gateway is current. Otherwise it cannot know the highest block, and gives the next.
func (a blockAPI) Syncing() any {
	if a.Behind() == nil {
		return false
	}
	number := hexutil.Uint64(a.chain.CurrentHeader().Number.Uint64())
	return object{"startingBlock": number, "currentBlock": number, "highestBlock": number + 1}
}

// MaxPriorityFeePerGas is zero, since a tip buys no earlier position.
func (blockAPI) MaxPriorityFeePerGas() hexutil.Uint { return 0 }

// FeeHistory advises no tip either.
func (a blockAPI) FeeHistory(count math.HexOrDecimal64, newest rpc.BlockNumber, percentiles *[]float64) (object, error) {
	if count == 0 {
		return object{"oldestBlock": hexutil.Uint(0), "gasUsedRatio": nil}, nil
	}
	header, err := a.byNumber(newest)
	if header == nil || err != nil {
		return nil, cmp.Or(err, errFutureFees)
	}
	end := header.Number.Uint64() + 1
	used := make([]float64, min(uint64(count), end, maxFeeBlocks))
	oldest := end - uint64(len(used))
	for i := range used {
		if header, err = a.chain.Header(oldest + uint64(i)); err != nil {
			return nil, err
		}
		used[i] = float64(header.GasUsed) / rollup.GasLimit
	}
	history := object{"oldestBlock": hexutil.Uint64(oldest), "gasUsedRatio": used, "baseFeePerGas": slices.Repeat([]*hexutil.Big{a.GasPrice()}, len(used)+1),
		"blobGasUsedRatio": make([]float64, len(used)), "baseFeePerBlobGas": slices.Repeat([]hexutil.Uint{a.BlobBaseFee()}, len(used)+1)}
	if percentiles != nil && len(*percentiles) > 0 {
		if len(*percentiles) > maxFeePercentiles {
			return nil, fmt.Errorf("ask for at most %d percentiles", maxFeePercentiles)
		}
		history["reward"] = slices.Repeat([][]hexutil.Uint{make([]hexutil.Uint, len(*percentiles))}, len(used))
	}
	return history, nil
}

// ofBlock answers about the block that find gives for key, or with null if there is none.
func ofBlock[K, T any](a blockAPI, find func(K) (*types.Header, error), key K, answer func(*types.Block) (T, error)) (null T, err error) {
	header, err := find(key)
	if header == nil || err != nil {
		return null, err
	}
	block, err := a.chain.Block(header)
	if err != nil {
		return null, err
	}
	return answer(block)
}

func (a blockAPI) GetBlockByNumber(ctx context.Context, number rpc.BlockNumber, full bool) (object, error) {
	return ofBlock(a, a.byNumber, number, a.contents(ctx, full))
}

func (a blockAPI) GetBlockByHash(ctx context.Context, hash common.Hash, full bool) (object, error) {
	return ofBlock(a, a.byHash, hash, a.contents(ctx, full))
}

func (a blockAPI) GetHeaderByNumber(number rpc.BlockNumber) (object, error) {
	return ofBlock(a, a.byNumber, number, headerOf)
}

func (a blockAPI) GetHeaderByHash(hash common.Hash) (object, error) {
	return ofBlock(a, a.byHash, hash, headerOf)
}

func headerOf(block *types.Block) (object, error) { return extend(block.Header(), nil) }

func (a blockAPI) GetUncleCountByBlockNumber(number rpc.BlockNumber) (*hexutil.Uint, error) {
	return ofBlock(a, a.byNumber, number, countUncles)
}

func (a blockAPI) GetUncleCountByBlockHash(hash common.Hash) (*hexutil.Uint, error) {
	return ofBlock(a, a.byHash, hash, countUncles)
}

func countUncles(*types.Block) (*hexutil.Uint, error) { return new(hexutil.Uint), nil }

// No block has an uncle.
func (blockAPI) GetUncleByBlockNumberAndIndex(rpc.BlockNumber, hexutil.Uint) object { return nil }
func (blockAPI) GetUncleByBlockHashAndIndex(common.Hash, hexutil.Uint) object       { return nil }

func (a blockAPI) contents(ctx context.Context, full bool) func(*types.Block) (object, error) {
	return func(block *types.Block) (_ object, err error) {
		if full {
			if err := coverTransactions(ctx, block.Transactions()...); err != nil {
				return nil, err
			}
		}
		header, txs := block.Header(), make([]any, len(block.Transactions()))
		for i, tx := range block.Transactions() {
			if !full {
				txs[i] = tx.Hash()
			} else if txs[i], err = describe(a.chain, tx, header, uint64(i)); err != nil {
				return nil, err
			}
		}
		return extend(header, object{"transactions": txs, "size": hexutil.Uint64(block.Size()), "uncles": []any{}, "withdrawals": []any{}})
	}
}

func (a blockAPI) GetBlockTransactionCountByNumber(number rpc.BlockNumber) (*hexutil.Uint, error) {
	return ofBlock(a, a.byNumber, number, countTransactions)
}

func (a blockAPI) GetBlockTransactionCountByHash(hash common.Hash) (*hexutil.Uint, error) {
	return ofBlock(a, a.byHash, hash, countTransactions)
}

func countTransactions(block *types.Block) (*hexutil.Uint, error) {
	return new(hexutil.Uint(len(block.Transactions()))), nil
}

func (a blockAPI) GetTransactionByBlockNumberAndIndex(number rpc.BlockNumber, index hexutil.Uint64) (object, error) {
	return ofBlock(a, a.byNumber, number, a.transactionAt(uint64(index)))
}

func (a blockAPI) GetTransactionByBlockHashAndIndex(hash common.Hash, index hexutil.Uint64) (object, error) {
	return ofBlock(a, a.byHash, hash, a.transactionAt(uint64(index)))
}

func (a blockAPI) transactionAt(index uint64) func(*types.Block) (object, error) {
	return func(block *types.Block) (object, error) {
		if index >= uint64(len(block.Transactions())) {
			return nil, nil
		}
		return describe(a.chain, block.Transactions()[index], block.Header(), index)
	}
}

func (a blockAPI) GetRawTransactionByBlockNumberAndIndex(number rpc.BlockNumber, index hexutil.Uint64) (hexutil.Bytes, error) {
	return ofBlock(a, a.byNumber, number, bytesAt(uint64(index)))
}

func (a blockAPI) GetRawTransactionByBlockHashAndIndex(hash common.Hash, index hexutil.Uint64) (hexutil.Bytes, error) {
	return ofBlock(a, a.byHash, hash, bytesAt(uint64(index)))
}

func bytesAt(index uint64) func(*types.Block) (hexutil.Bytes, error) {
	return func(block *types.Block) (hexutil.Bytes, error) {
		if index >= uint64(len(block.Transactions())) {
			return nil, nil
		}
		return block.Transactions()[index].MarshalBinary()
	}
}

func (a blockAPI) GetBlockReceipts(ctx context.Context, at rpc.BlockNumberOrHash) ([]object, error) {
	return ofBlock(a, a.byEither, &at, func(block *types.Block) ([]object, error) {
		receipts, err := a.chain.Receipts(block.Header())
		err = cmp.Or(err, coverReceipts(ctx, receipts...))
		all := make([]object, len(receipts))
		for i := 0; i < len(all) && err == nil; i++ {
			all[i], err = describeReceipt(a.chain, block.Transactions()[i], receipts[i])
		}
		return all, err
	})
}
