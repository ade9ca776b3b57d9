package rollup

import (
	"encoding/binary"
	"errors"

	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"

	"tidewater/protocol"
)

var cursorKey = []byte("tidewater-cursor")

// progress is how far the executor has written, with the outcomes since its last progress.
type progress struct {
	head     *types.Header
	cursor   uint64
	time     protocol.Stamp // of the last entry or certificate
	outcomes []Outcome
}

// putValue stores a value of fixed size.
func putValue(batch ethdb.KeyValueWriter, key []byte, value any) error {
	encoded, err := binary.Append(nil, binary.BigEndian, value)
	if err != nil {
		return err
	}
	return batch.Put(key, encoded)
}

// getValue returns what putValue stored, or else absent. The store remembers a failed read.
func getValue[T any](c *Chain, key []byte, absent T) (value T) {
	saved, _ := c.db.Get(key)
	if size, err := binary.Decode(saved, binary.BigEndian, &value); err != nil || size != len(saved) {
		return absent
	}
	return value
}

// write stores the cursor, the rules that it was reached by, and a block unless it is nil, in one batch. That follows the block's state in
// the database's log, so a crash can only lose whole blocks from the end, which nobody has been shown.
func (c *Chain) write(cursor uint64, r *ration, block *types.Block, receipts types.Receipts) error {
	if err := c.store.err(); err != nil {
		return err
	}
	batch := c.db.NewBatch()
	defer batch.Close()
	if block != nil {
		if err := c.states.TrieDB().Commit(block.Root(), false); err != nil {
			return c.store.check(err)
		}
		rawdb.WriteBlock(batch, block)
		rawdb.WriteReceipts(batch, block.Hash(), block.NumberU64(), receipts)
		rawdb.WriteTxLookupEntriesByBlock(batch, block)
		rawdb.WriteCanonicalHash(batch, block.Hash(), block.NumberU64())
		rawdb.WriteHeadHeaderHash(batch, block.Hash())
		rawdb.WriteHeadBlockHash(batch, block.Hash())
	}
	if err := errors.Join(putValue(batch, cursorKey, cursor), r.write(batch, cursor), c.putFile(batch, cursor)); err != nil {
		return err
	}
	c.rationing = r.rationing
	return c.store.check(batch.Write())
}

// sync makes all writes durable, and then marks head as shown, unless it is nil.
func (c *Chain) sync(head *types.Header) error {
	if err := c.store.check(c.db.SyncKeyValue()); err != nil || head == nil {
		return err
	}
	return c.store.check(c.folder.writeMark(head))
}

// show makes p durable, and then lets readers and the observer see it.
func (c *Chain) show(p progress, observer Observer) (err error) {
	if p.head != c.CurrentHeader() {
		err = c.sync(p.head)
	} else if p.cursor != c.Cursor() {
		err = c.sync(nil)
	}
	if err != nil {
		return err
	}
	c.headers.SetCurrentHeader(p.head)
	c.cursor.Store(p.cursor)
	c.time.Store(int64(p.time))
	observer.Saved(p.cursor, p.outcomes)
	return nil
}

// showAll shows what comes until written is closed. All that came during one sync
// shares the next, so a slow disk delays blocks but does not limit their rate.
func (c *Chain) showAll(written <-chan progress, observer Observer) error {
	for p := range written {
		for range len(written) {
			earlier := p.outcomes
			p = <-written
			p.outcomes = append(earlier, p.outcomes...) //nolint:gocritic // the earlier ones go first
		}
		if err := c.show(p, observer); err != nil {
			return err
		}
	}
	return nil
}
