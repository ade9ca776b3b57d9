package wal

import (
	"cmp"
	"errors"

	"tidewater/internal/store/disk"
)

// salvage makes a volume of what was secured of a draft, and reports whether there was any. If not, it deletes the draft.
func (l *Log) salvage(base Loc) (kept bool, err error) {
	name := l.path(base) + draftSuffix
	file, err := l.fsys.Open(name)
	if err != nil {
		return false, err
	}
	synced, end, err := lastEnds(file, base)
	if err == nil && end > 0 {
		// On a file system that copies on write, a full disk takes no rewrite.
		err = cmp.Or(unlessFull(cutAndRewrite(file, synced, end)), file.Sync())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return false, err
	} else if end == 0 {
		return false, l.fsys.Remove(name)
	}
	return true, l.fsys.Rename(name, l.path(base))
}

// lastEnds returns the offsets after the last two trailers in a draft's unbroken run of records, or 0 for any that it lacks.
// The earlier was synced, or the later would not have been written.
func lastEnds(file disk.File, base Loc) (earlier, last int64, _ error) {
	size, err := file.Size()
	if err != nil {
		return 0, 0, err
	}
	c, err := newCursor(func(p []byte, at Loc) error {
		_, err := file.ReadAt(p, int64(at-base))
		return err
	}, base, base+Loc(size), scanBufferBytes)
	room := make([]byte, scanBufferBytes)
	for at := base + fileHeaderBytes; err == nil; {
		var h header
		_, h, err = c.recordIn(room, at)
		if at += h.size(); err == nil && h.kind == kindTrailer {
			earlier, last = last, int64(at-base)
		}
	}
	if isDamage(err) {
		err = nil
	}
	return earlier, last, err
}
