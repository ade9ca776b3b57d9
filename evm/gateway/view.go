package gateway

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"tidewater/evm/rollup"
	"tidewater/protocol"
)

// MaxLag is how old the chain may be and still count as the latest. It is above the 5 s for which a sound network may stall.
const MaxLag = 8 * time.Second

var (
	errBehind = fmt.Errorf("the gateway is over %v behind, or the network has stopped; try again later, or use another gateway", MaxLag)
	// These have go-ethereum's words, which indexers look for.
	errNoBlock = errors.New("header not found")
	errNoHash  = errors.New("header for hash not found")
)

// view finds the blocks that callers name. Blocks are final, so one that it has is always good. But
// only a view that is current knows which is the latest, or that something is not in the chain.
type view struct {
	chain   *rollup.Chain
	clock   func() protocol.Stamp
	checked func() bool // or nil
	// announced is the last block of the chain when it was last current, or opened.
	announced *atomic.Uint64
}

func newView(chain *rollup.Chain, clock func() protocol.Stamp, checked func() bool) view {
	v := view{chain, clock, checked, new(atomic.Uint64)}
	v.announced.Store(chain.CurrentHeader().Number.Uint64())
	return v
}

// announce is called whenever the chain has moved on.
func (v view) announce() {
	if header, err := v.latest(); err == nil {
		v.announced.Store(header.Number.Uint64())
	}
}

// Lag returns the age of the newest thing that the chain has executed or heard from the network.
func (v view) Lag() time.Duration { return (v.clock() - v.chain.Time()).Duration() }

// Behind returns an error unless the chain is current.
func (v view) Behind() error {
	if v.checked != nil && !v.checked() {
		return fmt.Errorf("too few operators have signed their clocks to rule out that %w", errBehind)
	}
	if v.Lag() > MaxLag {
		return errBehind
	}
	return nil
}

func (v view) latest() (*types.Header, error) {
	if err := v.Behind(); err != nil {
		return nil, err
	}
	return v.chain.CurrentHeader(), nil
}

// lookUp returns a nil header only if the chain was current before it was read.
func lookUp[K any](v view, find func(K) (*types.Header, error), key K) (*types.Header, error) {
	behind := v.Behind()
	if header, err := find(key); header != nil || err != nil {
		return header, err
	}
	return nil, behind
}

// isLatest is true of every tag but "earliest", since each block is final.
func isLatest(number rpc.BlockNumber) bool { return number < 0 && number != rpc.EarliestBlockNumber }

func (v view) byNumber(number rpc.BlockNumber) (*types.Header, error) {
	if isLatest(number) {
		return v.latest()
	}
	return lookUp(v, v.chain.Header, uint64(max(number, 0)))
}

func (v view) byHash(hash common.Hash) (*types.Header, error) {
	return lookUp(v, v.chain.HeaderByHash, hash)
}

func (v view) byTransaction(hash common.Hash) (*types.Header, error) {
	return lookUp(v, v.chain.HeaderOfTransaction, hash)
}

// byEither gives the latest block by default.
func (v view) byEither(at *rpc.BlockNumberOrHash) (*types.Header, error) {
	switch {
	case at != nil && at.BlockHash != nil:
		return v.byHash(*at.BlockHash)
	case at != nil && at.BlockNumber != nil:
		return v.byNumber(*at.BlockNumber)
	}
	return v.latest()
}

// needed is byEither, but makes an error of a block that is not in the chain.
func (v view) needed(at *rpc.BlockNumberOrHash) (*types.Header, error) {
	switch header, err := v.byEither(at); {
	case header != nil || err != nil:
		return header, err
	case at.BlockHash != nil:
		return nil, errNoHash
	}
	return nil, errNoBlock
}
