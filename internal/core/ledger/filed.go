package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"sync"
)

// A node must remember every unexpired name that the network orders, whatever its own memory.
// Past Config.NamesBytes a table moves buckets to the disk, and keeps under 2 bytes of each name.

const (
	recordBytes = 16
	// A shelf has about shelfNames, and is what one search reads.
	shelfNames = 32
	// With wordNames to a word of the filter, about one search in 100 reads in vain.
	wordNames = 5
	// A table is weighed each time that it has gained a name for every weighingBytes of its limit.
	weighingBytes = 512
)

// filed is a bucket's records on disk, in shelves by their hash. It never changes, so copies of a table share it.
type filed struct {
	data    io.ReaderAt
	filter  []uint64
	shelves []shelf // and one more, where the last ends
}

type shelf struct{ start, sum uint32 } // start counts records

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// filedCells is the index of every filed bucket. It finds nothing and has no room.
var filedCells = []uint32{0}

// relieve files the largest buckets until the rest are within the table's limit. Only the writer may call it, and
// it holds the readers' lock, if there is one, only to swap each. What the disk does not take stays in memory for now.
func (t *table) relieve(readers sync.Locker) {
	if t.limit == 0 || t.unweighed*weighingBytes < t.limit {
		return
	}
	t.unweighed = 0
	for bytes, largest := t.weigh(); bytes > t.limit; bytes, largest = t.weigh() {
		f, err := largest.file(t.spill)
		if err != nil {
			return
		}
		if readers != nil {
			readers.Lock()
		}
		largest.filed, largest.end, largest.chunks, largest.cells = f, math.MaxUint64, nil, filedCells
		if readers != nil {
			readers.Unlock()
		}
	}
}

// weigh returns the bytes of the buckets that are in memory, and the largest of them.
func (t *table) weigh() (total int, largest *bucket) {
	most := 0
	for _, b := range t.buckets {
		for ; b != nil; b = b.older {
			if b.filed != nil {
				continue
			}
			bytes := 4*len(b.cells) + recordBytes*int(b.count)
			if total += bytes; bytes > most || bytes == most && b.id < largest.id {
				most, largest = bytes, b
			}
		}
	}
	return total, largest
}

// file writes out a bucket's records.
func (b *bucket) file(spill func([]byte) (io.ReaderAt, error)) (f *filed, err error) {
	f = &filed{filter: make([]uint64, b.count/wordNames+1), shelves: make([]shelf, b.count/shelfNames+2)}
	for i := range b.count {
		p := &b.at(i).fingerprint
		word, bits := f.marks(p)
		*word |= bits
		f.shelves[f.shelfOf(p)].start++
	}
	for i := range f.shelves[1:] {
		f.shelves[i+1].start += f.shelves[i].start
	}
	// Each shelf now has its end, and is filled from there.
	data := make([]byte, recordBytes*int(b.count))
	for i := range b.count {
		r := b.at(i)
		s := &f.shelves[f.shelfOf(&r.fingerprint)]
		s.start--
		for k, word := range [...]uint32{r.fingerprint[0], r.fingerprint[1], r.fingerprint[2], r.offset} {
			binary.LittleEndian.PutUint32(data[recordBytes*int(s.start)+4*k:], word)
		}
	}
	for i := range len(f.shelves) - 1 {
		from, to := f.bounds(i)
		f.shelves[i].sum = crc32.Checksum(data[from:to], castagnoli)
	}
	f.data, err = spill(data)
	return f, err
}

func within(hash uint32, count int) int { return int(uint64(hash) * uint64(count) >> 32) }

func (f *filed) shelfOf(p *fingerprint) int { return within(p.hash(), len(f.shelves)-1) }

func (f *filed) bounds(shelf int) (from, to int) {
	return recordBytes * int(f.shelves[shelf].start), recordBytes * int(f.shelves[shelf+1].start)
}

// marks returns a name's word of the filter, and its bits there.
func (f *filed) marks(p *fingerprint) (word *uint64, bits uint64) {
	x := stir(uint64(p[2])<<32 | uint64(p[1]))
	return &f.filter[within(p.hash(), len(f.filter))], 1<<(x&63) | 1<<(x>>6&63) | 1<<(x>>12&63) | 1<<(x>>18&63) | 1<<(x>>24&63)
}

var spareShelves = sync.Pool{New: func() any { return new([]byte) }}

// find returns a name's offset. It panics if the disk fails, since either answer could order a call twice or deny one.
func (f *filed) find(p *fingerprint) (offset uint32, found bool) {
	if word, bits := f.marks(p); *word&bits != bits {
		return 0, false
	}
	i := f.shelfOf(p)
	from, to := f.bounds(i)
	if from == to {
		return 0, false
	}
	room := spareShelves.Get().(*[]byte)
	defer spareShelves.Put(room)
	*room = append((*room)[:0], make([]byte, to-from)...)
	_, err := f.data.ReadAt(*room, int64(from))
	if err == nil && crc32.Checksum(*room, castagnoli) != f.shelves[i].sum {
		err = errors.New("it has changed them")
	}
	if err != nil {
		panic(fmt.Errorf("the disk cannot give back the unexpired IDs; mend it and start again: %w", err))
	}
	le := binary.LittleEndian
	for r := *room; len(r) > 0; r = r[recordBytes:] {
		if (fingerprint{le.Uint32(r), le.Uint32(r[4:]), le.Uint32(r[8:])}) == *p {
			return le.Uint32(r[12:]), true
		}
	}
	return 0, false
}
