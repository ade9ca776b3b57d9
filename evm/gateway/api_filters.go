package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
)

// watch is an installed filter.
type watch struct {
	filter *logFilter // nil for one of blocks
	source netip.Addr
	// since keeps old logs from a filter for new ones, if it was made while the gateway was behind.
	since int64

	mu   sync.Mutex
	next uint64 // the first block that it has not reported
}

// NewFilter is what contract.on of ethers needs. Without it, ethers repeats an event for each block of one poll.
func (a logAPI) NewFilter(ctx context.Context, filter logFilter) (rpc.ID, error) {
	w, err := a.watchLogs(filter)
	if err != nil {
		return "", err
	}
	return a.add(ctx, w), nil
}

func (a logAPI) NewBlockFilter(ctx context.Context) rpc.ID {
	return a.add(ctx, &watch{next: a.chain.CurrentHeader().Number.Uint64() + 1})
}

// watchLogs begins with the next block at the earliest. Older logs are for eth_getFilterLogs.
func (a logAPI) watchLogs(filter logFilter) (*watch, error) {
	if filter.BlockHash != nil {
		return nil, invalidParams{errors.New("only eth_getLogs takes a blockHash")}
	}
	w := &watch{filter: &filter, next: max(numberOr(filter.FromBlock, 0), a.chain.CurrentHeader().Number.Uint64()+1)}
	if (filter.FromBlock == nil || isLatest(*filter.FromBlock)) && a.Behind() != nil {
		w.since = a.clock().Time().Add(-MaxLag).Unix()
	}
	return w, filter.check()
}

// add installs a watch. If there is no room, the address that has most gives up the one that it has left for longest.
func (a logAPI) add(ctx context.Context, w *watch) rpc.ID {
	w.source = sourceOf(ctx)
	a.adding.Lock()
	defer a.adding.Unlock()
	if a.watches.Len() >= maxWatches {
		counts, oldest, heaviest := map[netip.Addr]int{}, map[netip.Addr]rpc.ID{}, w.source
		for _, other := range a.watches.Keys() { // oldest first
			if known, ok := a.watches.Peek(other); ok {
				oldest[known.source] = cmp.Or(oldest[known.source], other)
				if counts[known.source]++; counts[known.source] > counts[heaviest] {
					heaviest = known.source
				}
			}
		}
		a.watches.Remove(oldest[heaviest])
	}
	id := rpc.NewID()
	a.watches.Add(id, w)
	return id
}

// GetFilterChanges gives each log or block once. What exceeds the limits of eth_getLogs is left for the next call,
// and so is what a gateway that is behind lacks. After an error, viem would begin again from the latest block.
func (a logAPI) GetFilterChanges(ctx context.Context, id rpc.ID) (any, error) {
	w, ok := a.watches.Get(id)
	if !ok {
		return nil, errNoFilter
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if b, ok := ctx.Value(batchKey{}).(*batch); ok {
		first := w.next
		b.undo = append(b.undo, func() { w.rewind(first) })
	}
	if w.filter == nil {
		return a.newBlocks(w)
	}
	return a.newLogs(ctx, w, w.next+maxLogBlocks-1)
}

func (a logAPI) newBlocks(w *watch) ([]common.Hash, error) {
	hashes := []common.Hash{}
	for head := a.chain.CurrentHeader().Number.Uint64(); w.next <= head && len(hashes) < maxLogBlocks; w.next++ {
		header, err := a.chain.Header(w.next)
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, header.Hash())
	}
	return hashes, nil
}

func (a logAPI) newLogs(ctx context.Context, w *watch, last uint64) (logs []*types.Log, err error) {
	head := a.chain.CurrentHeader().Number.Uint64()
	logs, w.next, err = a.scan(ctx, w.filter, w.next, min(numberOr(w.filter.ToBlock, head), head, last))
	return slices.DeleteFunc(logs, func(log *types.Log) bool { return int64(log.BlockTimestamp) < w.since }), err
}

func (w *watch) rewind(to uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.next = min(w.next, to)
}

func (a logAPI) GetFilterLogs(ctx context.Context, id rpc.ID) ([]*types.Log, error) {
	w, ok := a.watches.Get(id)
	if !ok || w.filter == nil {
		return nil, errNoFilter
	}
	return a.GetLogs(ctx, *w.filter)
}

func (a logAPI) UninstallFilter(id rpc.ID) bool { return a.watches.Remove(id) }
