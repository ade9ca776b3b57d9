package rollup

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/ethereum/go-ethereum/triedb/hashdb"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

const (
	cacheMiB  = 256 // for the database, and as much for nodes of the state
	memTables = 8   // share as much again, so that writes wait only when all are full
	openFiles = 512
	// checkedBlocks is how many of the latest blocks a start looks for. A damaged manifest loses the blocks
	// just before those in Pebble's logs. The logs hold about twice the cache, and a block takes over 1 KiB.
	checkedBlocks = 3 * cacheMiB << 10
)

// folder is where a chain is kept. Tests give it disks that fail.
type folder struct {
	dir      string
	files    disk.FS
	database func(readOnly bool, failed func(error)) (ethdb.KeyValueStore, error)
}

// Open opens or creates the chain in dir. It refuses a damaged one, and leaves that as it is.
func Open(dir string, config Config, network protocol.Hash) (*Chain, error) {
	chain, err := folder{dir, disk.OS{}, func(readOnly bool, failed func(error)) (ethdb.KeyValueStore, error) {
		return openDatabase(dir, databaseOptions(readOnly), failed)
	}}.open(config, network)
	if errors.Is(err, syscall.EAGAIN) {
		err = disk.ErrLocked
	}
	if err != nil {
		return nil, fmt.Errorf("cannot open %s: %w", dir, err)
	}
	return chain, nil
}

func (f folder) open(config Config, network protocol.Hash) (*Chain, error) {
	if err := f.files.MkdirAll(f.dir); err != nil {
		return nil, err
	}
	shown, err := f.readMark()
	if err != nil {
		return nil, err
	}
	genesis := config.genesis(network)
	fresh, err := f.inspect(genesis, config, shown)
	if err != nil {
		return nil, err
	}
	if fresh && config.slip != nil {
		return nil, config.slip
	}
	c, err := f.connect(genesis, false)
	if err != nil {
		return nil, err
	}
	if fresh {
		_, err = genesis.Commit(c.db, c.states.TrieDB(), nil)
	}
	if err == nil {
		err = c.load(genesis, config, shown)
	}
	if err == nil {
		err = c.recordFile(config)
	}
	if err == nil { // a kill may have left blocks that were never synced
		err = c.sync(c.CurrentHeader())
	}
	if err != nil {
		_ = c.Close() // it would only repeat the cause
		return nil, err
	}
	return c, nil
}

// inspect checks the chain, or reports that there is none yet. It only reads, because
// opening Pebble for writing deletes the tables that a damaged manifest does not name.
func (f folder) inspect(genesis *core.Genesis, config Config, shown *mark) (fresh bool, err error) {
	c, err := f.connect(genesis, true)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		names, err := f.files.List(f.dir)
		if shown != nil || slices.ContainsFunc(names, func(name string) bool { return filepath.Ext(name) == ".sst" }) {
			return false, fmt.Errorf("its database has no manifest: %w", errDamaged)
		}
		return true, err
	} else if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	if begun, _ := c.db.Has(cursorKey); !begun && shown == nil && rawdb.ReadHeadBlockHash(c.db) == (common.Hash{}) {
		return true, c.store.err()
	}
	return false, c.load(genesis, config, shown)
}

// connect opens the database. The Chain needs load before it is used.
func (f folder) connect(genesis *core.Genesis, readOnly bool) (_ *Chain, err error) {
	c := &Chain{Signer: types.LatestSigner(genesis.Config), folder: f, store: newStore()}
	if c.store.KeyValueStore, err = f.database(readOnly, func(err error) { _ = c.store.check(err) }); err != nil {
		return nil, err
	}
	c.db = rawdb.NewDatabase(c.store)
	tries := triedb.NewDatabase(c.db, &triedb.Config{HashDB: &hashdb.Config{CleanCacheSize: cacheMiB << 20}})
	c.states = state.NewDatabase(tries, state.NewCodeDB(c.db))
	return c, nil
}

// load reads the head and the cursor, and checks that they agree with each other and with the mark.
func (c *Chain) load(genesis *core.Genesis, config Config, shown *mark) (err error) {
	defer func() { err = cmp.Or(c.store.err(), err) }()
	first, err := c.hashOf(0)
	if err != nil {
		return err
	}
	if want := genesis.ToBlock().Hash(); first != want {
		return errors.Join(fmt.Errorf("it does not hold this rollup of this network: its block 0 is %v, and not %v", first, want), config.slip)
	}
	if c.headers, err = core.NewHeaderChain(c.db, genesis.Config, beacon.New(ethash.NewFaker()), func() bool { return false }); err != nil {
		return err
	}
	head := c.CurrentHeader()
	number := head.Number.Uint64()
	if head.Hash() != rawdb.ReadHeadBlockHash(c.db) {
		return fmt.Errorf("its last block is missing: %w", errDamaged)
	}
	if rawdb.ReadCanonicalHash(c.db, number+1) != (common.Hash{}) || len(rawdb.ReadAllHashes(c.db, 1)) > 1 {
		return fmt.Errorf("its chain has begun again from block 0: %w", errDamaged)
	}
	if shown != nil && rawdb.ReadCanonicalHash(c.db, shown.Number) != shown.Hash {
		return fmt.Errorf("it ends at block %d, and lacks the block %d that it has shown: %w", number, shown.Number, errDamaged)
	}
	for back := range min(number, checkedBlocks) {
		if _, err := c.hashOf(number - back); err != nil {
			return err
		}
	}
	cursor := getValue(c, cursorKey, config.From)
	if number > 0 && cursor < binary.BigEndian.Uint64(head.Extra) {
		return fmt.Errorf("its position, %d, is before its last block: %w", cursor, errDamaged)
	}
	c.cursor.Store(cursor)
	c.from, c.keylessFrom, c.digest = config.From, config.position(config.KeylessFrom), config.digest
	if err := c.checkFile(config); err != nil {
		return err
	}
	if _, err = c.state(head); err == nil {
		c.rationing, err = c.loadRationing(config)
	}
	return err
}
