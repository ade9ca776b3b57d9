package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"slices"
	"syscall"
)

const (
	// badSectorTries is how often a sector must fail, each time just before the disk reads another.
	badSectorTries = 5
	// maxBadSectors bounds those of one read. More mean a failing disk.
	maxBadSectors = 512
	// maxNeighbours bounds the other files that are tried for a file that gives nothing.
	maxNeighbours = 4
	surveyStep    = 1 << 20
	// maxSurveyBytes bounds the other files that are read for a new bad sector. It has room for a whole file of the log.
	maxSurveyBytes = 256 << 20
)

// PastBadSectors returns a file system for one folder, on which a sector that stays unreadable for BadSectorAge, while others can be read,
// reads as zeros. So whoever reads must take zeros for damage. It leaves the sector alone, and any other failed read is still an error.
func PastBadSectors(fsys FS, dir string) FS {
	if s, ok := fsys.(sectorFS); ok && s.suspects.dir == dir {
		return s
	}
	return sectorFS{fsys, loadSuspects(fsys, dir)}
}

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
	n := int(max(min(int64(len(p)), size-offset), 0))
	bad := f.deadProbes(size)
	dead := len(bad) > 0
	if !dead {
		bad = f.sift(read, p[:n], offset, size)
	}
	if len(bad) == 0 {
		return 0, failure
	}
	old, added := f.fsys.suspects.confirm(f.name, bad)
	if added {
		f.survey(size)
		f.fsys.surveyBeside(f.name)
	}
	switch {
	case !old:
		return 0, fmt.Errorf("%w; if that sector still fails after %v, it will count as damaged", failure, BadSectorAge)
	case dead && !glean(read, p[:n], offset):
		return 0, failure
	case n < len(p):
		return n, io.EOF
	}
	return n, nil
}

// sift fills p sector by sector, with zeros for those that fail, and returns those. It returns none if the whole disk seems to fail.
func (f sectorFile) sift(read readFunc, p []byte, offset, size int64) (bad []int64) {
	for at, part := range sectorsIn(p, offset) {
		for tries := 1; ; tries++ {
			if _, err := read(part, at); err == nil {
				f.fsys.suspects.retry(f.name, at, at+1)
				break
			} else if !isMediumError(err) || len(bad) == maxBadSectors || !f.responds(size) {
				return nil
			} else if tries == badSectorTries {
				clear(part)
				bad = append(bad, at/SectorBytes)
				break
			}
		}
	}
	return bad
}

// glean fills p with what a dead file still gives, and zeros. Each failure can take seconds, so it tries no more after maxBadSectors.
// It reports false if a read fails for another reason.
func glean(read readFunc, p []byte, offset int64) bool {
	failures := 0
	for at, part := range sectorsIn(p, offset) {
		if failures < maxBadSectors {
			if _, err := read(part, at); err == nil {
				continue
			} else if !isMediumError(err) {
				return false
			}
		}
		failures++
		clear(part)
	}
	return true
}

// sectorsIn gives the parts of a buffer that lie in each sector, with their offsets in the file.
func sectorsIn(p []byte, offset int64) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for at, end := offset, offset+int64(len(p)); at < end; {
			part := p[at-offset : min(at-at%SectorBytes+SectorBytes, end)-offset]
			if !yield(at, part) {
				return
			}
			at += int64(len(part))
		}
	}
}

// survey notes the file's other bad sectors, so that all their waits run together.
func (f sectorFile) survey(size int64) {
	bad := f.deadProbes(size)
	if len(bad) > 0 {
		f.fsys.suspects.confirm(f.name, bad)
		return
	}
	room := make([]byte, min(surveyStep, size))
	for at := int64(0); at < size && len(bad) < maxBadSectors; at += surveyStep {
		part := room[:min(surveyStep, size-at)]
		if _, err := f.readUncached(part, at); err != nil {
			found := f.sift(f.readUncached, part, at, size)
			if bad = append(bad, found...); len(found) == 0 {
				break
			}
		}
	}
	f.fsys.suspects.confirm(f.name, bad)
}

// surveyBeside does the same for the folder's other files, smallest first. So it reaches
// those that every start reads: the small ones, and the newest of the log.
func (s sectorFS) surveyBeside(surveyed string) {
	var others []string
	sizes := map[string]int64{}
	names, _ := s.List(s.suspects.dir) // What is not surveyed has a wait of its own.
	for _, name := range names {
		if name = filepath.Join(s.suspects.dir, name); name != surveyed {
			s.with(name, func(f sectorFile) { sizes[name], _ = f.Size() })
			others = append(others, name)
		}
	}
	slices.SortStableFunc(others, func(a, b string) int { return cmp.Compare(sizes[a], sizes[b]) })
	left := int64(maxSurveyBytes)
	for _, name := range others {
		if left -= sizes[name]; left < 0 || s.suspects.count.Load() >= maxBadSectors {
			return
		}
		s.with(name, func(f sectorFile) { f.survey(sizes[name]) })
	}
}

// with does nothing if the file cannot be opened.
func (s sectorFS) with(name string, use func(sectorFile)) {
	if file, err := s.FS.Open(name); err == nil {
		defer file.Close()
		use(sectorFile{file, s, name})
	}
}

func probes(size int64) []int64 { return []int64{0, size / 2, size - 1} }

// responds reports whether some part of the file can be read now, and not only from the page cache.
func (f sectorFile) responds(size int64) bool { return slices.ContainsFunc(probes(size), f.gives) }

// deadProbes returns the first, middle and last sectors if the file is dead: they keep failing, each
// time just before the disk reads another file. They then stand for all its sectors, which may be too many to record.
func (f sectorFile) deadProbes(size int64) (sectors []int64) {
	for range badSectorTries {
		if size == 0 || slices.ContainsFunc(probes(size), func(at int64) bool { return !isMediumError(f.probe(at)) }) || !f.neighbourResponds() {
			return nil
		}
	}
	for _, at := range probes(size) {
		sectors = append(sectors, at/SectorBytes)
	}
	return sectors
}

func (f sectorFile) neighbourResponds() bool {
	dir := filepath.Dir(f.name)
	names, _ := f.fsys.List(dir) // If that fails, nothing responds.
	names = slices.DeleteFunc(names, func(name string) bool { return name == filepath.Base(f.name) })
	// Files of the log come first, and those may have died together.
	slices.Reverse(names)
	return slices.ContainsFunc(names[:min(len(names), maxNeighbours)], func(name string) (gives bool) {
		f.fsys.with(filepath.Join(dir, name), func(other sectorFile) { gives = other.gives(0) })
		return gives
	})
}

func (f sectorFile) gives(at int64) bool { return f.probe(at) == nil }

func (f sectorFile) probe(at int64) error {
	var b [1]byte
	_, err := f.File.ReadAt(b[:], at)
	if err == nil {
		_, err = f.readUncached(b[:], at)
	}
	return err
}
