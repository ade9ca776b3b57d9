package disk

import (
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"sync"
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

// suspects has the time at which each sector of one folder first failed. A file carries that from one start to the next.
type suspects struct {
	fsys  FS
	mu    sync.Mutex
	since map[string]time.Time
}

// confirm notes that some sectors of a file fail, and reports whether all of them did so long ago too.
func (s *suspects) confirm(name string, sectors []int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	record := filepath.Join(filepath.Dir(name), suspectsName)
	if s.since == nil {
		text, _ := ReadFile(s.fsys, record, maxSuspectsBytes)
		_ = json.Unmarshal(text, &s.since) // Without a record the wait begins now.
	}
	if s.since == nil || len(s.since) > maxSuspects {
		s.since = map[string]time.Time{}
	}
	known, old := len(s.since), true
	for _, sector := range sectors {
		key := fmt.Sprint(filepath.Base(name), " ", sector)
		if s.since[key].IsZero() {
			s.since[key] = time.Now()
		}
		old = old && time.Since(s.since[key]) >= BadSectorAge
	}
	if len(s.since) > known {
		_ = Replace(s.fsys, record, func(w io.Writer) error { return json.NewEncoder(w).Encode(s.since) }) // Or else the next start waits anew.
	}
	return old
}
