package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"tidewater/internal/store/disk"
)

// firstBase leaves 0 free to mean "no address".
const firstBase = 1

// Open locks the directory, making it if need be, and opens its log. It reads
// only the newest file, and cuts a torn tail. All that the log then holds is
// durable. Damage does not fail Open: Scan reports it. A read that fails does.
func Open(fsys disk.FS, dir string, options Options) (*Log, error) {
	if err := fsys.MkdirAll(dir); err != nil {
		return nil, err
	}
	lock, err := fsys.Lock(dir)
	if err != nil {
		return nil, err
	}
	l := &Log{fsys: disk.PastBadSectors(fsys, dir), dir: dir, lock: lock}
	l.fileBytes = Loc(max(cmp.Or(options.FileBytes, DefaultFileBytes), minimumFileSize))
	l.memory.open(&l.mu, options.MemoryBytes, l.fileBytes)
	l.readers.byBase = map[Loc]*handle{}
	l.readers.open = l.openFile
	if err := l.recover(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the log in %s: %w", dir, err), l.release())
	}
	return l, nil
}

func (l *Log) recover() error {
	marked, err := l.openSyncMarker()
	if err != nil {
		return err
	}
	names, err := l.fsys.List(l.dir)
	if err != nil {
		return err
	}
	if err := cmp.Or(l.loadFloor(), l.findVolumes(names)); err != nil {
		return err
	}
	for _, name := range names {
		if base, ok := parseFileName(name); ok && base < FirstVolume {
			l.files = append(l.files, base)
		}
	}
	if len(l.files) == 0 && marked > firstBase {
		// The files are gone. An empty one in their place makes Scan say so.
		if err := disk.Replace(l.fsys, l.path(firstBase), func(io.Writer) error { return nil }); err != nil {
			return err
		}
		l.files = []Loc{firstBase}
	}
	l.end = max(marked, firstBase)
	usable := false
	if len(l.files) > 0 {
		if usable, err = l.recoverTail(marked); err != nil {
			return err
		}
	}
	l.opened, l.synced, l.syncedMarks = l.end, l.end, l.marks
	if !usable {
		l.roll()
	}
	if err := l.loadCut(); err != nil {
		return err
	}
	// A killed process may have left names that are not durable.
	return l.fsys.SyncDir(l.dir)
}

func (l *Log) openSyncMarker() (Loc, error) {
	name := filepath.Join(l.dir, syncMarkerName)
	// A bad sector reads as zeros, and a write to a part of it would fail.
	b, err := disk.ReadFile(l.fsys, name, 1<<12)
	if err == nil && len(b) > 0 && slices.Max(b) == 0 {
		err = l.fsys.Remove(name)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrTooLong) {
		return 0, err
	}
	file, err := l.fsys.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = l.fsys.Create(name)
	}
	if err != nil {
		return 0, err
	}
	l.syncMarker = file
	return l.readSyncMarker(0)
}

// survey is what reading one file found.
type survey struct {
	size     Loc // The address after the file's last byte.
	intact   Loc // The address after the unbroken run of records.
	proven   Loc // The highest address that a record proves to have been synced.
	salt     uint32
	marks    marks
	hasMarks bool
}

// recoverTail sets the end and the marks from the newest file, and reports
// whether appending can go on in that file.
func (l *Log) recoverTail(marked Loc) (usable bool, err error) {
	last := len(l.files) - 1
	base := l.files[last]
	s, err := l.survey(base)
	if err != nil {
		return false, err
	}
	l.marks = s.marks
	if !s.hasMarks && last > 0 {
		previous, err := l.survey(l.files[last-1])
		if err != nil {
			return false, err
		}
		l.marks = previous.marks
	}

	if synced := max(marked, s.proven); synced > s.intact {
		// No address is used twice, so nothing that pointed into the damage finds other bytes.
		l.end = max(synced, s.size)
		if s.size == base {
			return false, nil
		}
		return false, l.settle(base, s.size, s.size)
	}
	if !s.hasMarks {
		// The file's first sync never finished, so it starts anew.
		l.files, l.end = l.files[:last], base
		return false, l.fsys.Remove(l.path(base))
	}
	l.end, l.salt = s.intact, s.salt
	return true, l.settle(base, max(marked, s.proven, base), s.intact)
}

func (l *Log) survey(base Loc) (survey, error) {
	s := survey{size: base, intact: base}
	file, err := l.fsys.Open(l.path(base))
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return s, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return s, err
	}
	s.size += Loc(size)
	c, err := newCursor(func(p []byte, at Loc) error {
		_, err := file.ReadAt(p, int64(at-base))
		return err
	}, base, s.size, scanBufferBytes)
	if isDamage(err) {
		// A header that was never written is short or zero. Any other was changed.
		var b [fileHeaderBytes]byte
		if n, err := file.ReadAt(b[:], 0); err != nil && !errors.Is(err, io.EOF) {
			return s, err
		} else if n == len(b) && b != [fileHeaderBytes]byte{} {
			s.proven = s.size
		}
		return s, nil
	} else if err != nil {
		return s, err
	}
	s.salt, s.intact = c.salt, base+fileHeaderBytes
	var latest marks
	room := make([]byte, min(scanBufferBytes, size))
	for at := s.intact; at < s.size; {
		record, h, err := c.recordIn(room, at)
		if isDamage(err) {
			if at, err = c.search(at + 1); err != nil {
				return s, err
			}
			continue
		} else if err != nil {
			return s, err
		}
		if h.lag != unknownLag && Loc(h.lag) < at {
			s.proven = max(s.proven, at-Loc(h.lag))
		}
		if h.kind == kindMarks {
			latest = decodeMarks(record.Data)
		}
		next := at + h.size()
		if at == s.intact {
			s.intact, s.marks, s.hasMarks = next, latest, s.hasMarks || h.kind == kindMarks
		}
		at = next
	}
	if s.proven > s.intact && latest != (marks{}) {
		s.marks, s.hasMarks = latest, true // Nothing will be cut, so later marks hold.
	}
	return s, nil
}

// settle cuts the newest file at end and makes it durable.
func (l *Log) settle(base, synced, end Loc) error {
	file, err := l.fsys.Open(l.path(base))
	if err != nil {
		return err
	}
	l.tail = tail{file: file, base: base, size: int64(end - base), listed: true}
	if err := cutAndRewrite(file, int64(synced-base), int64(end-base)); err != nil {
		return err
	}
	file.BypassCache()
	return file.Sync()
}

// cutAndRewrite cuts a file at end, and writes the bytes after synced again:
// when a sync fails, Linux keeps them readable but forgets that they are not on disk.
func cutAndRewrite(file disk.File, synced, end int64) error {
	if err := file.Truncate(end); err != nil {
		return err
	}
	_, err := io.Copy(io.NewOffsetWriter(file, synced), io.NewSectionReader(file, synced, end-synced))
	return err
}
