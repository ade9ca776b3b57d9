package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// maxCallGas is go-ethereum's default. It is above a transaction's limit, as a call that only reads may be.
const maxCallGas = 50_000_000

// callArgs is a call to simulate. Its gas is free unless it names a price.
type callArgs struct {
	ChainID                                      *hexutil.Big
	From, To                                     *common.Address
	Gas                                          *hexutil.Uint64
	GasPrice, MaxFeePerGas, MaxPriorityFeePerGas *hexutil.U256
	Value                                        *hexutil.U256
	Data, Input                                  *hexutil.Bytes
	AccessList                                   types.AccessList
	AuthorizationList                            []types.SetCodeAuthorization
	BlobVersionedHashes                          []common.Hash
	MaxFeePerBlobGas                             *hexutil.U256
}

// firstOf returns the first number that is given, or zero.
func firstOf(numbers ...*hexutil.U256) *uint256.Int {
	return (*uint256.Int)(cmp.Or(cmp.Or(numbers...), new(hexutil.U256)))
}

// message prices the call as the block of header would.
func (c callArgs) message(config *params.ChainConfig, header *types.Header) (*core.Message, error) {
	switch {
	case c.GasPrice != nil && cmp.Or(c.MaxFeePerGas, c.MaxPriorityFeePerGas) != nil:
		return nil, errors.New("both gasPrice and (maxFeePerGas or maxPriorityFeePerGas) specified")
	case c.ChainID != nil && c.ChainID.ToInt().Cmp(config.ChainID) != 0:
		return nil, fmt.Errorf("chainId does not match node's (have=%v, want=%v)", c.ChainID.ToInt(), config.ChainID)
	case c.BlobVersionedHashes != nil || !firstOf(c.MaxFeePerBlobGas).IsZero():
		return nil, fmt.Errorf("%w: the rollup takes no blobs", types.ErrTxTypeNotSupported)
	}
	message := &core.Message{
		From: *cmp.Or(c.From, new(common.Address)), To: c.To, GasLimit: maxCallGas, Value: firstOf(c.Value), Data: *cmp.Or(c.Input, c.Data, new(hexutil.Bytes)),
		GasFeeCap: firstOf(c.GasPrice, c.MaxFeePerGas), GasTipCap: firstOf(c.GasPrice, c.MaxPriorityFeePerGas),
		AccessList: c.AccessList, SetCodeAuthorizations: c.AuthorizationList,
	}
	if c.Gas != nil {
		message.GasLimit = min(uint64(*c.Gas), maxCallGas)
	}
	price, overflow := new(uint256.Int).AddOverflow(uint256.MustFromBig(header.BaseFee), message.GasTipCap)
	if message.GasPrice = price; overflow || price.Gt(message.GasFeeCap) {
		message.GasPrice = message.GasFeeCap
	}
	return message.SkipNonceCheck().SkipEOACheck().SkipGasLimitCapCheck(), nil
}

// stateOverrides change accounts for one simulation.
type stateOverrides map[common.Address]struct {
	Nonce                   *hexutil.Uint64
	Code                    *hexutil.Bytes
	Balance                 *hexutil.U256
	State, StateDiff        map[common.Hash]common.Hash
	MovePrecompileToAddress *common.Address
}

// apply also moves precompiles, and takes away those that are overridden.
func (o stateOverrides) apply(db *state.StateDB, precompiles vm.PrecompiledContracts) error {
	moved := vm.PrecompiledContracts{}
	for address, account := range o {
		if to := account.MovePrecompileToAddress; to != nil {
			if precompiles[address] == nil {
				return fmt.Errorf("account %v is not a precompile", address)
			}
			if _, overridden := o[*to]; overridden || moved[*to] != nil {
				return fmt.Errorf("account %v is already overridden", to)
			}
			moved[*to] = precompiles[address]
		}
		delete(precompiles, address)
		if account.State != nil && account.StateDiff != nil {
			return fmt.Errorf("account %v has both 'state' and 'stateDiff'", address)
		} else if account.State != nil {
			db.SetStorage(address, account.State)
		}
		for slot, value := range account.StateDiff {
			db.SetState(address, slot, value)
		}
		if account.Nonce != nil {
			db.SetNonce(address, uint64(*account.Nonce), tracing.NonceChangeUnspecified)
		}
		if account.Code != nil {
			db.SetCode(address, *account.Code, tracing.CodeChangeUnspecified)
		}
		if account.Balance != nil {
			db.SetBalance(address, (*uint256.Int)(account.Balance), tracing.BalanceChangeUnspecified)
		}
	}
	maps.Copy(precompiles, moved)
	db.Finalise(params.Rules{}) // so that the call is charged as if a transaction before it had made the changes
	return nil
}

// blockOverrides change the block for one simulation.
type blockOverrides struct {
	Number, Time, GasLimit     *hexutil.Uint64
	FeeRecipient               *common.Address
	PrevRandao                 *common.Hash
	BaseFeePerGas, BlobBaseFee *hexutil.U256
}

func (o blockOverrides) apply(header *types.Header) *types.Header {
	header = types.CopyHeader(header)
	header.Number = new(big.Int).SetUint64(*cmp.Or((*uint64)(o.Number), new(header.Number.Uint64())))
	header.Time, header.GasLimit = *cmp.Or((*uint64)(o.Time), &header.Time), *cmp.Or((*uint64)(o.GasLimit), &header.GasLimit)
	header.Coinbase, header.MixDigest = *cmp.Or(o.FeeRecipient, &header.Coinbase), *cmp.Or(o.PrevRandao, &header.MixDigest)
	if o.BaseFeePerGas != nil {
		header.BaseFee = firstOf(o.BaseFeePerGas).ToBig()
	}
	return header
}
