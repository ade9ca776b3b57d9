package pool

import "math/rand/v2"

const (
	// Shards grow one at a time, so that no growth stalls the pool.
	shardBits    = 8
	minimumSlots = 8
	pageSize     = 1024
)

// slots maps keys to values by open addressing. Unlike the built-in map it lets
// a caller start the cache misses of many keys at once, and they are most of
// the cost of a table of millions.
//
// The values lie apart, roughly in the order in which they came. Were pointers
// scattered among the slots, the garbage collector would miss the cache at each.
type slots[T any] struct {
	shards [1 << shardBits]shard
	pages  []*[pageSize]T
	vacant []uint32 // places in pages
	salt   uint64   // keeps clients from aiming keys at one place; no result depends on it
	count  int
	warmed Key // only so that warm's loads are not optimised away
}

type shard struct {
	slots []slot
	count int
}

// A slot is empty if its key is zero, as no run's is.
type slot struct {
	key   Key
	place uint32
}

func newSlots[T any]() *slots[T] {
	s := &slots[T]{salt: rand.Uint64() | 1}
	for i := range s.shards {
		s.shards[i].slots = make([]slot, minimumSlots)
	}
	return s
}

// home returns a key's shard, and the first slot there that may hold it.
func (s *slots[T]) home(key Key) (*shard, int) {
	hash := uint64(key) * s.salt
	in := &s.shards[hash>>(64-shardBits)]
	return in, int(uint64(uint32(hash>>(32-shardBits))) * uint64(len(in.slots)) >> 32)
}

// seek returns the slot that holds key, or else the empty one that would.
func (s *slots[T]) seek(key Key) (*shard, int) {
	in, i := s.home(key)
	for in.slots[i].key != key && in.slots[i].key != 0 {
		i = (i + 1) & (len(in.slots) - 1)
	}
	return in, i
}

// warm brings key's slot into the cache without waiting for it.
func (s *slots[T]) warm(key Key) {
	in, i := s.home(key)
	s.warmed += in.slots[i].key
}

func (s *slots[T]) at(place uint32) *T { return &s.pages[place/pageSize][place%pageSize] }

func (s *slots[T]) get(key Key) (value T) {
	if in, i := s.seek(key); in.slots[i].key != 0 {
		value = *s.at(in.slots[i].place)
	}
	return value
}

// store puts value in a vacant place.
func (s *slots[T]) store(value T) (place uint32) {
	if len(s.vacant) == 0 {
		for i := range pageSize {
			s.vacant = append(s.vacant, uint32(len(s.pages)*pageSize+i))
		}
		s.pages = append(s.pages, new([pageSize]T))
	}
	last := len(s.vacant) - 1
	place, s.vacant = s.vacant[last], s.vacant[:last]
	*s.at(place) = value
	return place
}

// add stores value unless key is taken, and reports whether it did.
func (s *slots[T]) add(key Key, value T) bool {
	in, i := s.seek(key)
	if in.slots[i].key != 0 {
		return false
	}
	in.slots[i] = slot{key, s.store(value)}
	s.count++
	if in.count++; 2*in.count > len(in.slots) {
		s.resize(in, 2*len(in.slots))
	}
	return true
}

// remove empties the slot of a key that is present, and moves back those that
// had to pass it.
func (s *slots[T]) remove(key Key) {
	in, hole := s.seek(key)
	var none T
	*s.at(in.slots[hole].place), s.vacant = none, append(s.vacant, in.slots[hole].place)
	mask := len(in.slots) - 1
	for i := (hole + 1) & mask; in.slots[i].key != 0; i = (i + 1) & mask {
		if _, home := s.home(in.slots[i].key); (i-home)&mask >= (i-hole)&mask {
			in.slots[hole], hole = in.slots[i], i
		}
	}
	in.slots[hole] = slot{}
	s.count--
	if in.count--; 16*in.count < len(in.slots) && len(in.slots) > minimumSlots {
		s.resize(in, len(in.slots)/2)
	}
}

func (s *slots[T]) resize(in *shard, size int) {
	old := in.slots
	in.slots = make([]slot, size)
	for _, entry := range old {
		if entry.key != 0 {
			_, i := s.seek(entry.key)
			in.slots[i] = entry
		}
	}
}
