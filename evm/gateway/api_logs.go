package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
)

const (
	maxLogBlocks, maxLogs = 10_000, 10_000
	maxTopics, maxValues  = 4, 1000 // of a filter
	logBytes              = 512     // of JSON, besides the data
	maxWatches            = 4096    // of up to 40 KiB each
)

// These have go-ethereum's words, which indexers look for.
var (
	errReversedRange = invalidParams{errors.New("invalid block range params")}
	errFutureRange   = invalidParams{errors.New("block range extends beyond current head block")}
	errUnknownBlock  = errors.New("unknown block")
	errNoFilter      = errors.New("filter not found")
)

type logAPI struct {
	view
	// watches have no timeout, since ethers polls only after a block, and an idle chain makes none.
	watches *lru.Cache[rpc.ID, *watch]
	adding  *sync.Mutex
}

func newLogAPI(v view) logAPI {
	return logAPI{v, lru.NewCache[rpc.ID, *watch](maxWatches), new(sync.Mutex)}
}

// anyOf is one value or a list of them. An empty one matches all, and so does one that holds a null.
type anyOf[T interface {
	comparable
	Bytes() []byte
}] []T

func (a *anyOf[T]) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		text = slices.Concat([]byte("["), text, []byte("]"))
	}
	var values []*T
	if err := json.Unmarshal(text, &values); err != nil || slices.Contains(values, nil) {
		return err
	}
	for _, value := range values {
		*a = append(*a, *value)
	}
	return nil
}

func (a anyOf[T]) has(value T) bool { return len(a) == 0 || slices.Contains(a, value) }

func (a anyOf[T]) mayBeIn(bloom types.Bloom) bool {
	return len(a) == 0 || slices.ContainsFunc(a, func(value T) bool { return bloom.Test(value.Bytes()) })
}

type logFilter struct {
	BlockHash          *common.Hash
	FromBlock, ToBlock *rpc.BlockNumber
	Address            anyOf[common.Address]
	Topics             []anyOf[common.Hash]
}

func (f *logFilter) matches(log *types.Log) bool {
	return f.Address.has(log.Address) && len(log.Topics) >= len(f.Topics) &&
		slices.EqualFunc(f.Topics, log.Topics[:len(f.Topics)], anyOf[common.Hash].has)
}

func (f *logFilter) mayBeIn(bloom types.Bloom) bool {
	return bloom != (types.Bloom{}) && f.Address.mayBeIn(bloom) &&
		!slices.ContainsFunc(f.Topics, func(topic anyOf[common.Hash]) bool { return !topic.mayBeIn(bloom) })
}

func (f *logFilter) check() error {
	values := len(f.Address)
	for _, topic := range f.Topics {
		values += len(topic)
	}
	if len(f.Topics) > maxTopics || values > maxValues {
		return invalidParams{fmt.Errorf("a filter may have %d topics, and name %d values", maxTopics, maxValues)}
	}
	if f.BlockHash != nil && (f.FromBlock != nil || f.ToBlock != nil) {
		return invalidParams{errors.New("a filter may have a blockHash or a range of blocks, but not both")}
	}
	if numberOr(f.FromBlock, 0) > numberOr(f.ToBlock, math.MaxUint64) {
		return errReversedRange
	}
	return nil
}

// numberOr returns the block that a filter names, or latest if it names none.
func numberOr(number *rpc.BlockNumber, latest uint64) uint64 {
	if number == nil || isLatest(*number) {
		return latest
	}
	return uint64(max(*number, 0))
}

// head returns the number of the chain's last block. It needs the latest one, unless the filter ends within the chain.
func (a logAPI) head(filter *logFilter) (uint64, error) {
	behind := a.Behind()
	head := a.chain.CurrentHeader().Number.Uint64()
	if max(numberOr(filter.FromBlock, math.MaxUint64), numberOr(filter.ToBlock, math.MaxUint64)) <= head {
		return head, nil
	}
	return head, behind
}

// scan returns the matching logs of blocks first to next-1. It stops after the block in which they pass a limit.
func (a logAPI) scan(ctx context.Context, filter *logFilter, first, last uint64) (logs []*types.Log, next uint64, err error) {
	logs, size := []*types.Log{}, 0
	for next = first; next <= last && len(logs) <= maxLogs && size <= maxResponseBytes; next++ {
		header, err := a.chain.Header(next)
		if err != nil {
			return nil, first, err
		}
		if !filter.mayBeIn(header.Bloom) {
			continue
		}
		receipts, err := a.chain.Receipts(header)
		if err != nil {
			return nil, first, err
		}
		for _, receipt := range receipts {
			for _, log := range receipt.Logs {
				if filter.matches(log) {
					logs, size = append(logs, log), size+2*len(log.Data)
				}
			}
		}
		if err := coverAnswer(ctx, size+len(logs)*logBytes); err != nil {
			return nil, first, err
		}
	}
	return logs, next, nil
}

// blocks returns the range that a filter names, if the chain has all of it.
func (a logAPI) blocks(filter *logFilter) (first, last uint64, err error) {
	if filter.BlockHash != nil {
		header, err := a.byHash(*filter.BlockHash)
		if header == nil || err != nil {
			return 0, 0, cmp.Or(err, errUnknownBlock)
		}
		return header.Number.Uint64(), header.Number.Uint64(), nil
	}
	head, err := a.head(filter)
	switch first, last = numberOr(filter.FromBlock, head), numberOr(filter.ToBlock, head); {
	case err != nil:
	case max(first, last) > head:
		err = errFutureRange
	case first > last:
		err = errReversedRange
	case last >= first+maxLogBlocks:
		err = fmt.Errorf("ask for at most %d blocks", maxLogBlocks)
	}
	return first, last, err
}

// GetLogs gives all the logs of a range, or an error. One block is always given, since its gas limits its logs.
func (a logAPI) GetLogs(ctx context.Context, filter logFilter) ([]*types.Log, error) {
	if err := filter.check(); err != nil {
		return nil, err
	}
	first, last, err := a.blocks(&filter)
	if err != nil {
		return nil, err
	}
	logs, next, err := a.scan(ctx, &filter, first, last)
	if err == nil && next <= last {
		return nil, fmt.Errorf("over %d logs or %d bytes match: ask for fewer blocks", maxLogs, maxResponseBytes)
	}
	return logs, err
}
