package ledger

import (
	"hash/maphash"
	"maps"
	"math/bits"

	"tidewater/internal/order/simd"
	"tidewater/protocol"
)

const (
	// A name (an ID or a Ref) starts with six bytes of expiry in milliseconds.
	// The first five choose a bucket.
	bucketBytes = 5
	bucketSpan  = 256 * protocol.Millisecond

	chunkBits  = 12
	chunkSize  = 1 << chunkBits
	firstCells = 16
	// An index this large is never rebuilt, because that would pause the ledger
	// for as long as clients who pick one expiry like. A new bucket takes over.
	largeCells = 1 << 19
)

// key is the last byte of a name's expiry and 152 bits of its hash. Every node
// cuts names alike, so even a collision would not make two nodes disagree.
type key [20]byte

type record struct {
	key    key
	offset uint32 // the record's number, less its bucket's first
}

// table maps names to numbers, which must never fall from one add to the next.
// It costs about 30 bytes a name, none of them pointers.
type table struct {
	buckets map[uint64]*bucket
	// recent saves the map lookup, because neighbours mostly expire together.
	// Only the writer changes it.
	recent [256]*bucket
}

// bucket is a log of the records that expire in one span, with an index.
type bucket struct {
	id     uint64
	first  uint64
	count  uint32
	chunks [][]record
	// cells is an open-addressed index. A cell is zero, or a record's place in
	// the log plus one, with the bits above len(cells) taken from its hash.
	cells []uint32
	older *bucket // the full bucket of the same span that this one took over from
}

func newTable() *table {
	return &table{buckets: map[uint64]*bucket{}}
}

func bucketOf(name *[32]byte) uint64 {
	return uint64(name[0])<<32 | uint64(name[1])<<24 | uint64(name[2])<<16 | uint64(name[3])<<8 | uint64(name[4])
}

func keyOf(name *[32]byte) *key { return (*key)(name[bucketBytes:]) }

// seed is secret, so that no client can grind names into one cell.
var seed = maphash.MakeSeed()

func (k *key) hash() uint64 { return maphash.Bytes(seed, k[:]) }

// hashed is a name with its hash, so that a warm and what follows it can share one.
type hashed struct {
	name *[32]byte
	hash uint64
}

func hashOf(name *[32]byte) hashed { return hashed{name, keyOf(name).hash()} }

// warm starts to load the cell where the search for a name begins.
func (t *table) warm(h hashed) {
	if b := t.bucket(bucketOf(h.name)); b != nil {
		simd.Touch(&b.cells[uint32(h.hash)&b.mask()])
	}
}

// get returns the number of a name. Several goroutines may call it at once.
func (t *table) get(h hashed) (uint64, bool) {
	return t.bucket(bucketOf(h.name)).get(keyOf(h.name), h.hash)
}

// get searches b, which may be nil, and the buckets that it took over from.
func (b *bucket) get(k *key, hash uint64) (uint64, bool) {
	for ; b != nil; b = b.older {
		if _, found := b.find(k, hash); found != nil {
			return b.first + uint64(found.offset), true
		}
	}
	return 0, false
}

// add gives a name a number, unless it has one, and reports whether it did.
func (t *table) add(h hashed, number uint64) bool {
	id, k, hash := bucketOf(h.name), keyOf(h.name), h.hash
	b := t.bucket(id)
	if _, found := b.get(k, hash); found {
		return false
	}
	if b == nil || int(b.count) >= len(b.cells)/4*3 {
		b = t.makeRoom(b, id, number)
	}
	if b.count%chunkSize == 0 {
		// A quiet span has a small index, and its first chunk grows by appending.
		b.chunks = append(b.chunks, make([]record, 0, min(len(b.cells)/2, chunkSize)))
	}
	last := &b.chunks[len(b.chunks)-1]
	*last = append(*last, record{*k, uint32(number - b.first)})
	b.count++
	b.index(hash, b.count)
	t.recent[uint8(id)] = b
	return true
}

func (t *table) bucket(id uint64) *bucket {
	if b := t.recent[uint8(id)]; b != nil && b.id == id {
		return b
	}
	return t.buckets[id]
}

// makeRoom returns a bucket with room for a span whose bucket is nil or full.
func (t *table) makeRoom(full *bucket, id, number uint64) *bucket {
	cells := firstCells
	switch before := t.buckets[id-1]; {
	case full != nil && len(full.cells) < largeCells:
		full.grow()
		return full
	case full != nil:
		cells = 4 * len(full.cells)
	case before != nil: // a span is likely to be as busy as the one before
		cells = min(max(cells, 1<<bits.Len32(before.count+before.count/2)), largeCells)
	}
	b := &bucket{id: id, first: number, cells: make([]uint32, cells), older: full}
	t.buckets[id] = b
	return b
}

func (b *bucket) mask() uint32           { return uint32(len(b.cells) - 1) }
func (b *bucket) tag(hash uint64) uint32 { return uint32(hash>>32) &^ b.mask() }
func (b *bucket) at(i uint32) *record    { return &b.chunks[i>>chunkBits][i%chunkSize] }

// find returns the cell and record of k, or a nil record.
func (b *bucket) find(k *key, hash uint64) (uint32, *record) {
	mask, tag := b.mask(), b.tag(hash)
	for cell := uint32(hash) & mask; ; cell = (cell + 1) & mask {
		value := b.cells[cell]
		if value == 0 {
			return cell, nil
		}
		if value&^mask == tag {
			if r := b.at(value&mask - 1); r.key == *k {
				return cell, r
			}
		}
	}
}

// grow doubles the index. It adds records in the log's order, which truncate
// relies on.
func (b *bucket) grow() {
	b.cells = make([]uint32, 2*len(b.cells))
	for i := range b.count {
		b.index(b.at(i).key.hash(), i+1)
	}
}

func (b *bucket) index(hash uint64, place uint32) {
	cell := uint32(hash) & b.mask()
	for b.cells[cell] != 0 {
		cell = (cell + 1) & b.mask()
	}
	b.cells[cell] = b.tag(hash) | place
}

// truncate removes the names whose number is at least from. Newest first, a
// cell can simply be emptied: no older record's search passed over it.
func (t *table) truncate(from uint64) {
	clear(t.recent[:])
	for id, b := range t.buckets {
		for b != nil && b.first >= from {
			b = b.older
		}
		if b == nil {
			delete(t.buckets, id)
			continue
		}
		t.buckets[id] = b
		for r := b.at(b.count - 1); b.first+uint64(r.offset) >= from; r = b.at(b.count - 1) {
			cell, _ := b.find(&r.key, r.key.hash())
			b.cells[cell] = 0
			b.count--
			last := len(b.chunks) - 1
			if b.chunks[last] = b.chunks[last][:b.count%chunkSize]; len(b.chunks[last]) == 0 {
				b.chunks = b.chunks[:last]
			}
		}
	}
}

// forget removes the buckets whose names all expire before horizon.
func (t *table) forget(horizon protocol.Stamp) {
	clear(t.recent[:])
	maps.DeleteFunc(t.buckets, func(id uint64, _ *bucket) bool { return id < uint64(horizon/bucketSpan) })
}

// least returns the lowest number that forget(horizon) would keep, or limit.
func (t *table) least(horizon protocol.Stamp, limit uint64) uint64 {
	for id, b := range t.buckets {
		for ; b != nil && id >= uint64(horizon/bucketSpan); b = b.older {
			limit = min(limit, b.first)
		}
	}
	return limit
}

func (t *table) len() (names int) {
	for _, b := range t.buckets {
		for ; b != nil; b = b.older {
			names += int(b.count)
		}
	}
	return names
}
