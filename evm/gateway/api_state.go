package gateway

import (
	"cmp"
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
)

const maxSlots = 1024 // of one call

type stateAPI struct{ g *Gateway }

// read runs get on a private copy of the state after a block, by default the latest.
func read[T any](v view, at *rpc.BlockNumberOrHash, get func(*state.StateDB, *types.Header) (T, error)) (value T, err error) {
	header, err := v.needed(at)
	if err != nil {
		return value, err
	}
	err = v.chain.WithState(header, func(db *state.StateDB) (err error) {
		value, err = get(db, header)
		return err
	})
	return value, err
}

func (a stateAPI) GetBalance(address common.Address, at *rpc.BlockNumberOrHash) (*hexutil.U256, error) {
	return read(a.g.view, at, func(db *state.StateDB, _ *types.Header) (*hexutil.U256, error) {
		return (*hexutil.U256)(db.GetBalance(address)), nil
	})
}

func (a stateAPI) GetCode(address common.Address, at *rpc.BlockNumberOrHash) (hexutil.Bytes, error) {
	return read(a.g.view, at, func(db *state.StateDB, _ *types.Header) (hexutil.Bytes, error) { return db.GetCode(address), nil })
}

func (a stateAPI) GetStorageAt(address common.Address, s slot, at *rpc.BlockNumberOrHash) (common.Hash, error) {
	return read(a.g.view, at, func(db *state.StateDB, _ *types.Header) (common.Hash, error) { return db.GetState(address, s.key), nil })
}

func (a stateAPI) GetStorageValues(slots map[common.Address][]common.Hash, at *rpc.BlockNumberOrHash) (map[common.Address][]common.Hash, error) {
	count := 0
	for _, keys := range slots {
		count += len(keys)
	}
	if count == 0 || count > maxSlots {
		return nil, invalidParams{fmt.Errorf("ask for 1 to %d slots", maxSlots)}
	}
	return read(a.g.view, at, func(db *state.StateDB, _ *types.Header) (map[common.Address][]common.Hash, error) {
		for address, keys := range slots {
			for i, key := range keys {
				keys[i] = db.GetState(address, key)
			}
		}
		return slots, nil
	})
}

// Accounts is empty, since the gateway holds no user's key.
func (stateAPI) Accounts() []common.Address { return []common.Address{} }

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
		count, err = read(a.g.view, at, func(db *state.StateDB, _ *types.Header) (hexutil.Uint64, error) {
			return hexutil.Uint64(db.GetNonce(address)), nil
		})
		return err
	})
	return count, err
}
