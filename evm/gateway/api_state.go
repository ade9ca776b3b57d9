package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/eth/gasestimator"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/holiman/uint256"
)

type stateAPI struct{ g *Gateway }

// read runs get on a private copy of the state after a block, by default the latest.
func read[T any](a stateAPI, at *rpc.BlockNumberOrHash, get func(*state.StateDB, *types.Header) (T, error)) (value T, err error) {
	header, err := needed(a.g.byEither(at))
	if err != nil {
		return value, err
	}
	err = a.g.chain.WithState(header, func(db *state.StateDB) (err error) {
		value, err = get(db, header)
		return err
	})
	return value, err
}

func (a stateAPI) GetBalance(address common.Address, at *rpc.BlockNumberOrHash) (*hexutil.U256, error) {
	return read(a, at, func(db *state.StateDB, _ *types.Header) (*hexutil.U256, error) {
		return (*hexutil.U256)(db.GetBalance(address)), nil
	})
}

func (a stateAPI) GetCode(address common.Address, at *rpc.BlockNumberOrHash) (hexutil.Bytes, error) {
	return read(a, at, func(db *state.StateDB, _ *types.Header) (hexutil.Bytes, error) { return db.GetCode(address), nil })
}

func (a stateAPI) GetStorageAt(address common.Address, slot string, at *rpc.BlockNumberOrHash) (common.Hash, error) {
	var key common.Hash
	if err := key.UnmarshalText(fmt.Appendf(nil, "0x%064s", strings.TrimPrefix(slot, "0x"))); err != nil {
		return key, fmt.Errorf("invalid storage slot: %w", err)
	}
	return read(a, at, func(db *state.StateDB, _ *types.Header) (common.Hash, error) { return db.GetState(address, key), nil })
}

func namesLatest(at *rpc.BlockNumberOrHash) bool {
	return at == nil || at.BlockNumber != nil && isLatest(*at.BlockNumber)
}

func isPending(at *rpc.BlockNumberOrHash) bool {
	return at != nil && at.BlockNumber != nil && *at.BlockNumber == rpc.PendingBlockNumber
}

func (a stateAPI) GetTransactionCount(ctx context.Context, address common.Address, at *rpc.BlockNumberOrHash) (count hexutil.Uint64, err error) {
	if isPending(at) {
		behind := a.g.Behind()
		nonce, err := a.g.pendingNonce(address)
		return hexutil.Uint64(nonce), cmp.Or(err, behind)
	}
	err = outlastLag(ctx, namesLatest(at) && a.g.userAt(address) != nil, func() (err error) { // ethers asks for it while it waits
		count, err = read(a, at, func(db *state.StateDB, _ *types.Header) (hexutil.Uint64, error) {
			return hexutil.Uint64(db.GetNonce(address)), nil
		})
		return err
	})
	return count, err
}

// callArgs is a call to simulate. Its gas is free, so its prices are not read.
type callArgs struct {
	From              common.Address
	To                *common.Address
	Gas               *hexutil.Uint64
	Value             *hexutil.U256
	Data, Input       *hexutil.Bytes
	AccessList        types.AccessList
	AuthorizationList []types.SetCodeAuthorization
}

func (c callArgs) message() *core.Message {
	gas := uint64(*cmp.Or(c.Gas, new(hexutil.Uint64)))
	message := &core.Message{
		From: c.From, To: c.To, GasLimit: min(cmp.Or(gas, params.MaxTxGas), params.MaxTxGas),
		Value: (*uint256.Int)(cmp.Or(c.Value, new(hexutil.U256))), Data: *cmp.Or(c.Input, c.Data, new(hexutil.Bytes)),
		GasPrice: new(uint256.Int), GasFeeCap: new(uint256.Int), GasTipCap: new(uint256.Int),
		AccessList: c.AccessList, SetCodeAuthorizations: c.AuthorizationList,
	}
	return message.SkipNonceCheck().SkipEOACheck()
}

// upcoming returns the header to simulate on. An idle chain makes no blocks, so the latest one's time may be long past.
// With next, it also has the number of the block that a transaction would be in.
func (a stateAPI) upcoming(header *types.Header, at *rpc.BlockNumberOrHash, next bool) *types.Header {
	if namesLatest(at) {
		header = types.CopyHeader(header)
		if next {
			header.ParentHash = header.Hash()
			header.Number.Add(header.Number, common.Big1)
		}
		header.Time = max(header.Time, uint64(a.g.clock().Time().Unix()))
	}
	return header
}

// simulate is like read, but limits how many callers run the EVM at once.
func simulate[T any](ctx context.Context, a stateAPI, at *rpc.BlockNumberOrHash, run func(*state.StateDB, *types.Header) (T, error)) (value T, err error) {
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	work := func() error {
		if a.g.simulating.Acquire(ctx, 1) != nil {
			return errBusy
		}
		defer a.g.simulating.Release(1)
		value, err = read(a, at, run)
		return err
	}
	b, ok := ctx.Value(batchKey{}).(*batch)
	if !ok {
		err = work()
		return value, err
	}
	defer b.rest()()
	err = inLine(ctx, b.caller.simulations, work)
	return value, err
}

func (a stateAPI) Call(ctx context.Context, args callArgs, at *rpc.BlockNumberOrHash) (hexutil.Bytes, error) {
	return simulate(ctx, a, at, func(db *state.StateDB, header *types.Header) (hexutil.Bytes, error) {
		evm := vm.NewEVM(core.NewEVMBlockContext(a.upcoming(header, at, isPending(at)), a.g.chain.Ancestors(), nil), db, a.g.chain.Config(), vm.Config{NoBaseFee: true})
		defer evm.Release()
		result, err := core.ApplyMessage(evm, args.message(), core.NewGasPool(params.MaxTxGas))
		if err != nil {
			return nil, err
		}
		return result.Return(), explain(result.Err, result.Revert())
	})
}

func (a stateAPI) EstimateGas(ctx context.Context, args callArgs, at *rpc.BlockNumberOrHash) (hexutil.Uint64, error) {
	return simulate(ctx, a, at, func(db *state.StateDB, header *types.Header) (hexutil.Uint64, error) {
		options := &gasestimator.Options{Config: a.g.chain.Config(), Chain: a.g.chain.Ancestors(), Header: a.upcoming(header, at, true), State: db, ErrorRatio: 0.015}
		gas, revert, err := gasestimator.Estimate(ctx, args.message(), options, params.MaxTxGas)
		return hexutil.Uint64(gas), explain(err, revert)
	})
}

// revertError carries a contract's reason in the form that wallets decode.
type revertError struct {
	error
	data hexutil.Bytes
}

func (revertError) ErrorCode() int   { return 3 }
func (e revertError) ErrorData() any { return e.data }

func explain(err error, revert []byte) error {
	if !errors.Is(err, vm.ErrExecutionReverted) {
		return err
	}
	if reason, unpackErr := abi.UnpackRevert(revert); unpackErr == nil {
		err = fmt.Errorf("%w: %s", err, reason)
	}
	return revertError{err, revert}
}
