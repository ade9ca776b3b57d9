package pool

import (
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"tidewater/protocol"
	"tidewater/protocol/prefetch"
)

const (
	// A bucket is two cache lines. With bucketLoad values in the mean, five in a million find theirs full.
	bucketSlots = 16
	bucketLoad  = 4
	// With leastBuckets, a bucket's number and a tag give a whole mixed key.
	leastBuckets = 1 << (8*ShortSize - 32)
)

// table finds the values in a ring by their keys, or by their whole names. Nothing is ever deleted from its buckets:
// a slot lapses when the ring lets go of its place, and is then written over. Unlike the built-in map, it lets a caller
// start the cache misses of many keys at once. A value whose slot is taken goes to a map, so that ground clashes
// cost no more than other entries.
//
// It has one writer. Any goroutine may call findEach, or use a Scout, without a lock. Such a reader
// can miss a value or get another, which does no harm where a signed hash will tell.
type table[T any] struct {
	buckets atomic.Pointer[buckets]
	salt    salt
	name    func(*T) Name
	// stale, unless nil, says that a value should give up its slot to a newer one.
	stale func(*T) bool
	ring[T]

	others   map[Key]map[protocol.Hash]*T
	othersMu sync.RWMutex // the writer takes it only to change them
}

type buckets []bucket

// A bucket's slot has a tag above a place. Those that were never used are zero, and come last.
type bucket [bucketSlots]atomic.Uint64

// mixed is a key, salted. Its high bits choose a bucket, and the low 32 are its tag.
type mixed uint64

func (m mixed) slot(at place) uint64 { return uint64(m)<<32 | uint64(at) }

// shift is how many low bits of a mixed key have no part in its bucket's number.
func (bs buckets) shift() int { return 8*ShortSize - bits.TrailingZeros(uint(len(bs))) }

func (bs buckets) numberOf(m mixed) uint32 { return uint32(m >> (bs.shift() & 63)) }

// seek returns the slot that has a tag, or else the first that was never used, and the place in it.
func (b *bucket) seek(m mixed) (i int, at place) {
	for i := range b {
		if slot := b[i].Load(); uint32(slot>>32) == uint32(m) || slot == 0 {
			return i, place(slot)
		}
	}
	return bucketSlots, nowhere
}

// place is seek's place. In the first cache line it has no branch on which slot that is in.
func (b *bucket) place(m mixed) place {
	tag := m.slot(nowhere)
	best := min(min(b[0].Load()^tag, b[1].Load()^tag), min(b[2].Load()^tag, b[3].Load()^tag),
		min(b[4].Load()^tag, b[5].Load()^tag), min(b[6].Load()^tag, b[7].Load()^tag))
	switch {
	case best>>32 == 0 && tag != 0: // which an unused slot would match
		return place(best)
	case b[7].Load() == 0 && tag != 0:
		return nowhere
	}
	_, at := b.seek(m)
	return at
}

func (t *table[T]) init(name func(*T) Name) {
	t.salt, t.name = drawSalt(), name
	t.others = map[Key]map[protocol.Hash]*T{}
	t.buckets.Store(new(make(buckets, leastBuckets)))
	t.grow(1)
}

// salt keeps clients from aiming keys at one bucket. No result depends on it.
type salt struct{ key, count uint64 }

var drawSalt = func() salt { return salt{rand.Uint64() | 1, rand.Uint64() | 1} }

// mix is one to one among the keys of one length.
func (s salt) mix(key Key) mixed {
	return mixed((uint64(key)*s.key + uint64(key.Count())*s.count) & shortMask)
}

func (t *table[T]) mix(key Key) mixed { return t.salt.mix(key) }

func (t *table[T]) bucketOf(m mixed) *bucket {
	bs := *t.buckets.Load()
	return &bs[bs.numberOf(m)]
}

// warm takes together the cache misses of adding values with some keys, or of finding that there are none.
func (t *table[T]) warm(keys []Key) {
	bs := *t.buckets.Load()
	for _, key := range keys {
		prefetch.Load(&bs[bs.numberOf(t.mix(key))])
	}
}

// warmLaps is for adding values with some keys, once warm has been called for them.
func (t *table[T]) warmLaps(keys []Key) {
	for _, key := range keys {
		b := t.bucketOf(t.mix(key))
		for i := range bucketLoad {
			prefetch.Load(&t.lap[place(b[i].Load()).page()&^3])
		}
	}
}

// aim says where a key's slot is.
type aim struct{ bucket, tag uint32 }

func (t *table[T]) aim(bs buckets, keys []Key, aims []aim) {
	salt, shift, aims := t.salt, bs.shift(), aims[:len(keys)]
	for i, key := range keys {
		m := salt.mix(key)
		aims[i] = aim{uint32(m >> (shift & 63)), uint32(m)}
	}
}

func (bs buckets) warm(aims []aim) {
	for _, a := range aims {
		prefetch.Load(&bs[a.bucket])
	}
}

func (bs buckets) probePortable(aims []aim, cells []uint32) {
	for i, a := range aims {
		cells[i] = bs[a.bucket].place(mixed(a.tag)).cell()
	}
}

// findEach sets values[i] to the value in the slot of keys[i], which may have another key, or to nil. It takes up to warmSpan.
func (t *table[T]) findEach(keys []Key, values []*T) {
	var aims [warmSpan]aim
	var cells [warmSpan]uint32
	bs := *t.buckets.Load()
	t.aim(bs, keys, aims[:])
	bs.warm(aims[:len(keys)])
	bs.probe(aims[:len(keys)], cells[:])
	all := *t.values.Load() // after the slots, so it has all their places
	for i, cell := range cells[:len(keys)] {
		values[i] = all[cell].Load()
	}
}

// first returns the value that has the slot of a mixed key, or nil.
func (t *table[T]) first(m mixed) *T {
	if value := t.at(t.bucketOf(m).place(m)); value != nil && t.mix(t.name(value).Key) == m {
		return value
	}
	return nil
}

// guess returns how many values have a key, and the value if that is one.
func (t *table[T]) guess(key Key) (value *T, count int) {
	// Keys of different lengths can share a slot here, and at no other operator. That is no clash.
	if value = t.first(t.mix(key)); value != nil && t.name(value).Key == key {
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
	if len(t.others) == 0 || len(t.others[key]) == 0 {
		return false
	}
	_, count := t.guess(key)
	return count > 1
}

func (t *table[T]) find(name Name) *T {
	m := t.mix(name.Key)
	if value := t.at(t.bucketOf(m).place(m)); value != nil && t.name(value) == name {
		return value
	}
	if len(t.others) == 0 {
		return nil
	}
	return t.others[name.Key][name.Digest]
}

// findOther returns the value with a name, if that is one which findEach cannot give. It is safe from any goroutine.
func (t *table[T]) findOther(name Name) *T {
	t.othersMu.RLock()
	defer t.othersMu.RUnlock()
	return t.others[name.Key][name.Digest]
}

// add stores a value that has no namesake here, with one hold, and returns its place.
func (t *table[T]) add(value *T, name Name) place {
	if t.count >= bucketLoad*len(*t.buckets.Load()) {
		t.spread(2 * len(*t.buckets.Load()))
	}
	m := t.mix(name.Key)
	slot := t.slotFor(m)
	at := t.put(value)
	if slot != nil {
		slot.Store(m.slot(at))
	} else {
		t.addOther(at)
	}
	return at
}

func (t *table[T]) addOther(at place) {
	value := t.at(at)
	name := t.name(value)
	t.othersMu.Lock()
	defer t.othersMu.Unlock()
	if t.others[name.Key] == nil {
		t.others[name.Key] = map[protocol.Hash]*T{}
	}
	t.others[name.Key][name.Digest], t.state(at).other = value, true
}

// slotFor returns the slot that a new value may take, or nil. It prefers the first, which readers find soonest.
func (t *table[T]) slotFor(m mixed) *atomic.Uint64 {
	b := t.bucketOf(m)
	used, at := b.seek(m)
	if at != nowhere { // no two may have one tag
		if first := t.first(m); first != nil {
			if t.stale == nil || !t.stale(first) {
				return nil
			}
			t.addOther(at)
		}
		return &b[used]
	}
	return t.freeSlot(b)
}

// freeSlot returns the first slot of a bucket that no value needs, or nil.
func (t *table[T]) freeSlot(b *bucket) *atomic.Uint64 {
	for i := range b {
		if slot := b[i].Load(); slot == 0 || t.lapsed(place(slot)) {
			return &b[i]
		}
	}
	// One value that is held for long keeps its page's other places from lapsing.
	for i := range b {
		slot := b[i].Load()
		if value := t.at(place(slot)); value == nil || uint32(t.mix(t.name(value).Key)) != uint32(slot>>32) {
			return &b[i]
		}
	}
	return nil
}

// remove takes out the value at a place, whatever holds it has.
func (t *table[T]) remove(at place) {
	if t.state(at).other {
		name := t.name(t.at(at))
		t.othersMu.Lock()
		if delete(t.others[name.Key], name.Digest); len(t.others[name.Key]) == 0 {
			delete(t.others, name.Key)
		}
		t.othersMu.Unlock()
	}
	t.clear(at)
}

// reserve makes room for so many values now, so that no burst waits for memory or for a copy.
func (t *table[T]) reserve(count int) {
	t.grow(count / pageCells)
	if size := 1 << bits.Len(uint(max(count/bucketLoad, 1)-1)); size > len(*t.buckets.Load()) {
		t.spread(size)
	}
}

// spread moves the slots to more buckets. It reads and writes in order, and loads no value.
func (t *table[T]) spread(size int) {
	old, next := *t.buckets.Load(), make(buckets, size)
	clear(next) // so that the system backs it now
	for number := range old {
		high := mixed(number/(len(old)/leastBuckets)) << 32
		for i := range old[number] {
			if slot := old[number][i].Load(); slot != 0 && !t.lapsed(place(slot)) {
				m := high | mixed(slot>>32)
				b := &next[next.numberOf(m)]
				free, _ := b.seek(m)
				b[free].Store(slot)
			}
		}
	}
	t.buckets.Store(&next)
}
