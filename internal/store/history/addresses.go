package history

import (
	"slices"

	"tidewater/internal/core/pool"
	"tidewater/internal/store/wal"
)

// A stretch of the log has so many steps of so many bytes. A step holds about one run.
const (
	stepBytes    = 512
	stretchSteps = 64
	stretchBytes = stretchSteps * stepBytes
)

// runsByAddress finds the run of a record. Unlike a map, it keeps neighbours in the log together, so
// those that the lanes are listing stay in the cache.
type runsByAddress map[wal.Loc]*stretch

type stretch struct {
	before [stretchSteps]uint16 // how many runs lie before each step
	runs   []addressedRun       // in order
}

type addressedRun struct {
	loc wal.Loc
	// oldest is where a scan must start to rebuild this record. The run's own is that of its latest.
	oldest wal.Loc
	run    *pool.Run
}

func stepOf(loc wal.Loc) int { return int(loc / stepBytes & (stretchSteps - 1)) }

func (s *stretch) seek(loc wal.Loc) (i int, found bool) {
	for i = int(s.before[stepOf(loc)]); i < len(s.runs); i++ {
		if s.runs[i].loc >= loc {
			return i, s.runs[i].loc == loc
		}
	}
	return i, false
}

func (t runsByAddress) get(loc wal.Loc) addressedRun {
	if s := t[loc/stretchBytes]; s != nil {
		if i, found := s.seek(loc); found {
			return s.runs[i]
		}
	}
	return addressedRun{}
}

func (t runsByAddress) set(loc, oldest wal.Loc, run *pool.Run) {
	s := t[loc/stretchBytes]
	if s == nil {
		s = new(stretch)
		t[loc/stretchBytes] = s
	}
	i, found := s.seek(loc)
	if found {
		s.runs[i] = addressedRun{loc, oldest, run}
		return
	}
	s.runs = slices.Insert(s.runs, i, addressedRun{loc, oldest, run})
	for step := stepOf(loc) + 1; step < stretchSteps; step++ {
		s.before[step]++
	}
}

func (t runsByAddress) forgetBelow(loc wal.Loc) {
	for number, s := range t {
		if number < loc/stretchBytes {
			delete(t, number)
		} else if number == loc/stretchBytes {
			for i := 0; i < len(s.runs) && s.runs[i].loc < loc; i++ {
				s.runs[i].run = nil
			}
		}
	}
}
