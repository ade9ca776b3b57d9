package pool

import "tidewater/protocol"

type named interface {
	comparable
	name() *protocol.Hash
}

func (t *Tx) name() *protocol.Hash  { return (*protocol.Hash)(&t.Ref) }
func (r *Run) name() *protocol.Hash { return &r.Digest }

// table finds a value by its key or by its whole name. Values whose keys clash
// go to a second map, so that ground clashes cost no more than other entries.
type table[T named] struct {
	first   *slots[T]
	others  map[protocol.Hash]T
	clashes map[Key]int
}

func newTable[T named]() table[T] {
	return table[T]{first: newSlots[T](), others: map[protocol.Hash]T{}, clashes: map[Key]int{}}
}

// guess returns the value with key, unless there are several.
func (t *table[T]) guess(key Key) (value T) {
	if t.clashes[key] > 0 {
		return value
	}
	return t.first.get(key)
}

func (t *table[T]) find(key Key, name *protocol.Hash) T {
	var none T
	if value := t.first.get(key); value != none && *value.name() == *name {
		return value
	}
	return t.others[*name]
}

// add stores a value that find does not know.
func (t *table[T]) add(key Key, value T) {
	if t.first.add(key, value) {
		return
	}
	t.others[*value.name()] = value
	t.clashes[key]++
}

func (t *table[T]) remove(key Key, value T) {
	switch value {
	case t.first.get(key):
		t.first.remove(key)
	case t.others[*value.name()]:
		delete(t.others, *value.name())
		if t.clashes[key]--; t.clashes[key] == 0 {
			delete(t.clashes, key)
		}
	}
}

func (t *table[T]) len() int { return t.first.count + len(t.others) }
