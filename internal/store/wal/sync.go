package wal

import (
	"errors"
	"fmt"

	"tidewater/internal/store/disk"
)

// tail is the file being written.
type tail struct {
	file   disk.File
	base   Loc
	size   int64
	listed bool // Its name is durable.
}

// Sync makes everything appended so far durable, and returns the durable end.
// With nothing new it touches no disk. Append goes on meanwhile. It fails with
// disk.ErrDetached if the next Open would not find what it wrote.
func (l *Log) Sync() (Loc, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.sync()
}

func (l *Log) sync() (Loc, error) {
	l.mu.Lock()
	l.pad()
	synced, end, marks, err := l.synced, l.end, l.marks, l.failure
	l.memory.awaitCopies(end)
	l.group = l.memory.appendPieces(l.group[:0], synced, end)
	l.mu.Unlock()
	if err != nil || end == synced {
		return synced, err
	}

	err = l.write(l.group)
	clear(l.group)
	if err == nil {
		// The sync marker is not synced: a stale one only claims too little.
		_, err = l.syncMarker.WriteAt(encodeSyncMarker(end), 0)
		l.evict(synced, end)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.fail(fmt.Errorf("write the log: %w", err))
		return synced, l.failure
	}
	l.synced, l.syncedMarks = end, marks
	l.memory.trim(end)
	return end, nil
}

func (l *Log) write(group []piece) error {
	if err := l.tail.checkSize(); err != nil {
		return err
	}
	dirty := false
	for _, c := range group {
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
		if _, err := l.tail.file.WriteAt(c.data, int64(c.at-c.file)); err != nil {
			return err
		}
		dirty, l.tail.size = true, int64(c.end()-c.file)
	}
	if err := l.syncTail(); err != nil {
		return err
	}
	// A new tail may have been made in another directory of the same name. The
	// syncMarker has been open since the start, so it stands for the directory.
	return l.syncMarker.CheckName()
}

// checkSize finds a file that was cut or copied over, which keeps its identity.
func (t *tail) checkSize() error {
	if t.file == nil {
		return nil
	}
	size, err := t.file.Size()
	if err == nil && size != t.size {
		return fmt.Errorf("%s has %d bytes, not %d: %w", fileName(t.base), size, t.size, disk.ErrDetached)
	}
	return err
}

func (l *Log) createTail(base Loc) error {
	file, err := l.fsys.Create(l.path(base))
	if err != nil {
		return err
	}
	if l.tail.file != nil {
		err = l.tail.file.Close()
	}
	file.BypassCache()
	l.tail = tail{file: file, base: base}
	return err
}

func (l *Log) syncTail() error {
	if err := l.tail.file.Sync(); err != nil {
		return err
	}
	if err := l.tail.file.CheckName(); err != nil || l.tail.listed {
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
		err = l.syncMarker.Sync()
	}
	return errors.Join(err, l.release())
}

func (l *Log) release() (err error) {
	l.mu.Lock()
	l.failure, l.memory.chunks, l.memory.spare = ErrClosed, nil, nil
	l.mu.Unlock()
	l.readers.close()
	for _, file := range []disk.File{l.tail.file, l.syncMarker} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return errors.Join(l.dropDraft(err), l.lock.Close())
}
