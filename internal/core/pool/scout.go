package pool

import "tidewater/internal/core/order/simd"

// A lookup waits for memory three times: for a bucket, a cell and a run. Hashing waits only for itself. So a Scout has
// three spans of keys under way, each at another step, and its caller hashes meanwhile. See journal/lookups-under-the-hash.md.

const (
	// ScoutSpan is how many keys a Scout takes at once.
	ScoutSpan = 32
	// Fetches is how many parts its misses come in. A processor drops prefetches that come faster.
	Fetches    = 3 * ScoutSpan / fetchLines
	fetchLines = 16
)

// Scout is Pool.Guess for a caller that has work to do while the memory is read. It is safe away from the pool's goroutine.
type Scout struct {
	table   *table[Run]
	buckets buckets
	keys    []Key
	runs    []*Run
	from    int // of the span that Next finishes; the spans after it have only their cells, and only their buckets
	fetched bool
	guessed uint64 // a bit for each run of that span which it has set

	aims  [ScoutSpan]aim
	cells [ScoutSpan]uint32
}

// Start begins to set each of runs that is nil to what Pool.Guess gives for its key.
func (s *Scout) Start(p *Pool, keys []Key, runs []*Run) {
	s.table, s.buckets, s.keys, s.runs = &p.runs, *p.runs.buckets.Load(), keys, runs[:len(keys)]
	for s.from, s.fetched = -3*ScoutSpan, true; s.from < 0; {
		s.Next()
	}
}

// span returns the bounds of the keys that are so many spans ahead.
func (s *Scout) span(ahead int) (from, to int) {
	from = s.from + ahead*ScoutSpan
	return min(max(from, 0), len(s.keys)), min(max(from+ScoutSpan, 0), len(s.keys))
}

func (s *Scout) count(ahead int) int {
	from, to := s.span(ahead)
	return to - from
}

// Next finishes the next ScoutSpan runs, and reports whether all were found. Those after them are not to be read before Stop.
func (s *Scout) Next() (all bool) {
	if !s.fetched {
		s.load()
	}
	all = s.Stop()
	from, to := s.span(1)
	values, runs := *s.table.values.Load(), s.runs[from:to] // after the slots, so it has all their places
	guessed := uint64(1)<<len(runs) - 1
	for i, run := range runs {
		if run == nil {
			runs[i] = values[s.cells[i%ScoutSpan]].Load()
		} else {
			guessed &^= 1 << (i % ScoutSpan)
		}
	}
	s.guessed = guessed
	s.buckets.probe(s.aims[:s.count(2)], s.cells[:])
	from, to = s.span(3)
	s.table.aim(s.buckets, s.keys[from:to], s.aims[:])
	s.from, s.fetched = s.from+ScoutSpan, false
	return all
}

// Fetch starts one part of the misses of the next call of Next. Call it for all parts in turn, or for none.
func (s *Scout) Fetch(part int) {
	const partsOfStep = ScoutSpan / fetchLines
	switch s.fetched = true; part / partsOfStep {
	case 0:
		fetch(s.buckets, partOf(s.aims[:s.count(2)], part))
	case 1:
		from, to := s.span(0)
		FetchNames(s.runs[from:to], part-partsOfStep)
	case 2:
		fetch(*s.table.values.Load(), partOf(s.cells[:s.count(1)], part-2*partsOfStep))
	}
}

// FetchNames starts to load one part of what WarmNames would.
func FetchNames(runs []*Run, part int) { fetchRuns(partOf(runs, part)) }

func partOf[T any](all []T, part int) []T {
	return all[min(part*fetchLines, len(all)):min((part+1)*fetchLines, len(all))]
}

// load takes all the misses together, and waits for them.
func (s *Scout) load() {
	s.buckets.warm(s.aims[:s.count(2)])
	from, to := s.span(0)
	WarmNames(s.runs[from:to])
	values := *s.table.values.Load()
	for _, cell := range s.cells[:s.count(1)] {
		simd.Load(&values[cell])
	}
}

// Stop drops each run under way that is bare or has not its key. It reports whether their span has runs for all.
func (s *Scout) Stop() (all bool) {
	from, to := s.span(0)
	runs, all := s.runs[from:to], true
	for i, key := range s.keys[from:to] {
		if run := runs[i]; run == nil {
			all = false
		} else if (run.Key() != key || run.state.Load()&stubless != 0) && s.guessed&(1<<i) != 0 {
			runs[i], all = nil, false
		}
	}
	return all
}
