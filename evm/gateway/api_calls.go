package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/gasestimator"
	"github.com/ethereum/go-ethereum/eth/tracers/logger"
	"github.com/ethereum/go-ethereum/rpc"

	"tidewater/evm/rollup"
)

// errAborted has go-ethereum's words.
var errAborted = fmt.Errorf("execution aborted (timeout = %v)", longestWait)

// callAPI runs the EVM for wallets.
type callAPI struct{ g *Gateway }

// question is what a wallet asks to have simulated.
type question struct {
	call     callArgs
	at       *rpc.BlockNumberOrHash
	accounts *stateOverrides
	block    *blockOverrides
	// next gives it the number of the block that a transaction would be in, if at is the latest.
	next bool
}

// simulation is a question that is ready to run.
type simulation struct {
	chain       *rollup.Chain
	db          *state.StateDB
	header      *types.Header
	message     *core.Message
	precompiles vm.PrecompiledContracts
	blobBaseFee *big.Int // unless overridden, nil
}

func (a callAPI) prepare(q question, db *state.StateDB, header *types.Header) (_ *simulation, err error) {
	if namesLatest(q.at) {
		header = types.CopyHeader(header)
		if q.next {
			header.ParentHash = header.Hash()
			header.Number.Add(header.Number, common.Big1)
		}
		header.Time = max(header.Time, uint64(a.g.clock().Time().Unix())) // an idle chain makes no blocks
	}
	block, config := cmp.Or(q.block, new(blockOverrides)), a.g.chain.Config()
	s := &simulation{chain: a.g.chain, db: db, header: block.apply(header)}
	if block.BlobBaseFee != nil {
		s.blobBaseFee = firstOf(block.BlobBaseFee).ToBig()
	}
	s.precompiles = vm.ActivePrecompiledContracts(config.Rules(s.header.Number, true, s.header.Time))
	if s.message, err = q.call.message(config, s.header); err == nil && q.accounts != nil {
		err = q.accounts.apply(db, s.precompiles)
	}
	return s, err
}

// simulate limits how many callers run the EVM at once, and for how long.
func simulate[T any](ctx context.Context, a callAPI, q question, run func(context.Context, *simulation) (T, error)) (value T, err error) {
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	work := func() error {
		if a.g.simulating.Acquire(ctx, 1) != nil {
			return errBusy
		}
		defer a.g.simulating.Release(1)
		value, err = read(a.g.view, q.at, func(db *state.StateDB, header *types.Header) (none T, err error) {
			s, err := a.prepare(q, db, header)
			if err != nil {
				return none, err
			}
			answer, err := run(ctx, s)
			if ctx.Err() != nil { // an EVM that is cancelled stops as if the call had ended
				return none, errAborted
			}
			return answer, err
		})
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

// ancestors is for a header whose number may be overridden. A parent that it then lacks is no damage to the chain.
type ancestors struct {
	core.ChainContext
	chain *rollup.Chain
}

func (a ancestors) GetHeader(hash common.Hash, number uint64) *types.Header {
	if header, _ := a.chain.Header(number); header != nil && header.Hash() == hash { // the chain remembers a failure
		return header
	}
	return nil
}

func (s *simulation) ancestors() core.ChainContext { return ancestors{s.chain.Ancestors(), s.chain} }

func (s *simulation) execute(ctx context.Context, db *state.StateDB, tracer *tracing.Hooks) (*core.ExecutionResult, error) {
	block := core.NewEVMBlockContext(s.header, s.ancestors(), nil)
	block.BlobBaseFee = cmp.Or(s.blobBaseFee, block.BlobBaseFee)
	if s.message.GasPrice.IsZero() { // contracts rely on a price that is at least the base fee
		block.BaseFee = new(big.Int)
	}
	evm := vm.NewEVM(block, db, s.chain.Config(), vm.Config{NoBaseFee: true, Tracer: tracer})
	evm.SetPrecompiles(s.precompiles)
	stop := context.AfterFunc(ctx, evm.Cancel)
	result, err := core.ApplyMessage(evm, s.message, nil)
	if stop() {
		evm.Release()
	}
	return result, cmp.Or(db.Error(), err)
}

func (a callAPI) Call(ctx context.Context, call callArgs, at *rpc.BlockNumberOrHash, accounts *stateOverrides, block *blockOverrides) (hexutil.Bytes, error) {
	return simulate(ctx, a, question{call, at, accounts, block, isPending(at)}, func(ctx context.Context, s *simulation) (hexutil.Bytes, error) {
		result, err := s.execute(ctx, s.db, nil)
		if err == nil { // now, since the result may have to wait for its turn
			err = coverAnswer(ctx, 2*len(result.ReturnData))
		}
		if err != nil {
			return nil, err
		}
		return result.Return(), explain(result.Err, result.Revert())
	})
}

func (a callAPI) EstimateGas(ctx context.Context, call callArgs, at *rpc.BlockNumberOrHash, accounts *stateOverrides, block *blockOverrides) (hexutil.Uint64, error) {
	return simulate(ctx, a, question{call, at, accounts, block, true}, func(ctx context.Context, s *simulation) (hexutil.Uint64, error) {
		options := &gasestimator.Options{Config: s.chain.Config(), Chain: s.ancestors(), Header: s.header, State: s.db, BlobBaseFee: s.blobBaseFee, ErrorRatio: 0.015}
		gas, revert, err := gasestimator.Estimate(ctx, s.message, options, maxCallGas)
		if err := coverAnswer(ctx, 2*len(revert)); err != nil {
			return 0, err
		}
		return hexutil.Uint64(gas), explain(err, revert)
	})
}

// CreateAccessList runs the call with the list so far until that stops growing, since a list changes what gas is left.
func (a callAPI) CreateAccessList(ctx context.Context, call callArgs, at *rpc.BlockNumberOrHash, accounts *stateOverrides) (object, error) {
	return simulate(ctx, a, question{call, at, accounts, nil, true}, func(ctx context.Context, s *simulation) (object, error) {
		warm := s.warmAccounts()
		for known := logger.NewAccessListTracer(call.AccessList, warm); ; {
			s.message.AccessList = known.AccessList()
			found := logger.NewAccessListTracer(s.message.AccessList, warm)
			result, err := s.execute(ctx, s.db.Copy(), found.Hooks())
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return nil, err
			}
			if !found.Equal(known) {
				known = found
				continue
			}
			answer := object{"accessList": s.message.AccessList, "gasUsed": hexutil.Uint64(result.UsedGas)}
			if result.Err != nil {
				answer["error"] = result.Err.Error()
			}
			return answer, nil
		}
	})
}

// warmAccounts returns those that the call touches cheaply with no list.
func (s *simulation) warmAccounts() map[common.Address]struct{} {
	from := s.message.From
	warm := map[common.Address]struct{}{from: {}, *cmp.Or(s.message.To, new(crypto.CreateAddress(from, s.db.GetNonce(from)))): {}}
	for address := range s.precompiles {
		warm[address] = struct{}{}
	}
	for _, authorization := range s.message.SetCodeAuthorizations {
		if authority, err := authorization.Authority(); err == nil && (authorization.ChainID.IsZero() || authorization.ChainID.CmpBig(s.chain.Config().ChainID) == 0) {
			warm[authority] = struct{}{}
		}
	}
	return warm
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
