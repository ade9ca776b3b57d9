package scrub

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

const (
	stateFile     = "scrub"
	maxStateBytes = 1 << 20
	// maxListed bounds each list in the state. Beyond it, neighbours are joined.
	maxListed = 1024
)

// Stretch is the log from one address up to another.
type Stretch struct{ From, To wal.Loc }

// state is what outlives a restart. Losing it costs only a new pass, and a
// wrong one only extra reads. Its lists are replaced, never changed.
type state struct {
	// The pass under way is at Next and ends at Goal.
	Next, Goal     wal.Loc
	Began, Covered time.Time
	Found          uint64
	Damage         []Stretch
	Holes          []archive.Range
}

// load returns the state, which is empty if the file is absent or, as damage says, spoilt.
func load(fsys disk.FS, path string) (s state, damage, err error) {
	data, err := disk.ReadFile(fsys, path, maxStateBytes)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return state{}, nil, nil
	case errors.Is(err, disk.ErrTooLong):
		return state{}, err, nil
	case err != nil:
		return state{}, nil, err
	}
	if damage = json.Unmarshal(data, &s); damage != nil {
		s = state{}
	}
	return s, damage, nil
}

func (s *state) store(fsys disk.FS, path string) error {
	return disk.Replace(fsys, path, func(w io.Writer) error { return json.NewEncoder(w).Encode(s) })
}

// note lists a damaged stretch, and reports whether any of it is new.
func (s *state) note(found Stretch) bool {
	if slices.ContainsFunc(s.Damage, func(d Stretch) bool { return d.From <= found.From && found.To <= d.To }) {
		return false
	}
	all := append(slices.Clone(s.Damage), found)
	slices.SortFunc(all, func(a, b Stretch) int { return cmp.Compare(a.From, b.From) })
	s.Damage = nil
	for _, d := range all {
		if last := len(s.Damage) - 1; last >= 0 && (d.From <= s.Damage[last].To || last == maxListed-1) {
			s.Damage[last].To = max(s.Damage[last].To, d.To)
		} else {
			s.Damage = append(s.Damage, d)
		}
	}
	s.Found++
	return true
}
