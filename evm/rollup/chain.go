package rollup

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/ethereum/go-ethereum/triedb/hashdb"

	"tidewater/protocol"
)

const (
	cacheMiB  = 256 // for the database, and as much for nodes of the state
	openFiles = 512
)

var cursorKey = []byte("tidewater-cursor")

// Chain is a rollup's blocks and the state after each, in go-ethereum's database. Reads are safe for concurrent use.
type Chain struct {
	*core.HeaderChain
	DB     ethdb.Database
	Signer types.Signer

	states state.Database
	from   uint64
}

// Open opens or creates the chain in dir.
func Open(dir string, config Config, network protocol.Hash) (_ *Chain, err error) {
	store, err := pebble.New(dir, cacheMiB, openFiles, "", false)
	if err != nil {
		return nil, fmt.Errorf("cannot open %s, which another process may be using: %w", dir, err)
	}
	db := rawdb.NewDatabase(store)
	defer func() {
		if err != nil {
			err = errors.Join(err, db.Close())
		}
	}()
	tries := triedb.NewDatabase(db, &triedb.Config{HashDB: &hashdb.Config{CleanCacheSize: cacheMiB << 20}})
	genesis := config.genesis(network)
	if _, _, _, err := core.SetupGenesisBlock(db, tries, genesis); err != nil {
		return nil, fmt.Errorf("%s does not hold this rollup of this network: %w", dir, err)
	}
	headers, err := core.NewHeaderChain(db, genesis.Config, beacon.New(ethash.NewFaker()), func() bool { return false })
	if err != nil {
		return nil, err
	}
	return &Chain{headers, db, types.LatestSigner(genesis.Config), state.NewDatabase(tries, state.NewCodeDB(db)), config.From}, nil
}

// Close closes the database.
func (c *Chain) Close() error { return errors.Join(c.states.TrieDB().Close(), c.DB.Close()) }

// State returns a private copy of the state after a block.
func (c *Chain) State(header *types.Header) (*state.StateDB, error) {
	return state.New(header.Root, c.states)
}

// Cursor returns the first position that is neither in a block nor skipped.
func (c *Chain) Cursor() (uint64, error) {
	if saved, err := c.DB.Has(cursorKey); err != nil || !saved {
		return c.from, err
	}
	cursor, err := c.DB.Get(cursorKey)
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(cursor), nil
}

// save writes the cursor, and a block unless it is nil, in one batch. It follows the block's state in the
// database's log, so a crash can only lose whole blocks from the end, which the feed gives again.
func (c *Chain) save(cursor uint64, block *types.Block, receipts types.Receipts) error {
	batch := c.DB.NewBatch()
	defer batch.Close()
	if block != nil {
		if err := c.states.TrieDB().Commit(block.Root(), false); err != nil {
			return err
		}
		rawdb.WriteBlock(batch, block)
		rawdb.WriteReceipts(batch, block.Hash(), block.NumberU64(), receipts)
		rawdb.WriteTxLookupEntriesByBlock(batch, block)
		rawdb.WriteCanonicalHash(batch, block.Hash(), block.NumberU64())
		rawdb.WriteHeadHeaderHash(batch, block.Hash())
		rawdb.WriteHeadBlockHash(batch, block.Hash())
	}
	if err := batch.Put(cursorKey, binary.BigEndian.AppendUint64(nil, cursor)); err != nil {
		return err
	}
	if err := batch.Write(); err != nil {
		return err
	}
	if block != nil {
		c.SetCurrentHeader(block.Header())
	}
	return nil
}
