package ledger

import (
	"io"
	"maps"
	"math/bits"
	"slices"

	"tidewater/protocol"
	"tidewater/protocol/prefetch"
)

const (
	chunkBits  = 12
	chunkSize  = 1 << chunkBits
	firstCells = 16
	// An index this large is never rebuilt: a new bucket takes over instead.
	// Otherwise clients could pause the ledger for as long as they liked, by all
	// picking one expiry.
	largeCells = 1 << 19
)

type record struct {
	fingerprint fingerprint
	offset      uint32 // the record's number, less its bucket's first
}

// table maps names to numbers, which must never fall from one add to the next.
// It costs about 23 bytes a name, none of them pointers, until it reaches its limit: see filed.
type table struct {
	buckets map[uint64]*bucket
	// recent saves the map lookup, because neighbours mostly expire together. It has one of the buckets
	// with each index, or nil if there is none. Only the writer changes it.
	recent [256]*bucket

	// These are Config's NamesBytes and Spill.
	limit     int
	spill     func([]byte) (io.ReaderAt, error)
	unweighed int // the names added since relieve last looked
}

// bucket is a log of the records that expire in one span, with an index.
type bucket struct {
	id     uint64
	first  uint64
	count  uint32
	chunks [][]record
	// cells is an open-addressed index. A cell is zero, or a record's place in
	// the log plus one, with the bits above mask taken from its fingerprint.
	cells []uint32
	mask  uint32
	older *bucket // the full bucket of the same span that this one took over from

	// filed, unless nil, has the records in place of chunks. Those numbered from end on have been removed.
	filed *filed
	end   uint64
}

// bundleBucket is the format bit, as it falls in a bucket's id. Each format has its own bucket for a span.
const bundleBucket = 1 << (8*bucketBytes - 1)

func spanOf(id uint64) uint64 { return id &^ bundleBucket }

// recentIndex keeps the two buckets of a span apart.
func recentIndex(id uint64) uint8 { return uint8(id ^ id>>(8*bucketBytes-8)) }

func newTable(config Config) *table {
	return &table{buckets: map[uint64]*bucket{}, limit: config.NamesBytes, spill: config.Spill}
}

// noCell stands for the cells of a span that has none.
var noCell uint32

// firstCell returns where the search for a name begins.
func (t *table) firstCell(p *place) *uint32 {
	if b := t.bucket(p.bucket); b != nil {
		return &b.cells[b.home(&p.fingerprint)]
	}
	return &noCell
}

// warm loads the first cells of some names.
func (t *table) warm(places []place) {
	var cells [2 * warmSpan]*uint32
	for part := range slices.Chunk(places, len(cells)) {
		for i := range part {
			cells[i] = t.firstCell(&part[i])
		}
		loadEach(cells[:len(part)])
	}
}

// loadEach has nothing else in its loop, so that the most misses overlap.
func loadEach(cells []*uint32) {
	for _, cell := range cells {
		prefetch.Load(cell)
	}
}

// get returns the number of a name. Several goroutines may call it at once.
func (t *table) get(p *place) (uint64, bool) { return t.bucket(p.bucket).get(&p.fingerprint) }

func (t *table) has(p *place) bool {
	_, found := t.get(p)
	return found
}

// get searches b, which may be nil, and the buckets that it took over from.
func (b *bucket) get(p *fingerprint) (uint64, bool) {
	for ; b != nil; b = b.older {
		if b.filed != nil {
			if offset, found := b.filed.find(p); found && b.first+uint64(offset) < b.end {
				return b.first + uint64(offset), true
			}
		} else if _, found := b.find(p); found != nil {
			return b.first + uint64(found.offset), true
		}
	}
	return 0, false
}

// add gives a name a number, unless it has one, and reports whether it did.
func (t *table) add(p *place, number uint64) bool {
	id := p.bucket
	b := t.bucket(id)
	var cell uint32
	rest := b
	if b != nil && b.filed == nil {
		var found *record
		if cell, found = b.find(&p.fingerprint); found != nil {
			return false
		}
		rest = b.older
	}
	if _, found := rest.get(&p.fingerprint); found {
		return false
	}
	if b == nil || int(b.count) >= len(b.cells)/4*3 {
		b = t.makeRoom(b, id, number)
		cell, _ = b.find(&p.fingerprint)
	}
	if b.count%chunkSize == 0 {
		// A quiet span has a small index, and its first chunk grows by appending.
		b.chunks = append(b.chunks, make([]record, 0, min(len(b.cells)/2, chunkSize)))
	}
	last := &b.chunks[len(b.chunks)-1]
	*last = append(*last, record{p.fingerprint, uint32(number - b.first)})
	b.count++
	t.unweighed++
	b.cells[cell] = b.tag(&p.fingerprint) | b.count
	if recent := &t.recent[recentIndex(id)]; *recent != b {
		*recent = b
	}
	return true
}

func (t *table) bucket(id uint64) *bucket {
	if b := t.recent[recentIndex(id)]; b == nil || b.id == id {
		return b
	}
	return t.buckets[id]
}

// index fills recent again.
func (t *table) index() {
	clear(t.recent[:])
	for id, b := range t.buckets {
		t.recent[recentIndex(id)] = b
	}
}

// makeRoom returns a bucket with room for a span whose bucket is nil or full.
func (t *table) makeRoom(full *bucket, id, number uint64) *bucket {
	cells := firstCells
	switch {
	case full != nil && full.filed != nil:
	case full != nil && len(full.cells) < largeCells:
		full.grow()
		return full
	case full != nil:
		cells = 4 * len(full.cells)
	default:
		// A span is likely to be as busy as those before. The last may not be over yet.
		for back := uint64(1); back <= 2; back++ {
			if before := t.buckets[id-back]; before != nil {
				cells = min(max(cells, int(before.count)*7/4), largeCells)
			}
		}
	}
	b := &bucket{id: id, first: number, older: full}
	b.setCells(cells)
	t.buckets[id] = b
	return b
}

func (b *bucket) setCells(count int) {
	b.cells, b.mask = make([]uint32, count), 1<<bits.Len(uint(count))-1
}

func (b *bucket) home(p *fingerprint) uint32 {
	return uint32(within(p.hash(), len(b.cells)))
}
func (b *bucket) tag(p *fingerprint) uint32 { return p[2] &^ b.mask }
func (b *bucket) at(i uint32) *record       { return &b.chunks[i>>chunkBits][i%chunkSize] }

// find returns the cell and record of a fingerprint, or a nil record and the cell that it would take.
func (b *bucket) find(p *fingerprint) (uint32, *record) {
	cells, mask, tag := b.cells, b.mask, b.tag(p)
	for cell := b.home(p); ; {
		value := cells[cell]
		if value == 0 {
			return cell, nil
		}
		if value&^mask == tag {
			if r := b.at(value&mask - 1); r.fingerprint == *p {
				return cell, r
			}
		}
		if cell++; int(cell) == len(cells) {
			cell = 0
		}
	}
}

// grow doubles the index. It adds records in the log's order, which truncate
// relies on.
func (b *bucket) grow() {
	b.setCells(2 * len(b.cells))
	for i := range b.count {
		p := &b.at(i).fingerprint
		cell, _ := b.find(p)
		b.cells[cell] = b.tag(p) | (i + 1)
	}
}

// truncate removes the names whose number is at least from. Newest first, a
// cell can simply be emptied: no older record's search passed over it.
func (t *table) truncate(from uint64) {
	defer t.index()
	for id, b := range t.buckets {
		for b != nil && b.first >= from {
			b = b.older
		}
		if b == nil {
			delete(t.buckets, id)
			continue
		}
		if t.buckets[id] = b; b.filed != nil {
			b.end = min(b.end, from)
			continue
		}
		for r := b.at(b.count - 1); b.first+uint64(r.offset) >= from; r = b.at(b.count - 1) {
			cell, _ := b.find(&r.fingerprint)
			b.cells[cell] = 0
			b.count--
			last := len(b.chunks) - 1
			if b.chunks[last] = b.chunks[last][:b.count%chunkSize]; len(b.chunks[last]) == 0 {
				b.chunks = b.chunks[:last]
			}
		}
	}
}

// forget removes the buckets whose names all expire before oldest.
func (t *table) forget(oldest protocol.Stamp) {
	defer t.index()
	maps.DeleteFunc(t.buckets, func(id uint64, _ *bucket) bool { return spanOf(id) < uint64(oldest/bucketSpan) })
}

// least returns the lowest number that forget(oldest) would keep, or limit.
func (t *table) least(oldest protocol.Stamp, limit uint64) uint64 {
	for id, b := range t.buckets {
		for ; b != nil && spanOf(id) >= uint64(oldest/bucketSpan); b = b.older {
			limit = min(limit, b.first)
		}
	}
	return limit
}
