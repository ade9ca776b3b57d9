package ledger

import (
	"hash/maphash"
	"math/bits"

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
	seed    maphash.Seed // secret, so that no client can grind names into one cell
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
}

func newTable() *table {
	return &table{seed: maphash.MakeSeed(), buckets: map[uint64]*bucket{}}
}

func bucketOf(name *[32]byte) uint64 {
	return uint64(name[0])<<32 | uint64(name[1])<<24 | uint64(name[2])<<16 | uint64(name[3])<<8 | uint64(name[4])
}

func keyOf(name *[32]byte) *key { return (*key)(name[bucketBytes:]) }

func (t *table) hash(k *key) uint64 { return maphash.Bytes(t.seed, k[:]) }

// get returns the number of a name. Several goroutines may call it at once.
func (t *table) get(name *[32]byte) (uint64, bool) {
	b := t.bucket(bucketOf(name))
	if b == nil {
		return 0, false
	}
	k := keyOf(name)
	if _, found := b.find(k, t.hash(k)); found != nil {
		return b.first + uint64(found.offset), true
	}
	return 0, false
}

// add gives a name a number, unless it has one, and reports whether it did.
func (t *table) add(name *[32]byte, number uint64) bool {
	b := t.open(bucketOf(name), number)
	k := keyOf(name)
	hash := t.hash(k)
	cell, found := b.find(k, hash)
	if found != nil {
		return false
	}
	if b.count%chunkSize == 0 {
		// The first chunk grows by appending, so that a quiet span stays small.
		b.chunks = append(b.chunks, make([]record, 0, min(b.count, chunkSize)))
	}
	last := &b.chunks[len(b.chunks)-1]
	*last = append(*last, record{*k, uint32(number - b.first)})
	b.count++
	b.cells[cell] = b.tag(hash) | b.count
	if int(b.count) > len(b.cells)/4*3 {
		t.grow(b)
	}
	return true
}

func (t *table) bucket(id uint64) *bucket {
	if b := t.recent[uint8(id)]; b != nil && b.id == id {
		return b
	}
	return t.buckets[id]
}

func (t *table) open(id, number uint64) *bucket {
	b := t.bucket(id)
	if b == nil {
		// A span is likely to be as busy as the one before.
		cells := firstCells
		if before := t.buckets[id-1]; before != nil {
			cells = max(cells, 1<<bits.Len32(before.count+before.count/2))
		}
		b = &bucket{id: id, first: number, cells: make([]uint32, cells)}
		t.buckets[id] = b
	}
	t.recent[uint8(id)] = b
	return b
}

func (b *bucket) mask() uint32           { return uint32(len(b.cells) - 1) }
func (b *bucket) tag(hash uint64) uint32 { return uint32(hash>>32) &^ b.mask() }
func (b *bucket) at(i uint32) *record    { return &b.chunks[i>>chunkBits][i%chunkSize] }

// find returns the cell and record of k, or else the empty cell where it belongs.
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
func (t *table) grow(b *bucket) {
	b.cells = make([]uint32, 2*len(b.cells))
	mask := b.mask()
	for i := range b.count {
		hash := t.hash(&b.at(i).key)
		cell := uint32(hash) & mask
		for b.cells[cell] != 0 {
			cell = (cell + 1) & mask
		}
		b.cells[cell] = b.tag(hash) | (i + 1)
	}
}

// truncate removes the names whose number is at least from. Newest first, a
// cell can simply be emptied: no older record's search passed over it.
func (t *table) truncate(from uint64) {
	for _, b := range t.buckets {
		if b.first >= from {
			t.remove(b)
			continue
		}
		for r := b.at(b.count - 1); b.first+uint64(r.offset) >= from; r = b.at(b.count - 1) {
			cell, _ := b.find(&r.key, t.hash(&r.key))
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
	for id, b := range t.buckets {
		if id < uint64(horizon/bucketSpan) {
			t.remove(b)
		}
	}
}

// least returns the lowest number that forget(horizon) would keep, or limit.
func (t *table) least(horizon protocol.Stamp, limit uint64) uint64 {
	for id, b := range t.buckets {
		if id >= uint64(horizon/bucketSpan) {
			limit = min(limit, b.first)
		}
	}
	return limit
}

func (t *table) remove(b *bucket) {
	delete(t.buckets, b.id)
	if t.recent[uint8(b.id)] == b {
		t.recent[uint8(b.id)] = nil
	}
}

func (t *table) len() (names int) {
	for _, b := range t.buckets {
		names += int(b.count)
	}
	return names
}
