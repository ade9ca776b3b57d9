package wal

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"tidewater/internal/store/disk"
)

// Scrub checks synced records as the disk itself holds them: it opens their file
// by name, and passes by the page cache. It starts at from, which is 0, a value
// of Synced, FirstVolume or what it last returned. It ends after the record that reaches to,
// or sooner at the end of a file, and returns where to go on.
//
// It calls pace before each read, and stops with any error from that. Damage ends
// it too, with a *DamageError that spans whole records. From then on Read and
// ReadAt see that stretch as the disk has it, and not as it was cached.
func (l *Log) Scrub(from, to Loc, pace func(bytes int) error) (next Loc, err error) {
	from, synced := max(from, l.First()), l.Synced()
	if from >= FirstVolume {
		l.mu.Lock()
		v, ok := l.volumeAbove(from)
		l.mu.Unlock()
		if !ok {
			return max(from, to), nil
		} else if from < v.From {
			return v.From, nil
		}
		synced = v.To
	}
	if from >= synced {
		return from, nil
	}
	base, limit, err := l.extent(from)
	if err == nil {
		from, err = l.scrubFile(base, from, to, min(limit, synced), pace)
	}
	if errors.Is(err, ErrPruned) {
		return max(from, l.First()), nil
	}
	if damage, ok := errors.AsType[*DamageError](err); ok {
		if base < FirstVolume {
			l.mu.Lock()
			l.memory.forget(min(damage.Resume, l.synced))
			l.mu.Unlock()
		}
		l.readers.forget(base)
		// It fails for a file that is gone, which has no cache either.
		_ = l.readers.use(base, func(file disk.File) error { return file.Evict(int64(limit - base)) })
		return damage.Resume, err
	}
	return from, err
}

func (l *Log) scrubFile(base, from, to, limit Loc, pace func(int) error) (Loc, error) {
	c, err := newCursor(func(p []byte, at Loc) error {
		if err := pace(len(p)); err != nil {
			return err
		}
		_, err := l.fsys.ReadUncached(l.path(base), p, int64(at-base))
		return l.readError(err, base, at, limit)
	}, base, limit, scanBufferBytes)
	if isDamage(err) {
		return from, &DamageError{File: l.path(base), At: base, Resume: limit, Cause: err}
	} else if err != nil {
		return from, err
	}
	at := max(from, base+fileHeaderBytes)
	for at < min(to, limit) {
		size, err := c.check(at)
		if isDamage(err) {
			next, searchErr := c.search(at + 1)
			err = cmp.Or[error](searchErr, &DamageError{File: l.path(base), At: at, Resume: next, Cause: err})
		}
		if err != nil {
			return at, err
		}
		at += size
	}
	return at, nil
}

// check verifies the record whose header is at an address, without keeping it, and returns its size.
func (c *cursor) check(at Loc) (Loc, error) {
	h, err := c.header(at)
	if err != nil {
		return 0, err
	}
	sum := uint32(0)
	for from, end := at+headerBytes, at+h.size(); from < end; {
		length := min(end-from, scanBufferBytes)
		if buffered := c.bufferAt + Loc(len(c.buffer)); from < buffered {
			length = min(length, buffered-from)
		}
		b, err := c.peek(from, length)
		if err != nil {
			return 0, err
		}
		if h.length > 0 || b[0] != 0 { // The padding of an empty payload is outside its checksum.
			sum = crc32.Update(sum, castagnoli, b)
		}
		from += length
	}
	if sum != h.sum {
		return 0, malformed{errChecksum}
	}
	return h.size(), nil
}

// Gaps returns the stretches that synced files lack at their ends, by their sizes alone.
// A file that is missing shows as a gap in the one before.
func (l *Log) Gaps() (gaps []*DamageError, err error) {
	l.mu.Lock()
	files, synced := slices.Clone(l.files), l.synced
	l.mu.Unlock()
	for i := 1; i < len(files) && files[i] <= synced; i++ {
		base, limit := files[i-1], files[i]
		size, err := l.fileSize(base)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if end := base + Loc(size); end < limit {
			gaps = append(gaps, &DamageError{File: l.path(base), At: end, Resume: limit, Cause: io.ErrUnexpectedEOF})
		}
	}
	return gaps, nil
}

func (l *Log) fileSize(base Loc) (size int64, err error) {
	err = l.readers.use(base, func(file disk.File) (err error) {
		size, err = file.Size()
		return err
	})
	return size, err
}
