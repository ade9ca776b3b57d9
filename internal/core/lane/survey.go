package lane

import (
	"iter"

	"tidewater/internal/core/pool"
	"tidewater/internal/logaddr"
)

// Survey is what a link has learnt of a segment's runs, while it had each in its cache to hash it. Nearly all are
// routine (see pool.Run.Routine), and the pool's goroutine then never loads them. A nil Survey vouches for no entry.
type Survey struct {
	// Locs has the record of each routine entry's run, and Oldest is the lowest of those.
	Locs   []logaddr.Loc
	Oldest logaddr.Loc
	// Generation is the oldest that holds one of those runs.
	Generation pool.Generation

	unusual []int32 // the other entries, in order
}

const noGeneration = ^pool.Generation(0)

func newSurvey(entries int) *Survey {
	return &Survey{Locs: make([]logaddr.Loc, entries), Oldest: ^logaddr.Loc(0), Generation: noGeneration}
}

func (v *Survey) take(entry int, run *pool.Run) {
	if loc, generation, routine := run.Routine(); routine {
		v.Locs[entry], v.Oldest, v.Generation = loc, min(v.Oldest, loc), min(v.Generation, generation)
	} else {
		v.unusual = append(v.unusual, int32(entry))
	}
}

// Stands reports whether the routine runs are still held, and logged at floor or above.
func (v *Survey) Stands(p *pool.Pool, floor logaddr.Loc) bool {
	return v != nil && v.Oldest >= floor && p.Open(v.Generation)
}

// Unusual yields the entries that s's Survey does not vouch for, and loads their runs ahead.
func (s *Segment) Unusual() iter.Seq2[int, *Entry] {
	const ahead = 16
	return func(yield func(int, *Entry) bool) {
		count, entry := len(s.Entries), func(nth int) int { return nth }
		if v := s.Survey; v != nil {
			count, entry = len(v.unusual), func(nth int) int { return int(v.unusual[nth]) }
		}
		for nth := -ahead; nth < count; nth++ {
			if nth+ahead < count {
				run := s.Entries[entry(nth+ahead)].Run
				run.WarmName()
				run.Warm()
			}
			if nth >= 0 && !yield(entry(nth), &s.Entries[entry(nth)]) {
				return
			}
		}
	}
}
