package pool

import "tidewater/protocol/prefetch"

// A lookup waits for memory three times: for a bucket, a cell and a run. Hashing waits only for itself. So a Scout has
// three spans of keys under way, each at another stage, and its caller hashes meanwhile. See journal/lookups-under-the-hash.md.

const (
	// ScoutSpan is how many keys a Scout finishes at once.
	ScoutSpan = 32
	// Steps is how many parts its work on the next spans comes in. A processor drops prefetches that come
	// faster, and can do about so much work while it waits for the last block of a hash.
	Steps    = 3 * ScoutSpan / stepKeys
	stepKeys = 16
)

// Scout is Pool.Guess for a caller that has work to do while the memory is read. It is safe away from the pool's goroutine.
type Scout struct {
	table   *table[Run]
	buckets buckets
	keys    []Key
	runs    []*Run
	from    int    // of the span that Next finishes
	stepped bool   // that span has its runs, the next its cells, and the one after its buckets
	guessed uint64 // a bit for each of those runs that it has set

	aims  [ScoutSpan]aim
	cells [ScoutSpan]uint32
}

// Start begins to set each of runs that is nil to what Pool.Guess gives for its key.
func (s *Scout) Start(p *Pool, keys []Key, runs []*Run) {
	s.table, s.buckets, s.keys, s.runs = &p.runs, *p.runs.buckets.Load(), keys, runs[:len(keys)]
	for s.from, s.stepped = -2*ScoutSpan, false; s.from < 0; {
		s.Next()
	}
}

// bounds returns those of some keys that are so far ahead.
func (s *Scout) bounds(ahead, count int) (from, to int) {
	from = s.from + ahead
	return min(max(from, 0), len(s.keys)), min(max(from+count, 0), len(s.keys))
}

// Next finishes the next ScoutSpan runs, and reports whether all were found. It has set no later one.
func (s *Scout) Next() (all bool) {
	if !s.stepped {
		runs, cells, aims := s.take(0, ScoutSpan), s.probe(0, ScoutSpan), s.aim(0, ScoutSpan)
		WarmNames(runs)
		s.buckets.warm(aims)
		values := *s.table.values.Load()
		for _, cell := range cells {
			prefetch.Load(&values[cell])
		}
	}
	from, to := s.bounds(0, ScoutSpan)
	keys, runs := s.keys[from:to], s.runs[from:to]
	all = true
	for i := usualBundles(keys, runs); i < len(keys); i++ {
		if run := runs[i]; run == nil {
			all = false
		} else if (run.Key() != keys[i] || run.state.Load()&stubless != 0) && s.guessed&(1<<i) != 0 {
			runs[i], all = nil, false
		}
	}
	s.from, s.stepped, s.guessed = s.from+ScoutSpan, false, 0
	return all
}

// usualBundles counts the first runs that are bundles with their keys, and not bare. It takes half the instructions of the general check.
func usualBundles(keys []Key, runs []*Run) int {
	for i, run := range runs[:len(keys)] {
		if run == nil || run.size&bundled == 0 || keyOf(1, &run.Digest) != keys[i] || run.state.Load()&stubless != 0 {
			return i
		}
	}
	return len(keys)
}

// Step does a part of the work of the next call of Next, and waits for no memory. Call it for all parts in turn, or for none.
func (s *Scout) Step(part int) {
	switch at := part * stepKeys % ScoutSpan; part * stepKeys / ScoutSpan {
	case 0:
		prefetch.Pointed(s.take(at, stepKeys), 0)
	case 1:
		prefetch.Numbered(*s.table.values.Load(), s.probe(at, stepKeys))
	case 2:
		prefetch.Numbered(s.buckets, s.aim(at, stepKeys))
	}
	s.stepped = true
}

// take, probe and aim each move some keys of their span a stage on, from a place in it, and return what the next stage loads.

func (s *Scout) take(at, count int) []*Run {
	from, to := s.bounds(at, count)
	values, runs := *s.table.values.Load(), s.runs[from:to] // after the slots, so it has all their places
	guessed := uint64(1)<<len(runs) - 1
	for i, cell := range s.cells[at:][:len(runs)] {
		if runs[i] == nil {
			runs[i] = values[cell].Load()
		} else {
			guessed &^= 1 << i
		}
	}
	s.guessed |= guessed << at
	return runs
}

func (s *Scout) probe(at, count int) []uint32 {
	from, to := s.bounds(ScoutSpan+at, count)
	cells := s.cells[at:][:to-from]
	s.buckets.probe(s.aims[at:][:len(cells)], cells)
	return cells
}

func (s *Scout) aim(at, count int) []aim {
	from, to := s.bounds(2*ScoutSpan+at, count)
	aims := s.aims[at:][:to-from]
	s.table.aim(s.buckets, s.keys[from:to], aims)
	return aims
}

// FetchNames is a Step for runs that are found. It starts to load a part of what WarmNames would.
func FetchNames(runs []*Run, part int) {
	prefetch.Pointed(runs[min(part*stepKeys, len(runs)):min((part+1)*stepKeys, len(runs))], 0)
}
