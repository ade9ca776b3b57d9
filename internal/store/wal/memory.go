package wal

import (
	"hash/crc32"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"tidewater/internal/store/disk"
)

const (
	// chunkBytes is about what a sync writes in a burst. A log with shorter files has chunks of their size.
	chunkBytes     = 1 << 20
	maxSpareChunks = 16
	// A payload of longCopy bytes or more is copied outside the log's lock. The log's own are shorter.
	longCopy = 2 * disk.SectorBytes
)

// memory holds all of the log that is not synced, and the newest that is. Its chunks go round in a
// ring, so a steady log allocates nothing and touches no new page. Log.mu guards it.
type memory struct {
	chunkBytes int
	keep       int      // chunks, beside the last
	chunks     []*chunk // with no gap between them, and the last reaches the end of a log that has not failed
	spare      []*chunk
	// Readers get nothing from below forgotten.
	forgotten Loc

	copying []Loc // the records whose payloads are still coming, rising
	copied  sync.Cond
	// later has those of copying that nobody has begun to copy.
	later, spareBatches []*batch
}

// piece is a run of bytes within one file.
type piece struct {
	at, file Loc
	data     []byte
	readers  *atomic.Int32 // of its chunk; one that has any is not used again
}

func (p *piece) end() Loc { return p.at + Loc(len(p.data)) }

type chunk struct {
	piece
	room []byte
}

func (m *memory) open(lock sync.Locker, bytes int, fileBytes Loc) {
	m.chunkBytes = int(min(chunkBytes, fileBytes))
	m.keep, m.copied.L = bytes/m.chunkBytes, lock
}

// extend appends to room the memory for the next length bytes, which start at an address in a file.
func (m *memory) extend(room [][]byte, file, at Loc, length int) [][]byte {
	for length > 0 {
		if n := len(m.chunks); n == 0 || m.chunks[n-1].file != file || len(m.chunks[n-1].data) == cap(m.chunks[n-1].data) {
			m.chunks = append(m.chunks, m.newChunk(file, at))
		}
		last := m.chunks[len(m.chunks)-1]
		from := len(last.data)
		last.data = last.data[:min(from+length, cap(last.data))]
		room, length, at = append(room, last.data[from:]), length-len(last.data[from:]), last.end()
	}
	return room
}

func (m *memory) newChunk(file, at Loc) (c *chunk) {
	if last := len(m.spare) - 1; last >= 0 {
		c, m.spare[last], m.spare = m.spare[last], nil, m.spare[:last]
	} else {
		c = &chunk{piece{readers: new(atomic.Int32)}, make([]byte, m.chunkBytes)}
	}
	if c.at, c.file, c.data = at, file, c.room[:0]; len(c.room) == chunkBytes {
		c.data = disk.Aligned(c.room, int64(at-file))[:0]
	}
	return c
}

// scatter fills room with the parts, and returns its checksum. That is quicker of a few long runs than of many short ones.
func scatter(room [][]byte, parts ...[]byte) (sum uint32) {
	var part []byte
	for _, run := range room {
		for rest := run; len(rest) > 0; {
			if len(part) == 0 {
				part, parts = parts[0], parts[1:]
			}
			n := copy(rest, part)
			part, rest = part[n:], rest[n:]
		}
		sum = crc32.Update(sum, castagnoli, run)
	}
	return sum
}

func (m *memory) beginCopy(record Loc) { m.copying = append(m.copying, record) }

func (m *memory) endCopy(record Loc) {
	i := slices.Index(m.copying, record)
	m.copying = slices.Delete(m.copying, i, i+1)
	m.copied.Broadcast()
}

// awaitCopies returns once all below an address is in place. It may let go of the lock meanwhile.
func (m *memory) awaitCopies(below Loc) {
	m.copyBatches(below)
	for len(m.copying) > 0 && m.copying[0] < below {
		m.copied.Wait()
	}
}

// bounds returns the addresses that it holds.
func (m *memory) bounds(synced Loc) (from, to Loc) {
	if len(m.chunks) == 0 {
		return synced, synced
	}
	return max(m.chunks[0].at, m.forgotten), m.chunks[len(m.chunks)-1].end()
}

// appendPieces appends what it holds from one address up to another.
func (m *memory) appendPieces(pieces []piece, from, to Loc) []piece {
	from = max(from, m.forgotten)
	for _, c := range m.chunks[m.below(from):] {
		low, high := max(c.at, from), min(c.end(), to)
		if low >= high {
			break
		}
		pieces = append(pieces, piece{low, c.file, c.data[low-c.at : high-c.at], c.readers})
	}
	return pieces
}

// below counts the chunks that end at or before an address.
func (m *memory) below(loc Loc) int {
	return sort.Search(len(m.chunks), func(i int) bool { return m.chunks[i].end() > loc })
}

// trim lets go of the oldest synced chunks. The last always stays, since it has room.
func (m *memory) trim(synced Loc) {
	old := max(min(m.below(synced), len(m.chunks)-1-m.keep), 0)
	for _, c := range m.chunks[:old] {
		if len(m.spare) < min(2+m.keep/16, maxSpareChunks) && c.readers.Load() == 0 {
			m.spare = append(m.spare, c)
		}
	}
	m.chunks = slices.Delete(m.chunks, 0, old)
}

// forget leaves what is below a synced address to the disk.
func (m *memory) forget(below Loc) { m.forgotten = max(m.forgotten, below) }
