package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"tidewater/evm/rollup"
)

const (
	maxLogBlocks, maxLogs = 10_000, 10_000
	maxTopics, maxValues  = 4, 1000 // of a filter
	maxWatches            = 4096    // of up to 40 KiB each
)

type logAPI struct {
	chain *rollup.Chain
	// watches have no timeout, since ethers polls only after a block, and an idle chain makes none.
	watches *lru.Cache[rpc.ID, *watch]
}

func newLogAPI(chain *rollup.Chain) logAPI {
	return logAPI{chain, lru.NewCache[rpc.ID, *watch](maxWatches)}
}

// watch is an installed filter.
type watch struct {
	filter logFilter

	mu   sync.Mutex
	next uint64 // the first block that it has not reported
}

// anyOf is one value or a list of them. An empty one matches all.
type anyOf[T interface {
	comparable
	Bytes() []byte
}] []T

func (a *anyOf[T]) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		text = slices.Concat([]byte("["), text, []byte("]"))
	}
	return json.Unmarshal(text, (*[]T)(a))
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

func (f *logFilter) check() error {
	values := len(f.Address)
	for _, topic := range f.Topics {
		values += len(topic)
	}
	if len(f.Topics) > maxTopics || values > maxValues {
		return fmt.Errorf("a filter may have %d topics, and name %d values", maxTopics, maxValues)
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

func (a logAPI) head() uint64 { return a.chain.CurrentHeader().Number.Uint64() }

// scan returns the matching logs of blocks first to next-1. full reports that
// the logs passed a limit, at which scan stops.
func (a logAPI) scan(filter *logFilter, first, last uint64) (logs []*types.Log, next uint64, full bool) {
	logs, size := []*types.Log{}, 0
	for next = first; next <= last && !full; next++ {
		header := a.chain.GetHeaderByNumber(next)
		if header.Bloom == (types.Bloom{}) || !filter.Address.mayBeIn(header.Bloom) {
			continue
		}
		for _, receipt := range rawdb.ReadReceipts(a.chain.DB, header.Hash(), next, header.Time, a.chain.Config()) {
			for _, log := range receipt.Logs {
				if filter.matches(log) {
					logs, size = append(logs, log), size+2*len(log.Data)
				}
			}
		}
		full = len(logs) > maxLogs || size > maxResponseBytes
	}
	return logs, next, full
}

func (a logAPI) GetLogs(filter logFilter) ([]*types.Log, error) {
	if err := filter.check(); err != nil {
		return nil, err
	}
	head := a.head()
	first, last := numberOr(filter.FromBlock, head), min(numberOr(filter.ToBlock, head), head)
	if filter.BlockHash != nil {
		header := a.chain.GetHeaderByHash(*filter.BlockHash)
		if header == nil {
			return nil, errors.New("header not found")
		}
		first, last = header.Number.Uint64(), header.Number.Uint64()
	}
	if last >= first+maxLogBlocks {
		return nil, fmt.Errorf("ask for at most %d blocks", maxLogBlocks)
	}
	logs, _, full := a.scan(&filter, first, last)
	if full {
		return nil, fmt.Errorf("over %d logs or %d bytes match: ask for fewer blocks", maxLogs, maxResponseBytes)
	}
	return logs, nil
}

// NewFilter is what contract.on of ethers needs. Without it, ethers repeats an event for each block of one poll.
func (a logAPI) NewFilter(filter logFilter) (rpc.ID, error) {
	if filter.BlockHash != nil {
		return "", errors.New("only eth_getLogs takes a blockHash")
	}
	if err := filter.check(); err != nil {
		return "", err
	}
	id := rpc.NewID()
	a.watches.Add(id, &watch{filter: filter, next: numberOr(filter.FromBlock, a.head()+1)})
	return id, nil
}

// GetFilterChanges gives each log once. What exceeds the limits of eth_getLogs is left for the next call.
func (a logAPI) GetFilterChanges(id rpc.ID) (logs []*types.Log, err error) {
	w, ok := a.watches.Get(id)
	if !ok {
		return nil, errors.New("filter not found")
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	head := a.head()
	logs, w.next, _ = a.scan(&w.filter, w.next, min(numberOr(w.filter.ToBlock, head), head, w.next+maxLogBlocks-1))
	return logs, nil
}

func (a logAPI) UninstallFilter(id rpc.ID) bool { return a.watches.Remove(id) }
