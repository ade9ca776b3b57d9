package pool

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"unsafe"

	"tidewater/internal/core/order/simd"
	"tidewater/protocol"
)

const (
	// Shards grow one at a time, so that no growth stalls the pool.
	shardBits    = 8
	minimumSlots = 8
	pageSize     = 4096
)

// table finds a value by its key or by its whole name, by open addressing. Unlike the
// built-in map it lets a caller start the cache misses of many keys at once, and they are
// most of the cost of a table of millions. A value whose slot is taken goes to a map, so
// that ground clashes cost no more than other entries.
//
// It has one writer. Any goroutine may call findEach without a lock. Such a reader
// can miss a value or get another, which does no harm where a signed hash will tell.
//
// The values lie apart, roughly in the order in which they came. Were pointers
// scattered among the slots, the garbage collector would miss the cache at each.
type table[T any] struct {
	shards [1 << shardBits]atomic.Pointer[shard]
	pages  atomic.Pointer[[]*[pageSize]atomic.Pointer[T]]
	salt   [2]uint64 // keeps clients from aiming keys at one place; no result depends on it
	name   func(*T) Name

	// private says that there is no other reader. An atomic store waits for every store
	// before it, so the cache misses of neighbouring values would not overlap.
	private bool

	filled [1 << shardBits]int
	count  int
	vacant []uint32 // places in pages

	others   map[Key]map[protocol.Hash]*T
	othersMu sync.RWMutex // the writer takes it only to change them
}

// A shard's slot has a tag above a place in the pages. Place 0 is never used, so an empty slot is zero.
type shard []atomic.Uint64

// mixed is a key, salted: a shard above a 32-bit tag.
type mixed uint64

func (m mixed) shard() int  { return int(m >> 32) }
func (m mixed) tag() uint32 { return uint32(m) }

func (t *table[T]) init(name func(*T) Name) {
	t.salt, t.name = [2]uint64{rand.Uint64() | 1, rand.Uint64() | 1}, name
	t.others = map[Key]map[protocol.Hash]*T{}
	t.pages.Store(new([]*[pageSize]atomic.Pointer[T]))
	t.addPage()
	t.vacant = t.vacant[:pageSize-1]
	for i := range t.shards {
		t.shards[i].Store(new(make(shard, minimumSlots)))
	}
}

// mix is one to one among the keys of one length.
func (t *table[T]) mix(key Key) mixed {
	return mixed((uint64(key)*t.salt[0] + uint64(key.Count())*t.salt[1]) & shortMask)
}

func (s shard) home(tag uint32) int { return int(uint64(tag) * uint64(len(s)) >> 32) }

// seek returns the slot that holds a tag, or else the empty one that would, and the place in it.
func (s shard) seek(tag uint32) (i int, place uint32) {
	for i = s.home(tag); ; i = (i + 1) & (len(s) - 1) {
		if slot := s[i].Load(); slot == 0 || uint32(slot>>32) == tag {
			return i, uint32(slot)
		}
	}
}

// search is where the search for a key begins. It has no pointer, since to store one is slow while the collector runs.
type search struct {
	home uintptr // only to be touched
	mixed
}

// warmSlots starts to load the slots of up to warmSpan keys. A search that goes on a little may need the next cache line too.
func (t *table[T]) warmSlots(keys []Key, searches *[warmSpan]search) {
	for i, key := range keys {
		m := t.mix(key)
		s := t.shards[m.shard()].Load()
		searches[i] = search{uintptr(unsafe.Pointer(&(*s)[s.home(m.tag())])), m}
	}
	for _, further := range [...]uintptr{0, 5 * unsafe.Sizeof(atomic.Uint64{})} {
		simd.TouchPointed(searches[:len(keys)], unsafe.Offsetof(search{}.home), further)
	}
}

// warm starts the cache misses of adding values with some keys, or of finding that there are none.
func (t *table[T]) warm(keys []Key) {
	var searches [warmSpan]search
	for from := 0; from < len(keys); from += warmSpan {
		t.warmSlots(span(keys, from), &searches)
	}
}

// warmPlaces takes together the cache misses of the slots of up to warmSpan keys, and starts those of their places.
func (t *table[T]) warmPlaces(keys []Key) (places [warmSpan]*atomic.Pointer[T]) {
	var searches [warmSpan]search
	t.warmSlots(keys, &searches)
	for i, s := range searches[:len(keys)] {
		_, place := t.shards[s.shard()].Load().seek(s.tag())
		places[i] = t.at(place)
	}
	simd.TouchPointed(places[:len(keys)], 0, 0)
	return places
}

// findEach sets values[i] to the value in the slot of keys[i], which may have another key, or to nil. It takes up to warmSpan.
func (t *table[T]) findEach(keys []Key, values []*T) {
	places := t.warmPlaces(keys)
	for i := range keys {
		values[i] = places[i].Load()
	}
}

// place returns where the first value with a key is, or a place that holds nil.
func (t *table[T]) place(key Key) uint32 {
	m := t.mix(key)
	_, place := t.shards[m.shard()].Load().seek(m.tag())
	return place
}

func (t *table[T]) at(place uint32) *atomic.Pointer[T] {
	return &(*t.pages.Load())[place/pageSize][place%pageSize]
}

// guess returns how many values have a key, and the value if that is one.
func (t *table[T]) guess(key Key) (value *T, count int) {
	// Keys of different lengths can share a slot here, and at no other operator. That is no clash.
	if value = t.at(t.place(key)).Load(); value != nil && t.name(value).Key == key {
		count++
	}
	for _, value = range t.others[key] {
		if count++; count > 1 {
			break
		}
	}
	if count != 1 {
		return nil, count
	}
	return value, count
}

// clashed reports whether several values have a key.
func (t *table[T]) clashed(key Key) bool {
	if len(t.others[key]) == 0 {
		return false
	}
	_, count := t.guess(key)
	return count > 1
}

func (t *table[T]) find(name Name) *T { return t.findAt(t.place(name.Key), name) }

func (t *table[T]) findAt(place uint32, name Name) *T {
	if value := t.at(place).Load(); value != nil && t.name(value) == name {
		return value
	}
	return t.others[name.Key][name.Digest]
}

// findOther returns the value with a name, if that is one which findEach cannot give. It is safe from any goroutine.
func (t *table[T]) findOther(name Name) *T {
	t.othersMu.RLock()
	defer t.othersMu.RUnlock()
	return t.others[name.Key][name.Digest]
}

// add stores a value, unless one of its name is there. It returns the one that is there now.
func (t *table[T]) add(value *T) *T {
	name := t.name(value)
	m := t.mix(name.Key)
	s := *t.shards[m.shard()].Load()
	i, place := s.seek(m.tag())
	if known := t.findAt(place, name); known != nil {
		return known
	}
	if t.count++; place != 0 {
		t.othersMu.Lock()
		defer t.othersMu.Unlock()
		if t.others[name.Key] == nil {
			t.others[name.Key] = map[protocol.Hash]*T{}
		}
		t.others[name.Key][name.Digest] = value
		return value
	}
	if len(t.vacant) == 0 {
		t.addPage()
	}
	place, t.vacant = t.vacant[len(t.vacant)-1], t.vacant[:len(t.vacant)-1]
	t.setValue(place, value)
	t.setSlot(&s[i], uint64(m.tag())<<32|uint64(place))
	if t.filled[m.shard()]++; 2*t.filled[m.shard()] > len(s) {
		t.resize(m.shard(), 2*len(s))
	}
	return value
}

func (t *table[T]) setValue(place uint32, value *T) {
	if t.private {
		*(**T)(unsafe.Pointer(t.at(place))) = value
	} else {
		t.at(place).Store(value)
	}
}

func (t *table[T]) setSlot(slot *atomic.Uint64, value uint64) {
	if t.private {
		*(*uint64)(unsafe.Pointer(slot)) = value
	} else {
		slot.Store(value)
	}
}

func (t *table[T]) addPage() {
	pages := append(*t.pages.Load(), new([pageSize]atomic.Pointer[T]))
	t.pages.Store(&pages)
	for i := range pageSize {
		t.vacant = append(t.vacant, uint32(len(pages)*pageSize-1-i))
	}
}

// remove takes out a value if it is there, and leaves a namesake.
func (t *table[T]) remove(value *T) {
	name := t.name(value)
	m := t.mix(name.Key)
	s := *t.shards[m.shard()].Load()
	switch i, place := s.seek(m.tag()); value {
	case t.at(place).Load():
		t.setValue(place, nil)
		t.vacant = append(t.vacant, place)
		t.empty(s, i)
		if t.filled[m.shard()]--; 16*t.filled[m.shard()] < len(s) && len(s) > minimumSlots {
			t.resize(m.shard(), len(s)/2)
		}
	case t.others[name.Key][name.Digest]:
		t.othersMu.Lock()
		defer t.othersMu.Unlock()
		if delete(t.others[name.Key], name.Digest); len(t.others[name.Key]) == 0 {
			delete(t.others, name.Key)
		}
	default:
		return
	}
	t.count--
}

// empty clears a slot, and moves back those that had to pass it.
func (t *table[T]) empty(s shard, hole int) {
	mask := len(s) - 1
	for i := (hole + 1) & mask; s[i].Load() != 0; i = (i + 1) & mask {
		if slot := s[i].Load(); (i-s.home(uint32(slot>>32)))&mask >= (i-hole)&mask {
			t.setSlot(&s[hole], slot)
			hole = i
		}
	}
	t.setSlot(&s[hole], 0)
}

func (t *table[T]) resize(index, size int) {
	old, s := *t.shards[index].Load(), make(shard, size)
	for i := range old {
		if slot := old[i].Load(); slot != 0 {
			at, _ := s.seek(uint32(slot >> 32))
			t.setSlot(&s[at], slot)
		}
	}
	t.shards[index].Store(&s)
}
