package rollup

import (
	"cmp"
	"errors"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/params"

	"tidewater/protocol"
)

// Chain is a rollup's blocks and the state after each, in go-ethereum's database. It shows a block only once
// that is durable. A read gives nil only for what is not in the chain. After one read or write has failed, all
// reads fail, and Follow ends. Reads are safe for concurrent use.
type Chain struct {
	Signer types.Signer

	folder  folder
	store   *store
	db      ethdb.Database    // over store
	headers *core.HeaderChain // its current header is the last that is durable, but it also reads later ones
	states  state.Database
	cursor  atomic.Uint64
	time    atomic.Int64

	from, keylessFrom uint64    // the Config's
	digest            [32]byte  // of its file
	rationing         rationing // as last written, for the next executor
}

// Close closes the database. All later reads fail.
func (c *Chain) Close() error {
	c.store.fail(errors.New("the rollup's store is closed"))
	return errors.Join(c.states.TrieDB().Close(), c.db.Close())
}

// Config returns the rules of the EVM.
func (c *Chain) Config() *params.ChainConfig { return c.headers.Config() }

// CurrentHeader returns the last block's header.
func (c *Chain) CurrentHeader() *types.Header { return c.headers.CurrentHeader() }

// Cursor returns the first position that is neither in a block nor skipped.
func (c *Chain) Cursor() uint64 { return c.cursor.Load() }

// TakesKeyless reports whether the chain has reached its KeylessFrom.
func (c *Chain) TakesKeyless() bool { return c.Cursor() >= c.keylessFrom }

// Time returns an agreed time at which no executor had a later block. It is zero until Follow has read something.
func (c *Chain) Time() protocol.Stamp { return protocol.Stamp(c.time.Load()) }

// hashOf returns the hash of a block that must exist.
func (c *Chain) hashOf(number uint64) (common.Hash, error) {
	hash := rawdb.ReadCanonicalHash(c.db, number)
	return hash, c.store.require(hash != common.Hash{}, "hash", number)
}

// Header returns a block's header, or nil if the chain ends before it.
func (c *Chain) Header(number uint64) (*types.Header, error) {
	if number > c.CurrentHeader().Number.Uint64() {
		return nil, c.store.err()
	}
	header := c.headers.GetHeaderByNumber(number)
	return header, c.store.require(header != nil, "header", number)
}

// HeaderByHash returns a block's header, or nil.
func (c *Chain) HeaderByHash(hash common.Hash) (*types.Header, error) {
	number, found := c.headers.GetBlockNumber(hash)
	if !found {
		return nil, c.store.err()
	}
	return c.Header(number)
}

// HeaderOfTransaction returns the header of the block that holds a transaction, or nil.
func (c *Chain) HeaderOfTransaction(hash common.Hash) (*types.Header, error) {
	number := rawdb.ReadTxLookupEntry(c.db, hash)
	if number == nil {
		return nil, c.store.err()
	}
	return c.Header(*number)
}

// Block returns the block of one of the chain's headers.
func (c *Chain) Block(header *types.Header) (*types.Block, error) {
	block := rawdb.ReadBlock(c.db, header.Hash(), header.Number.Uint64())
	return block, c.store.require(block != nil, "transactions", header.Number.Uint64())
}

// Transaction returns a transaction and its index, given what HeaderOfTransaction found.
func (c *Chain) Transaction(header *types.Header, hash common.Hash) (*types.Transaction, uint64, error) {
	tx, _, _, index := rawdb.ReadCanonicalTransaction(c.db, hash)
	return tx, index, c.store.require(tx != nil, "transactions", header.Number.Uint64())
}

// Receipts returns the receipts of one of the chain's headers.
func (c *Chain) Receipts(header *types.Header) (types.Receipts, error) {
	receipts := rawdb.ReadReceipts(c.db, header.Hash(), header.Number.Uint64(), header.Time, c.Config())
	return receipts, c.store.require(len(receipts) > 0 || header.EmptyReceipts(), "receipts", header.Number.Uint64())
}

// WithState calls use with a private copy of the state after a block. It returns the error of any read that failed meanwhile, or else that of use.
func (c *Chain) WithState(header *types.Header, use func(*state.StateDB) error) error {
	db, err := c.state(header)
	if err != nil {
		return err
	}
	err = use(db)
	return cmp.Or(c.store.check(db.Error()), err)
}

func (c *Chain) state(header *types.Header) (*state.StateDB, error) {
	db, err := state.New(header.Root, c.states)
	return db, c.store.check(err)
}

// Ancestors returns what an EVM needs for BLOCKHASH. Use it inside WithState, which reports its failures.
func (c *Chain) Ancestors() core.ChainContext { return ancestors{c.headers, c.store} }

type ancestors struct {
	*core.HeaderChain
	store *store
}

func (a ancestors) GetHeader(hash common.Hash, number uint64) *types.Header {
	header := a.HeaderChain.GetHeader(hash, number)
	_ = a.store.require(header != nil, "header", number) // the EVM takes no error, and goes on with a hash of zero
	return header
}
