package executor

import (
	"errors"
	"iter"

	"tidewater/executor/internal/flat"
)

// ErrFull means that a table has reached its limit.
var ErrFull = errors.New("the venue has no room for that now")

// Map is a table of a venue's state, which the executor saves, loads and hashes. Keys and values consist
// of integers, bools, arrays and structs. A pointer into it is good until the venue's function returns.
type Map[K comparable, V any] struct{ pairs *flat.Map[K, V] }

// NewMap declares a table of up to limit keys. Call it before Open, which reports any mistake.
func NewMap[K comparable, V any](x *Executor, name string, limit int) *Map[K, V] {
	return &Map[K, V]{flat.NewMap[K, V](x.declare(), name, limit)}
}

// Get returns a key's value, which the caller may change, or nil.
func (m *Map[K, V]) Get(key K) *V {
	if ref := m.pairs.Find(&key); ref != 0 {
		return m.pairs.Value(ref)
	}
	return nil
}

// Put is Get, but gives a new key a zero value. It fails only with ErrFull.
func (m *Map[K, V]) Put(key K) (*V, error) {
	if value := m.Get(key); value != nil {
		return value, nil
	}
	if m.pairs.Full() {
		return nil, ErrFull
	}
	return m.pairs.Value(m.pairs.Add(&key)), nil
}

// Delete removes a key, if it is there.
func (m *Map[K, V]) Delete(key K) {
	if ref := m.pairs.Find(&key); ref != 0 {
		m.pairs.Remove(ref)
	}
}

// Len returns the number of keys.
func (m *Map[K, V]) Len() int { return m.pairs.Len() }

// All yields the keys and values, in an order that is the same on every copy. The loop may add and delete keys.
func (m *Map[K, V]) All() iter.Seq2[K, *V] {
	return func(yield func(K, *V) bool) {
		for ref := range m.pairs.Refs() {
			if pair := m.pairs.At(ref); m.pairs.Find(&pair.Key) == ref && !yield(pair.Key, &pair.Value) {
				return
			}
		}
	}
}
