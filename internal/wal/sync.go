package wal

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/disk"
)

// tail is the file being written.
type tail struct {
	file   disk.File
	base   Loc
	listed bool // Its name is durable.
	size   Loc  // The address after its last byte, zeros included.
}

// A sync that grows a file must also commit the file system's journal, which
// every log on the disk waits for. So a small group that grows the file leaves
// zeros after it, for the next groups to overwrite. Large groups do not, as
// zeros would double their bytes.
const (
	smallGroupBytes = 64 << 10
	zeroBytes       = 512 << 10
)

var zeros [zeroBytes]byte

// Sync makes everything appended so far durable, and returns the durable end.
// With nothing new it touches no disk. Append goes on meanwhile.
func (l *Log) Sync() (Loc, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.sync()
}

func (l *Log) sync() (Loc, error) {
	l.mu.Lock()
	synced, end, marks, err := l.synced, l.end, l.marks, l.failure
	group := slices.Clone(l.chunks) // Append only adds beyond these lengths.
	l.mu.Unlock()
	if err != nil || end == synced {
		return synced, err
	}

	err = l.write(group, synced, end)
	if err == nil {
		// The witness is not synced: a stale one only claims too little.
		_, err = l.witness.WriteAt(encodeWitness(end), 0)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.fail(fmt.Errorf("write the log: %w", err))
		return synced, l.failure
	}
	l.synced, l.syncedMarks = end, marks
	// The last chunk stays, so that recent bytes are read from memory.
	done := len(group) - 1
	for _, c := range l.chunks[:done] {
		if len(l.spare) < maxSpareChunks {
			l.spare = append(l.spare, c.data[:0])
		}
	}
	l.chunks = slices.Delete(l.chunks, 0, done)
	return end, nil
}

func (l *Log) write(group []chunk, from, end Loc) error {
	dirty := false
	for _, c := range group {
		at := max(c.at, from)
		data := c.data[at-c.at:]
		if len(data) == 0 {
			continue
		}
		if l.tail.file == nil || c.file != l.tail.base {
			// A file is durable before the next exists, so only the last can be torn.
			if dirty {
				if err := l.syncTail(); err != nil {
					return err
				}
			}
			if err := l.createTail(c.file); err != nil {
				return err
			}
		}
		if _, err := l.tail.file.WriteAt(data, int64(at-c.file)); err != nil {
			return err
		}
		dirty = true
	}
	if end > l.tail.size && end-from <= smallGroupBytes {
		n, err := l.tail.file.WriteAt(zeros[:min(zeroBytes, l.fileBytes/8)], int64(end-l.tail.base))
		if err != nil {
			return err
		}
		l.tail.size = end + Loc(n)
	}
	return l.syncTail()
}

func (l *Log) createTail(base Loc) error {
	file, err := l.fsys.Create(l.path(base))
	if err != nil {
		return err
	}
	if l.tail.file != nil {
		err = l.tail.file.Close()
	}
	l.tail = tail{file: file, base: base}
	return err
}

func (l *Log) syncTail() error {
	if err := l.tail.file.Sync(); err != nil || l.tail.listed {
		return err
	}
	l.tail.listed = true
	return l.fsys.SyncDir(l.dir)
}

// Close syncs the log and frees its directory. It returns the sticky failure,
// if there was one.
func (l *Log) Close() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	_, err := l.sync()
	if errors.Is(err, ErrClosed) {
		return nil
	}
	if err == nil {
		err = l.witness.Sync()
	}
	return errors.Join(err, l.release())
}

func (l *Log) release() (err error) {
	l.mu.Lock()
	l.failure, l.chunks, l.spare = ErrClosed, nil, nil
	l.mu.Unlock()
	l.readers.close()
	for _, file := range []disk.File{l.tail.file, l.witness} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return errors.Join(err, l.lock.Close())
}
