package disk

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// BadSectorAge is how long ago a sector must first have failed, before it counts as bad. A part of
	// a network volume can fail for a while, and what a node concludes from damage is not undone.
	BadSectorAge = 10 * time.Minute

	suspectsName = "unreadable"
	// Past maxSuspects the record starts over.
	maxSuspects      = 4096
	maxSuspectsBytes = 1 << 20
)

// suspects has the time since which each sector of one folder has failed, with no good read. A file carries that from one start to the next.
type suspects struct {
	fsys  FS
	dir   string
	count atomic.Int64 // It spares the reads of a sound disk the lock.
	mu    sync.Mutex
	since map[string]map[int64]time.Time // By file and sector.
}

func loadSuspects(fsys FS, dir string) *suspects {
	s := &suspects{fsys: fsys, dir: dir}
	text, _ := ReadFile(fsys, filepath.Join(dir, suspectsName), maxSuspectsBytes)
	if json.Unmarshal(text, &s.since) != nil { // Without a record each wait begins anew.
		s.since = nil
	}
	s.recount()
	s.retryAll()
	return s
}

// confirm notes that some sectors of a file fail. It reports whether all of them have done so for long, and whether any is new.
func (s *suspects) confirm(name string, sectors []int64) (old, added bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since == nil || s.count.Load() > maxSuspects {
		s.since = map[string]map[int64]time.Time{}
	}
	since := s.since[filepath.Base(name)]
	if since == nil {
		since = map[int64]time.Time{}
		s.since[filepath.Base(name)] = since
	}
	known, old := len(since), true
	for _, sector := range sectors {
		if since[sector].IsZero() {
			since[sector] = time.Now()
		}
		old = old && time.Since(since[sector]) >= BadSectorAge
	}
	if added = len(since) > known; added {
		s.save()
	}
	return old, added
}

// retry forgets a suspect in a file's bytes [from, to) that the disk gives now, or that is gone.
// If there is one, the fault may have passed, so it tries all the others too.
func (s *suspects) retry(name string, from, to int64) {
	if s.count.Load() == 0 {
		return
	}
	file := filepath.Base(name)
	for _, sector := range s.sectorsOf(file) {
		if at := sector * SectorBytes; max(at, from) < min(at+SectorBytes, to) && !s.fails(name, at) {
			s.forget(file, []int64{sector})
			s.retryAll()
			return
		}
	}
}

func (s *suspects) retryAll() {
	s.mu.Lock()
	files := slices.Sorted(maps.Keys(s.since))
	s.mu.Unlock()
	for _, file := range files {
		s.forget(file, slices.DeleteFunc(s.sectorsOf(file), func(sector int64) bool { return s.fails(filepath.Join(s.dir, file), sector*SectorBytes) }))
	}
}

func (s *suspects) sectorsOf(file string) []int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.since[file]))
}

func (s *suspects) forget(file string, sectors []int64) {
	if len(sectors) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sector := range sectors {
		delete(s.since[file], sector)
	}
	s.save()
}

// fails asks the disk itself, since the page cache can hide a bad sector.
func (s *suspects) fails(name string, at int64) bool {
	_, err := s.fsys.ReadUncached(name, make([]byte, SectorBytes), at)
	return err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist)
}

func (s *suspects) recount() {
	count := 0
	for file, sectors := range s.since {
		if count += len(sectors); len(sectors) == 0 {
			delete(s.since, file)
		}
	}
	s.count.Store(int64(count))
}

// save may fail, and then the next start waits anew or retries. The caller holds mu.
func (s *suspects) save() {
	s.recount()
	_ = Replace(s.fsys, filepath.Join(s.dir, suspectsName), func(w io.Writer) error { return json.NewEncoder(w).Encode(s.since) })
}
