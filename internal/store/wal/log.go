package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/store/disk"
)

const (
	chunkBytes      = 256 << 10
	maxSpareChunks  = 32
	minimumFileSize = 256
)

// Log is an open log.
type Log struct {
	fsys      disk.FS
	dir       string
	fileBytes Loc
	opened    Loc // The end at Open.
	lock      io.Closer
	readers   handles

	failedRead atomic.Pointer[failedRead]
	draft      atomic.Pointer[Draft]
	drafted    atomic.Uint64 // Bytes.
	foreign    bool          // See OpenVolume.

	// mu guards the fields below, and is never held across a disk operation.
	mu          sync.Mutex
	failure     error
	files       []Loc // Each file's first address, rising. The last may not be on disk yet.
	salt        uint32
	end         Loc
	synced      Loc
	cut         Loc     // See PrunedBelow.
	chunks      []chunk // Everything in [synced, end).
	spare       [][]byte
	marks       marks
	syncedMarks marks
	scratch     [headerBytes]byte
	volumes     []Span // The sealed ones, rising.
	volumeBytes int64
	deletions   int64
	nextVolume  Loc

	// writing guards the fields below, and orders Sync and Close.
	writing    sync.Mutex
	tail       tail
	syncMarker disk.File
	evictor    evictor

	// pruning guards the fields below, and orders calls of Prune and Reserve.
	pruning sync.Mutex
	cutSlot int64 // Where the next cut is recorded.
	floor   floorRecord
}

// chunk is a run of unsynced bytes within one file.
type chunk struct {
	at   Loc
	file Loc
	data []byte
}

// Append adds a record whose payload is the parts joined, and returns the
// payload's address. It copies the parts and never waits for the disk. A
// failed log drops the record; Sync reports why.
func (l *Log) Append(kind Kind, parts ...[]byte) Loc {
	length, sum := 0, uint32(0)
	for _, part := range parts {
		length, sum = length+len(part), crc32.Update(sum, castagnoli, part)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case kind <= kindMarks:
		l.fail(fmt.Errorf("record kind %d is reserved", kind))
	case length > MaxRecordBytes:
		l.fail(fmt.Errorf("a record of %d bytes is over the limit of %d", length, MaxRecordBytes))
	case l.end-l.synced+Loc(length) > MaxBacklogBytes:
		l.fail(fmt.Errorf("the disk is too slow: over %d bytes wait for a sync", MaxBacklogBytes))
	}
	l.rollIfFull()
	return l.put(header{length: uint32(length), kind: kind, sum: sum}, parts...)
}

func (l *Log) fail(err error) {
	if l.failure == nil {
		l.failure = err
	}
}

func (l *Log) put(h header, parts ...[]byte) Loc {
	h.lag = uint32(min(l.end-l.synced, unknownLag))
	h.encode(l.scratch[:], l.end, l.salt)
	l.buffer(l.scratch[:])
	loc := l.end
	for _, part := range parts {
		l.buffer(part)
	}
	if h.length == 0 {
		l.buffer([]byte{0})
	}
	return loc
}

func (l *Log) buffer(data []byte) {
	if l.failure != nil {
		l.end += Loc(len(data))
		return
	}
	file := l.files[len(l.files)-1]
	for len(data) > 0 {
		last := len(l.chunks) - 1
		if last < 0 || l.chunks[last].file != file || len(l.chunks[last].data) == cap(l.chunks[last].data) {
			l.chunks, last = append(l.chunks, chunk{l.end, file, l.newBuffer()}), last+1
		}
		buffer := &l.chunks[last].data
		length := min(len(data), cap(*buffer)-len(*buffer))
		*buffer, data = append(*buffer, data[:length]...), data[length:]
		l.end += Loc(length)
	}
}

func (l *Log) newBuffer() []byte {
	if last := len(l.spare) - 1; last >= 0 {
		buffer := l.spare[last]
		l.spare = l.spare[:last]
		return buffer
	}
	return make([]byte, 0, min(chunkBytes, l.fileBytes))
}

func (l *Log) rollIfFull() {
	if l.failure == nil && l.end-l.files[len(l.files)-1] >= l.fileBytes {
		l.roll()
	}
}

// roll starts a file. It opens with the marks, so Open reads no earlier one.
func (l *Log) roll() {
	l.salt = newSalt()
	l.files = append(l.files, l.end)
	l.buffer(encodeFileHeader(l.end, l.salt))
	l.putMarks()
}

func (l *Log) putMarks() {
	payload := l.marks.encode()
	l.put(header{length: uint32(len(payload)), kind: kindMarks, sum: checksum(payload)}, payload)
}

// SetMark sets where an owner starts to read after a restart: a record's Loc,
// or a value of End. It is itself a record, so it is durable after the next
// Sync and never before anything appended ahead of it.
func (l *Log) SetMark(owner Owner, loc Loc) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.marks[owner] = loc
	l.rollIfFull()
	l.putMarks()
}

// Mark returns an owner's mark, or 0 if it has none.
func (l *Log) Mark(owner Owner) Loc { return l.locked(&l.marks[owner]) }

// End returns the address after all that was appended. It is durable once Sync
// returns at least this value.
func (l *Log) End() Loc { return l.locked(&l.end) }

// Synced returns the address after all that is durable.
func (l *Log) Synced() Loc { return l.locked(&l.synced) }

func (l *Log) locked(field *Loc) Loc {
	l.mu.Lock()
	defer l.mu.Unlock()
	return *field
}

// First returns the lowest address that is not pruned.
func (l *Log) First() Loc {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.files[0]
}

// Err returns the sticky failure, if there is one.
func (l *Log) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failure
}

func (l *Log) path(base Loc) string { return filepath.Join(l.dir, fileName(base)) }

// extent returns the bounds of the file that holds loc.
func (l *Log) extent(loc Loc) (base, limit Loc, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	next, _ := slices.BinarySearch(l.files, loc+1)
	switch {
	case errors.Is(l.failure, ErrClosed):
		return 0, 0, ErrClosed
	case l.foreign && (loc < l.volumes[0].From || loc >= l.volumes[0].To):
		return 0, 0, fmt.Errorf("%w: address %d is outside its volume", ErrDamaged, loc)
	case loc >= FirstVolume:
		return l.volumeExtent(loc)
	case loc >= l.end:
		return 0, 0, fmt.Errorf("log address %d is past the end, %d: %w", loc, l.end, io.ErrUnexpectedEOF)
	case next == 0:
		return 0, 0, ErrPruned
	case next == len(l.files):
		return l.files[next-1], l.end, nil
	}
	return l.files[next-1], l.files[next], nil
}

// Free returns how many more bytes the log's disk has room for.
func (l *Log) Free() (int64, error) { return l.fsys.Free(l.dir) }

// FileBytes returns the size at which a new file starts.
func (l *Log) FileBytes() int64 { return int64(l.fileBytes) }
