package disk

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
)

const (
	// badSectorTries is how often a sector must fail, each time just before the disk reads another of its file.
	badSectorTries = 5
	// maxBadSectors bounds those of one read. More mean a failing disk.
	maxBadSectors = 512
)

// PastBadSectors returns a file system for one folder, on which a sector that stays unreadable for BadSectorAge, while others of its file can be read,
// reads as zeros. So it is only for files with checksums. It leaves the sector alone, and any other failed read is still an error.
func PastBadSectors(fsys FS, dir string) FS { return sectorFS{fsys, loadSuspects(fsys, dir)} }

type sectorFS struct {
	FS
	suspects *suspects
}

type sectorFile struct {
	File
	fsys sectorFS
	name string
}

func (s sectorFS) Open(name string) (File, error) {
	file, err := s.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return sectorFile{file, s, name}, nil
}

func (s sectorFS) ReadUncached(name string, p []byte, offset int64) (int, error) {
	n, err := s.FS.ReadUncached(name, p, offset)
	if !isMediumError(err) {
		s.suspects.retry(name, offset, offset+int64(n))
		return n, err
	}
	file, openErr := s.FS.Open(name)
	if openErr != nil {
		return n, err
	}
	defer file.Close()
	f := sectorFile{file, s, name}
	return f.salvage(f.readUncached, p, offset, err)
}

func (f sectorFile) readUncached(p []byte, offset int64) (int, error) {
	return f.fsys.FS.ReadUncached(f.name, p, offset)
}

func (f sectorFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if isMediumError(err) {
		return f.salvage(f.File.ReadAt, p, offset, err)
	}
	f.fsys.suspects.retry(f.name, offset, offset+int64(n))
	return n, err
}

// isMediumError includes what Linux tells a direct read.
func isMediumError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENODATA) || errors.Is(err, syscall.EILSEQ)
}

type readFunc func(p []byte, offset int64) (int, error)

// salvage repeats a failed read sector by sector. It returns the failure unless bad sectors explain it.
func (f sectorFile) salvage(read readFunc, p []byte, offset int64, failure error) (int, error) {
	size, err := f.Size()
	if err != nil {
		return 0, failure
	}
	var bad []int64
	end := min(offset+int64(len(p)), size)
	for at := offset; at < end; {
		part := p[at-offset : min(at-at%directAlignment+directAlignment, end)-offset]
		for tries := 1; ; tries++ {
			if _, err := read(part, at); err == nil {
				f.fsys.suspects.retry(f.name, at, at+1)
				break
			} else if !isMediumError(err) || len(bad) == maxBadSectors || !f.responds(size) {
				return 0, failure
			} else if tries == badSectorTries {
				clear(part)
				bad = append(bad, at/directAlignment)
				break
			}
		}
		at += int64(len(part))
	}
	if len(bad) == 0 {
		return 0, failure
	} else if !f.fsys.suspects.confirm(f.name, bad) {
		return 0, fmt.Errorf("%w; if that sector still fails after %v, it will count as damaged", failure, BadSectorAge)
	} else if n := int(end - offset); n < len(p) {
		return n, io.EOF
	}
	return len(p), nil
}

// responds reports whether some part of the file can be read now, and not only from the page cache.
func (f sectorFile) responds(size int64) bool {
	return slices.ContainsFunc([]int64{0, size / 2, size - 1}, func(at int64) bool {
		var b [1]byte
		_, err := f.File.ReadAt(b[:], at)
		if err == nil {
			_, err = f.readUncached(b[:], at)
		}
		return err == nil
	})
}
