package rollup

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// queuePrefix is followed by a sender and a nonce, so the keys of one sender sort by nonce.
var queuePrefix = []byte("tidewater-queue")

func queueKey(from common.Address, nonce uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat(queuePrefix, from[:]), nonce)
}

// Queue holds the transactions that a gateway owes to wallets, one for each sender and nonce. It is
// in the chain's database, and fails with that. It changes no block, and is safe for concurrent use.
type Queue struct{ store *store }

// Queue returns the folder's queue.
func (c *Chain) Queue() Queue { return Queue{c.store} }

// Put adds a transaction. Like Delete, it is durable after the next Sync.
func (q Queue) Put(from common.Address, tx *types.Transaction) error {
	raw, err := tx.MarshalBinary()
	if err != nil {
		return err
	}
	return q.write(func() error { return q.store.Put(queueKey(from, tx.Nonce()), raw) })
}

// Delete removes a transaction, if it is there.
func (q Queue) Delete(from common.Address, nonce uint64) error {
	return q.write(func() error { return q.store.Delete(queueKey(from, nonce)) })
}

// Sync makes all earlier changes durable. Calls that overlap share a sync of the disk.
func (q Queue) Sync() error { return q.write(q.store.SyncKeyValue) }

func (q Queue) write(change func() error) error {
	if err := q.store.err(); err != nil {
		return err
	}
	return q.store.check(change())
}

// Each visits every transaction, those of one sender in the order of their nonces.
func (q Queue) Each(visit func(from common.Address, tx *types.Transaction)) error {
	it := q.store.NewIterator(queuePrefix, nil)
	defer it.Release()
	for it.Next() {
		tx, err := Decode(slices.Clone(it.Value()))
		if err != nil {
			return q.store.check(fmt.Errorf("its queue holds %w: %w", err, errDamaged))
		}
		visit(common.Address(it.Key()[len(queuePrefix):]), tx)
	}
	return q.store.err()
}
