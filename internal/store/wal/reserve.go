package wal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"

	"tidewater/internal/store/disk"
)

const (
	// reserveName is a file that only holds space.
	reserveName = "reserve"
	// reserveStep is how much of it is written between two syncs, as votes wait behind that.
	reserveStep = 4 << 20
)

// Reserve resizes the reserved space to bytes, and returns the new size. It
// grows the reserve by at most growth, and only as far as the disk allows.
// Shrinking needs no free space, and works on a failed log.
func (l *Log) Reserve(bytes, growth int64) (size int64, err error) {
	l.pruning.Lock()
	defer l.pruning.Unlock()
	if errors.Is(l.Err(), ErrClosed) {
		return 0, nil
	}
	name := filepath.Join(l.dir, reserveName)
	file, err := l.fsys.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		if min(bytes, growth) <= 0 {
			return 0, nil
		}
		file, err = l.fsys.Create(name)
	}
	if err != nil {
		return 0, unlessFull(err)
	}
	defer file.Close()
	if size, err = file.Size(); err != nil {
		return 0, err
	} else if size > bytes {
		return bytes, errors.Join(file.Truncate(bytes), file.Sync())
	}
	goal := min(bytes, size+max(growth, 0))
	if size >= goal {
		return size, nil
	}
	file.BypassCache()
	noise := disk.Aligned(make([]byte, min(goal-size, reserveStep)+disk.SectorBytes), size)
	_, _ = rand.Read(noise) // It never fails.
	for size < goal {
		// A file system may compress zeros away, or share equal blocks. So each sector of the noise gets its offset.
		for at := 0; at+8 <= len(noise); at += disk.SectorBytes {
			binary.BigEndian.PutUint64(noise[at:], uint64(size)+uint64(at))
		}
		filling := noise[:min(goal-size, reserveStep)]
		if _, err := file.WriteAt(filling, size); err != nil {
			return size, unlessFull(err)
		} else if err := file.Sync(); err != nil {
			return size, unlessFull(err)
		}
		size += int64(len(filling))
	}
	return size, nil
}

// Scratch returns an empty file with no name, whose space is freed when it is closed.
func (l *Log) Scratch() (disk.File, error) {
	l.scratching.Lock()
	defer l.scratching.Unlock()
	name := filepath.Join(l.dir, "scratch.tmp")
	file, err := l.fsys.Create(name)
	if err != nil {
		return nil, err
	} else if err := l.fsys.Remove(name); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func unlessFull(err error) error {
	if disk.IsFull(err) {
		return nil
	}
	return err
}
