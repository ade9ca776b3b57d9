package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
)

// The sync marker has two slots for the address below which Prune deletes. They are
// written in place, which takes no free space, and in turn, so that a crash tears only one.
const cutSlots, cutSlotBytes = 2, 16

// Prune deletes the whole files that lie below before. It keeps the newest
// synced file, and all from the lowest durable mark on. It needs no free
// space, and works on a failed log.
func (l *Log) Prune(before Loc) error {
	l.pruning.Lock()
	defer l.pruning.Unlock()
	for {
		file, ok := l.FirstFile(before)
		if !ok {
			return nil
		}
		if err := l.remove(file.From, file.To); err != nil {
			return fmt.Errorf("prune the log: %w", err)
		}
	}
}

// FirstFile returns the log's oldest file, and whether Prune would delete it if given an address.
func (l *Log) FirstFile(before Loc) (file Span, prunable bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.prunable(0, l.belowMarks(before))
}

// belowMarks returns the lowest of an address and the durable marks. The caller holds mu.
func (l *Log) belowMarks(before Loc) Loc {
	for _, mark := range l.syncedMarks {
		if mark != 0 {
			before = min(before, mark)
		}
	}
	return before
}

// prunable returns file number older, counting from the oldest. It reports
// whether that file lies below before, and a later file is synced. The caller
// holds mu.
func (l *Log) prunable(older int, before Loc) (file Span, ok bool) {
	files := l.files[older:]
	if len(files) < 2 {
		return Span{files[0], l.end}, false
	}
	file = Span{files[0], files[1]}
	return file, file.To <= before && file.To < l.synced && !errors.Is(l.failure, ErrClosed)
}

func (l *Log) remove(base, next Loc) error {
	if err := unlessFull(errors.Join(l.recordCut(next), l.syncMarker.Sync())); err != nil {
		return err
	}
	l.mu.Lock()
	l.files, l.cut, l.deletions = l.files[1:], next, l.deletions+1
	l.mu.Unlock()
	return l.unlink(base)
}

func (l *Log) unlink(base Loc) error {
	l.readers.forget(base)
	err := l.fsys.Remove(l.path(base))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	// A sync for each file keeps a crash from leaving a gap, which would look like damage.
	return errors.Join(err, l.fsys.SyncDir(l.dir))
}

// recordCut fails for lack of space only where a file system copies on write. The file
// must go all the same, and a restart may then take its absence for damage.
func (l *Log) recordCut(cut Loc) error {
	_, err := l.syncMarker.WriteAt(encodeSyncMarker(cut), cutSlotBytes*(1+l.cutSlot))
	l.cutSlot = (l.cutSlot + 1) % cutSlots
	return err
}

// loadCut reads the record. A log that has none is older than it, and is taken as it is.
func (l *Log) loadCut() error {
	for slot := range int64(cutSlots) {
		cut, err := l.readSyncMarker(cutSlotBytes * (1 + slot))
		if err != nil {
			return err
		}
		if cut > l.cut {
			l.cut, l.cutSlot = cut, (slot+1)%cutSlots
		}
	}
	if l.cut != 0 {
		return nil
	}
	l.cut = l.files[0]
	for range cutSlots {
		if err := unlessFull(l.recordCut(l.cut)); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) readSyncMarker(offset int64) (Loc, error) {
	b := make([]byte, syncMarkerBytes)
	n, err := l.syncMarker.ReadAt(b, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	return decodeSyncMarker(b[:n]), nil
}

// Pruned reports whether the log has lost its oldest file, on purpose or not.
func (l *Log) Pruned() bool { return l.First() > firstBase }

// PrunedBelow returns the address below which Prune deleted. If that is below First,
// something else took the files between them.
func (l *Log) PrunedBelow() Loc { return l.locked(&l.cut) }

// Deletions counts the files and volumes that have been deleted since Open.
func (l *Log) Deletions() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.deletions
}
