package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"tidewater/internal/ahead"
	"tidewater/protocol/prefetch"
)

// ReadAt fills p with the bytes at loc, synced or not. They must lie in one
// file, as any one record does. It checks no checksum: the caller must know
// the bytes' hash.
func (l *Log) ReadAt(p []byte, loc Loc) error {
	if len(p) == 0 {
		return nil
	}
	base, limit, err := l.extent(loc)
	if err != nil {
		return err
	}
	if Loc(len(p)) > limit-loc {
		return fmt.Errorf("%d bytes at log address %d pass the end of their file: %w", len(p), loc, io.ErrUnexpectedEOF)
	}
	onDisk, err := l.readMemory(p, loc)
	if err != nil || onDisk == 0 {
		return err
	}
	err = l.readError(l.readers.readAt(base, p[:onDisk], int64(loc-base)), base, loc, limit)
	if unreadable(err) {
		l.failedRead.Store(&failedRead{loc, onDisk})
	}
	return err
}

// Gather fills room with some spans, one after another, each as ReadAt would. It is far quicker for many short ones in memory.
func (l *Log) Gather(room []byte, spans []Span) error {
	const together = 32 // whose cache misses overlap
	var few [together]piece
	for part := range slices.Chunk(spans, together) {
		pieces := l.lendWhole(few[:0], part)
		for _, piece := range pieces {
			prefetch.FarList(piece.data[:min(len(piece.data), 1<<10)]) // the processor fetches the rest of a long one by itself
		}
		for _, piece := range pieces {
			room = room[copy(room, piece.data):]
			piece.readers.Add(-1)
		}
		for _, s := range part[len(pieces):] {
			if err := l.ReadAt(room[:s.To-s.From], s.From); err != nil {
				return err
			}
			room = room[s.To-s.From:]
		}
	}
	return nil
}

// lendWhole appends a piece for each span, up to the first that is not ready in one chunk. It counts the caller as their reader.
func (l *Log) lendWhole(pieces []piece, spans []Span) []piece {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, s := range spans {
		if s.From < l.files[0] || s.To > l.synced {
			break
		}
		if pieces = l.memory.appendPieces(pieces, s.From, s.To); len(pieces) != i+1 || len(pieces[i].data) != int(s.To-s.From) {
			return pieces[:i]
		}
		pieces[i].readers.Add(1)
	}
	return pieces
}

// failedRead is a read that told nothing about the bytes.
type failedRead struct {
	loc    Loc
	length int
}

func unreadable(err error) bool { return err != nil && !isDamage(err) && !errors.Is(err, ErrPruned) }

// Reread repeats the last read that the disk failed, and returns an error while it still does.
func (l *Log) Reread() error {
	last := l.failedRead.Swap(nil)
	if last == nil {
		return nil
	}
	if err := l.ReadAt(make([]byte, last.length), last.loc); unreadable(err) {
		return err
	}
	return nil
}

// readError says what the outcome of a read at loc means, in the file from base to limit.
// Only bytes that are absent are damage: any other failure may pass, and leave them whole.
func (l *Log) readError(err error, base, loc, limit Loc) error {
	if errors.Is(err, fs.ErrNotExist) {
		if _, _, now := l.extent(loc); errors.Is(now, ErrPruned) {
			return ErrPruned
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return &DamageError{File: l.path(base), At: loc, Resume: limit, Cause: err}
	}
	return err
}

// Limit returns the end of the file that holds loc, so that a caller can read
// many neighbouring records with one ReadAt.
func (l *Log) Limit(loc Loc) (Loc, error) {
	_, limit, err := l.extent(loc)
	return limit, err
}

// readMemory fills the part of p that is in memory, and returns the length of
// the part before it.
func (l *Log) readMemory(p []byte, loc Loc) (onDisk int, err error) {
	if loc >= FirstVolume {
		return len(p), nil
	}
	l.mu.Lock()
	end := loc + Loc(len(p))
	l.memory.awaitCopies(end)
	from, to := l.memory.bounds(l.synced)
	if end > to {
		defer l.mu.Unlock()
		return 0, l.failure // Only a failed log drops what it is given.
	}
	var few [2]piece
	pieces := l.memory.appendPieces(few[:0], loc, end)
	for _, piece := range pieces {
		piece.readers.Add(1)
	}
	l.mu.Unlock()
	for _, piece := range pieces {
		copy(p[piece.at-loc:], piece.data)
		piece.readers.Add(-1)
	}
	return int(min(max(from, loc), end) - loc), nil
}

// Read returns the record whose payload starts at loc, and checks it.
func (l *Log) Read(loc Loc) (Record, error) {
	at := max(loc, headerBytes) - headerBytes
	base, limit, err := l.extent(at)
	if err != nil {
		return Record{}, err
	}
	c, err := newCursor(l.ReadAt, base, limit, 0)
	var record Record
	if err == nil {
		record, _, err = c.record(at)
	}
	if isDamage(err) {
		err = &DamageError{File: l.path(base), At: at, Resume: limit, Cause: err}
	}
	return record, err
}

// Scan calls visit, in order, for each record whose Loc is at least from, up
// to the end as it is now. From is 0 (the oldest record), a record's Loc, a
// value of End, or a DamageError's Resume. Scan stops at visit's first error
// and returns it; at damage it stops with a *DamageError.
func (l *Log) Scan(from Loc, visit func(Record) error) error {
	return l.ScanKinds(from, 0, 255, visit)
}

// ScanKinds is Scan for the kinds from lowest to highest. It passes over other
// payloads without reading or checking them.
func (l *Log) ScanKinds(from Loc, lowest, highest Kind, visit func(Record) error) error {
	return l.Skim(from, lowest, highest, visit, func(Kind, Loc, int) {})
}

// Skim is ScanKinds, and tells passed of every record that it has got past, of whatever kind.
func (l *Log) Skim(from Loc, lowest, highest Kind, visit func(Record) error, passed func(kind Kind, loc Loc, length int)) error {
	lowest = max(lowest, kindMarks+1)
	if from == 0 {
		from = l.First()
	} else if first := l.First(); from < first && (from == l.Mark(OwnerReplica) || from == l.Mark(OwnerArchive)) {
		// Prune spares the marks, so something else took the file.
		return &DamageError{File: l.dir, At: from, Resume: first, Cause: fs.ErrNotExist}
	}
	for end := l.End(); from < end; {
		base, limit, err := l.extent(from)
		if err != nil {
			return err
		}
		limit = min(limit, end)
		if err := l.scanFile(base, from, limit, lowest, highest, visit, passed); err != nil {
			return err
		}
		from = limit
	}
	return nil
}

// ScanAhead is ScanKinds with each visit in two parts. Calls of prepare run on
// several goroutines, and the functions that they return on the caller's, in order.
func (l *Log) ScanAhead(from Loc, lowest, highest Kind, prepare func(Record) func() error) error {
	var scanErr error
	batches := func(yield func([]Record) bool) {
		var batch []Record
		scanErr = l.ScanKinds(from, lowest, highest, func(record Record) error {
			if batch = append(batch, record); record.Loc-batch[0].Loc < scanBufferBytes {
				return nil
			}
			full := batch
			if batch = nil; !yield(full) {
				return ErrClosed // The loop below has ended with an error of its own.
			}
			return nil
		})
		if len(batch) > 0 {
			yield(batch)
		}
	}
	prepareAll := func(batch []Record) []func() error {
		visits := make([]func() error, len(batch))
		for i, record := range batch {
			visits[i] = prepare(record)
		}
		return visits
	}
	for visits := range ahead.Map(batches, prepareAll) {
		for _, visit := range visits {
			if err := visit(); err != nil {
				return err
			}
		}
	}
	return scanErr
}

// scanBuffers serves the survey, which scans twenty times a second.
var scanBuffers = sync.Pool{New: func() any { return new([scanBufferBytes]byte) }}

func (l *Log) scanFile(base, from, limit Loc, lowest, highest Kind, visit func(Record) error, passed func(Kind, Loc, int)) error {
	c, err := newCursor(l.ReadAt, base, limit, scanBufferBytes)
	if isDamage(err) {
		return &DamageError{File: l.path(base), At: from, Resume: limit, Cause: err}
	} else if err != nil {
		return err
	}
	buffer := scanBuffers.Get().(*[scanBufferBytes]byte)
	defer scanBuffers.Put(buffer)
	c.buffer = buffer[:0]
	at, err := c.start(from)
	if err != nil {
		return err
	}
	for at < limit {
		h, err := c.header(at)
		wanted := h.kind >= lowest && h.kind <= highest
		var record Record
		if err == nil && (wanted || h.kind == kindMarks) {
			record, _, err = c.record(at)
		}
		if isDamage(err) {
			next, searchErr := c.search(at + 1)
			if searchErr != nil {
				return searchErr
			}
			// Resume is a payload's address, so that it cannot be taken for the bad record's.
			return &DamageError{File: l.path(base), At: at, Resume: min(next+headerBytes, limit), Cause: err}
		}
		if err == nil && wanted {
			err = visit(record)
		}
		if err != nil {
			return err
		}
		passed(h.kind, at+headerBytes, int(h.length))
		at += h.size()
	}
	return nil
}
