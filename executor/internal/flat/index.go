package flat

import (
	"iter"
	"unsafe"

	"tidewater/protocol/prefetch"
)

const leastSlotBits = 8

// Index finds Refs by the hashes of their keys. It is not saved, and its order differs among copies,
// so no result may depend on that. Slots are probed in a row, and at most half are in use.
type Index struct {
	slots []slot // the first 1<<bits are in use
	bits  uint
	count int
}

type slot struct {
	hash uint32
	ref  Ref
}

// Prefetch starts to bring a value into the processor's cache.
func Prefetch[T any](value *T) { prefetch.Value(value) }

// Prefetch starts to fetch where a hash is filed.
func (x *Index) Prefetch(hash uint32) { Prefetch(&x.slots[x.home(hash)]) }

// Guess returns a Ref that has a hash, or zero.
func (x *Index) Guess(hash uint32) Ref {
	i := x.home(hash)
	for x.slots[i].ref != 0 && x.slots[i].hash != hash {
		i = x.after(i)
	}
	return x.slots[i].ref
}

// NewIndex returns an Index for up to limit Refs. Once the Store is loaded, fill must add them.
func NewIndex(s *Store, limit int, fill func()) *Index {
	x, room := &Index{bits: leastSlotBits}, 1<<leastSlotBits
	for room < 2*min(limit, maxCells) {
		room *= 2
	}
	memory, err := reserve(x, room*int(unsafe.Sizeof(slot{})))
	if err != nil {
		s.Err = err
		return x
	}
	x.slots = unsafe.Slice((*slot)(unsafe.Pointer(&memory[0])), room)[:1<<x.bits]
	s.indexes = append(s.indexes, fill)
	return x
}

func (x *Index) home(hash uint32) int { return int(hash >> (32 - x.bits)) }

func (x *Index) after(i int) int { return (i + 1) & (len(x.slots) - 1) }

// Candidates yields each Ref that has a hash.
func (x *Index) Candidates(hash uint32) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for i := x.home(hash); x.slots[i].ref != 0; i = x.after(i) {
			if x.slots[i].hash == hash && !yield(x.slots[i].ref) {
				return
			}
		}
	}
}

// Add files a Ref under a hash.
func (x *Index) Add(hash uint32, ref Ref) {
	if x.count++; 2*x.count > len(x.slots) {
		x.grow()
	}
	x.place(slot{hash, ref})
}

func (x *Index) place(s slot) {
	i := x.home(s.hash)
	for x.slots[i].ref != 0 {
		i = x.after(i)
	}
	x.slots[i] = s
}

func (x *Index) grow() {
	old := append([]slot(nil), x.slots...)
	clear(x.slots)
	x.bits++
	x.slots = x.slots[:1<<x.bits]
	for _, s := range old {
		if s.ref != 0 {
			x.place(s)
		}
	}
}

// Remove undoes an Add.
func (x *Index) Remove(hash uint32, ref Ref) {
	gap, mask := x.home(hash), len(x.slots)-1
	for x.slots[gap].ref != ref {
		gap = x.after(gap)
	}
	for i := x.after(gap); x.slots[i].ref != 0; i = x.after(i) {
		if (i-x.home(x.slots[i].hash))&mask >= (i-gap)&mask { // the gap lies on its way
			x.slots[gap], gap = x.slots[i], i
		}
	}
	x.slots[gap] = slot{}
	x.count--
}

// Map is a Pool whose values have keys.
type Map[K comparable, V any] struct {
	*Pool[Pair[K, V]]
	Index *Index
}

// Pair is an element of a Map.
type Pair[K comparable, V any] struct {
	Key   K
	Value V
}

// NewMap adds a Map to a Store.
func NewMap[K comparable, V any](s *Store, name string, limit int) *Map[K, V] {
	m := &Map[K, V]{Pool: NewPool[Pair[K, V]](s, name, limit)}
	m.Index = NewIndex(s, limit, func() {
		for ref := range m.Refs() {
			m.Index.Add(Hash(&m.Peek(ref).Key), ref)
		}
	})
	return m
}

// Find returns a key's Ref, or zero.
func (m *Map[K, V]) Find(key *K) Ref {
	for ref := range m.Index.Candidates(Hash(key)) {
		if equal(&m.Peek(ref).Key, key) {
			return ref
		}
	}
	return 0
}

// Value is At without the key.
func (m *Map[K, V]) Value(ref Ref) *V { return &m.At(ref).Value }

// Add gives a zero value to a key that has none. There must be room.
func (m *Map[K, V]) Add(key *K) Ref {
	ref, pair := m.Pool.Add()
	pair.Key = *key
	m.Index.Add(Hash(key), ref)
	return ref
}

// Remove frees a key and its value.
func (m *Map[K, V]) Remove(ref Ref) {
	m.Index.Remove(Hash(&m.Peek(ref).Key), ref)
	m.Pool.Remove(ref)
}
