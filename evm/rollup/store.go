package rollup

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/ethdb"
)

// errDamaged means that the store lacks something that it once had.
var errDamaged = errors.New("it is damaged, so replace it with a copy of a stopped executor's folder, or with an empty one to replay the feed")

// store remembers a database's first failure. go-ethereum's readers take any error
// for "not found", so what they return counts only if err is nil afterwards.
type store struct {
	ethdb.KeyValueStore
	sound context.Context // ends with the first failure
	fail  context.CancelCauseFunc
}

func newStore() *store {
	sound, fail := context.WithCancelCause(context.Background())
	return &store{sound: sound, fail: fail}
}

// err returns the first failure, or nil.
func (s *store) err() error { return context.Cause(s.sound) }

// check records err, unless it is nil. It returns the first failure.
func (s *store) check(err error) error {
	if err != nil {
		s.fail(fmt.Errorf("the rollup's store has failed: %w", err))
	}
	return s.err()
}

// require is like check, for a read of a part of a block that must exist.
func (s *store) require(found bool, part string, number uint64) error {
	if found {
		return s.err()
	}
	return s.check(fmt.Errorf("block %d has lost its %s: %w", number, part, errDamaged))
}

func (s *store) Has(key []byte) (bool, error) {
	found, err := s.KeyValueStore.Has(key)
	return found, s.check(err)
}

func (s *store) Get(key []byte) ([]byte, error) {
	value, err := s.KeyValueStore.Get(key)
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return nil, s.check(err)
	}
	return value, err
}

func (s *store) NewIterator(prefix, start []byte) ethdb.Iterator {
	return iterator{s.KeyValueStore.NewIterator(prefix, start), s}
}

type iterator struct {
	ethdb.Iterator
	store *store
}

func (it iterator) Next() bool {
	more := it.Iterator.Next()
	return it.store.check(it.Error()) == nil && more
}
