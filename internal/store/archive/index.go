package archive

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// An index record maps keys to ordinals. It has a version, then each bucket's
// start, count and checksum, then each bucket's cells. A key's high bits choose
// the bucket, and a cell has its low bits and the ordinal. A lookup reads one
// bucket, and a match is only a hint that the entry itself settles.
const (
	bucketBytes     = 12
	cellBytes       = 5
	fingerprintMask = 1<<(8*cellBytes-ordinalBits) - 1
	cellsPerBucket  = 256

	chainBits = 15
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// keyOf hashes an ID by multiply-shift. The seed is secret, so clients cannot
// grind IDs that crowd one bucket.
func keyOf(id *protocol.ID, seed uint64) uint32 {
	return uint32(binary.LittleEndian.Uint64(id[8:]) * seed >> 32)
}

// keyChains is the open table's index. Adding touches one cached word and
// appends, where a flat hash table would miss the cache for every entry.
type keyChains struct {
	heads [1 << chainBits]uint32 // An ordinal plus one, or zero.
	links []link                 // By ordinal.
}

type link struct{ key, next uint32 }

func (c *keyChains) add(key uint32) {
	head := &c.heads[key>>(32-chainBits)]
	c.links = append(c.links, link{key, *head})
	*head = uint32(len(c.links))
}

func (c *keyChains) find(key uint32) (ordinals []uint32) {
	for at := c.heads[key>>(32-chainBits)]; at != 0; at = c.links[at-1].next {
		if c.links[at-1].key == key {
			ordinals = append(ordinals, at-1)
		}
	}
	return ordinals
}

// bucketBits is the logarithm of the number of buckets.
func bucketBits(entries uint32) int { return bits.Len32((max(entries, 1) - 1) / cellsPerBucket) }

func bucketOf(key uint32, bits int) int { return int(uint64(key) >> (32 - bits)) }

// bucketSum covers the bucket's start and count too, and is not zero for zeros.
func bucketSum(bucket, cells []byte) uint32 {
	return crc32.Update(crc32.Checksum(bucket[:8], castagnoli), castagnoli, cells)
}

func (c *keyChains) appendIndex(b []byte) []byte {
	bits := bucketBits(uint32(len(c.links)))
	ends := make([]uint32, 1<<bits+1)
	for _, l := range c.links {
		ends[bucketOf(l.key, bits)+1]++
	}
	for i := range 1 << bits {
		ends[i+1] += ends[i]
	}
	b = append(b, FormatVersion)
	start, size := len(b), bucketBytes<<bits+cellBytes*len(c.links)
	b = slices.Grow(b, size)[:start+size]
	buckets, cells := b[start:], b[start+bucketBytes<<bits:]
	for ordinal, l := range c.links {
		end := &ends[bucketOf(l.key, bits)]
		cell, value := cells[*end*cellBytes:][:cellBytes], uint64(l.key&fingerprintMask)<<ordinalBits|uint64(ordinal)
		cell[0] = byte(value >> 32)
		binary.BigEndian.PutUint32(cell[1:], uint32(value))
		*end++
	}
	first := uint32(0)
	for i, end := range ends[:1<<bits] {
		bucket := buckets[i*bucketBytes:]
		binary.BigEndian.PutUint32(bucket, first)
		binary.BigEndian.PutUint32(bucket[4:], end-first)
		binary.BigEndian.PutUint32(bucket[8:], bucketSum(bucket, cells[first*cellBytes:end*cellBytes]))
		first = end
	}
	return b
}

// searchIndex returns the ordinals that may have key, in the index at loc.
func searchIndex(read func([]byte, wal.Loc) error, loc wal.Loc, entries, key uint32) (ordinals []uint32, err error) {
	bits := bucketBits(entries)
	bucket := make([]byte, bucketBytes)
	if err := read(bucket, loc+1+wal.Loc(bucketOf(key, bits)*bucketBytes)); err != nil {
		return nil, err
	}
	first, count := binary.BigEndian.Uint32(bucket), binary.BigEndian.Uint32(bucket[4:])
	if first > entries || count > entries-first {
		return nil, damagef("the index at log address %d has a bucket out of bounds", loc)
	}
	cells := make([]byte, count*cellBytes)
	if err := read(cells, loc+1+bucketBytes<<bits+wal.Loc(first*cellBytes)); err != nil {
		return nil, err
	}
	if bucketSum(bucket, cells) != binary.BigEndian.Uint32(bucket[8:]) {
		return nil, damagef("the index at log address %d has a wrong checksum", loc)
	}
	for ; len(cells) > 0; cells = cells[cellBytes:] {
		if value := uint64(cells[0])<<32 | uint64(binary.BigEndian.Uint32(cells[1:])); uint32(value>>ordinalBits) == key&fingerprintMask {
			ordinals = append(ordinals, uint32(value&(maxTableEntries-1)))
		}
	}
	return ordinals, nil
}
