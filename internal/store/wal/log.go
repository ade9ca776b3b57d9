package wal

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/store/disk"
)

const minimumFileSize = 256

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

	scratching sync.Mutex // Orders calls of Scratch, which share a name.

	// mu guards the fields below, and is never held across a disk operation.
	mu          sync.Mutex
	failure     error
	files       []Loc // Each file's first address, rising. The last may not be on disk yet.
	salt        uint32
	end         Loc
	synced      Loc
	cut         Loc // See PrunedBelow.
	memory      memory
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
	group      []piece // Scratch.

	// pruning guards the fields below, and orders calls of Prune and Reserve.
	pruning sync.Mutex
	cutSlot int64 // Where the next cut is recorded.
	floor   floorRecord
}

// Append adds a record whose payload is the parts joined, and returns the
// payload's address. It copies the parts and never waits for the disk. A
// failed log drops the record; Sync reports why.
func (l *Log) Append(kind Kind, parts ...[]byte) Loc {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.makeRoom(kind, length, length)
	return l.put(kind, length, parts...)
}

// makeRoom comes before records of length bytes in all. It fails the log if they pass a limit.
func (l *Log) makeRoom(kind Kind, longest, length int) {
	switch {
	case kind <= kindMarks:
		l.fail(fmt.Errorf("record kind %d is reserved", kind))
	case longest > MaxRecordBytes:
		l.fail(fmt.Errorf("a record of %d bytes is over the limit of %d", longest, MaxRecordBytes))
	case l.end-l.synced+Loc(length) > MaxBacklogBytes:
		l.fail(fmt.Errorf("the disk is too slow: over %d bytes wait for a sync", MaxBacklogBytes))
	}
	l.rollIfFull()
}

func (l *Log) fail(err error) {
	if l.failure == nil {
		l.failure = err
	}
}

// put is called with mu held, and lets go of that while it copies a long payload.
func (l *Log) put(kind Kind, length int, parts ...[]byte) Loc {
	at, salt := l.end, l.salt
	h := header{length: uint32(length), kind: kind, lag: uint32(min(at-l.synced, unknownLag))}
	var few [2][2][]byte
	head, payload := l.extend(few[0][:0], headerBytes), l.extend(few[1][:0], length)
	if length == 0 {
		l.buffer([]byte{0})
	}
	if length < longCopy {
		h.sum = scatter(payload, parts...)
	} else {
		l.memory.beginCopy(at)
		l.mu.Unlock()
		h.sum = scatter(payload, parts...)
		l.mu.Lock()
		l.memory.endCopy(at)
	}
	h.encode(l.scratch[:], at, salt)
	scatter(head, l.scratch[:])
	return at + headerBytes
}

func (l *Log) buffer(data []byte) {
	var few [2][]byte
	scatter(l.extend(few[:0], len(data)), data)
}

// extend moves the end on, and appends the memory for those bytes to room. A failed log has none.
func (l *Log) extend(room [][]byte, length int) [][]byte {
	if l.failure == nil {
		room = l.memory.extend(room, l.files[len(l.files)-1], l.end, length)
	}
	l.end += Loc(length)
	return room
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

func (l *Log) putMarks() { l.put(kindMarks, marksBytes, l.marks.encode()) }

// padding follows the marks in a record that only fills a sector.
var padding [disk.SectorBytes]byte

// pad ends a long group with a sector, so that all of it is written directly. An end that goes
// through the page cache would cost the sync another trip to the disk.
func (l *Log) pad() {
	file := l.files[len(l.files)-1]
	if l.end-max(l.synced, file) < disk.LeastDirectBytes || l.memory.chunkBytes < chunkBytes {
		return
	}
	zeros := padding[:(file-l.end-headerBytes-Loc(marksBytes))%disk.SectorBytes]
	l.put(kindMarks, marksBytes+len(zeros), l.marks.encode(), zeros)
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
