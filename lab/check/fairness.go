package check

import (
	"slices"

	"tidewater/internal/set"
	"tidewater/lab/report"
	"tidewater/protocol"
)

const (
	// stretchSize is how many positions are searched together.
	stretchSize = 1 << 15
	// groupSize is how many positions share one entry of the table of lowest stamps.
	groupSize = 1 << 10
	// maxLeaders bounds the search for a position that has already broken a
	// promise, so that a badly broken order is still judged quickly.
	maxLeaders = 256
)

// stretch is consecutive positions that are judged with one honest set.
type stretch struct {
	from, to int
	honest   []int
}

// judgeOrder checks promises 3, 6 and 7, and counts inversions.
//
// A leads B if no honest lane speaks for B: none lists B and lists A later
// or not at all. Every breach of the three promises is a B with a leader at a
// higher position, so all such pairs are found and then sorted by kind.
// A bundle is one unit, for which its first call stands.
func (c *checker) judgeOrder() {
	lows := make([]protocol.Stamp, (c.placed+groupSize-1)/groupSize)
	var stretches []stretch
	era, clock := -1, protocol.Stamp(0)
	for i := range c.placed {
		r := &c.rows[i]
		if i%groupSize == 0 || r.low < lows[i/groupSize] {
			lows[i/groupSize] = r.low
		}
		if r.key != missing {
			clock = max(clock, r.key)
		}
		now := c.honesty.eraAt(c.at(clock))
		if now != era || i-stretches[len(stretches)-1].from == stretchSize {
			era, stretches = now, append(stretches, stretch{from: i, honest: c.honesty.eras[now].honest})
		}
		stretches[len(stretches)-1].to = i + 1
	}
	_ = each(len(stretches), func(i int) error {
		c.judgeStretch(stretches[i], lows)
		return nil
	})
}

// candidate is a position, with the values that ranks gives for its honest
// stamps. If A leads B, neither of A's values is higher than B's.
type candidate struct {
	position int
	low, key protocol.Stamp
}

// candidates lists a stretch's own units, and then all later ones that could lead one of them.
func (c *checker) candidates(s stretch, lows []protocol.Stamp) (_ []candidate, own int) {
	candidates := make([]candidate, 0, 2*(s.to-s.from))
	var top candidate
	for i := s.from; i < s.to; i++ {
		if c.rows[i].continues() {
			continue
		}
		low, key := ranks(c.vector(i), s.honest, c.f)
		if candidates = append(candidates, candidate{i, low, key}); c.rows[i].key != missing {
			top.low, top.key = max(top.low, low), max(top.key, key)
		}
	}
	own = len(candidates)
	for group := s.to / groupSize; group < len(lows); group++ {
		if lows[group] > top.low {
			continue
		}
		for i := max(group*groupSize, s.to); i < min((group+1)*groupSize, c.placed); i++ {
			// A rank over all lanes is no higher than the same rank over the honest ones.
			if c.rows[i].low > top.low || c.rows[i].key > top.key || c.rows[i].continues() {
				continue
			}
			if low, key := ranks(c.vector(i), s.honest, c.f); low <= top.low && key <= top.key {
				candidates = append(candidates, candidate{i, low, key})
			}
		}
	}
	return candidates, own
}

// nextLower gives, for each candidate, the next with a lower key, or else their count.
func nextLower(candidates []candidate) []int {
	lower := make([]int, len(candidates))
	for i, r := range slices.Backward(candidates) {
		for lower[i] = i + 1; lower[i] < len(lower) && candidates[lower[i]].key >= r.key; {
			lower[i] = lower[lower[i]]
		}
	}
	return lower
}

func (c *checker) judgeStretch(s stretch, lows []protocol.Stamp) {
	candidates, own := c.candidates(s, lows)
	lower := nextLower(candidates)
	for i, b := range candidates[:own] {
		if c.rows[b.position].key == missing {
			continue
		}
		v := verdict{checker: c, honest: s.honest, position: b.position}
		for j := i + 1; j < len(candidates); j++ {
			if a := &candidates[j]; a.key > b.key {
				j = lower[j] - 1
			} else if a.low <= b.low && !v.consider(a.position) {
				break
			}
		}
		v.record()
	}
}

// verdict gathers what is wrong with one position.
type verdict struct {
	*checker
	honest   []int
	position int

	leaders int
	lead    protocol.Stamp
	// broken has, for each promise, the position of a leader for which it was
	// broken, or 0.
	broken [promiseSeparated + 1]int
}

// consider judges a higher position, and reports whether the search should go on.
func (v *verdict) consider(other int) bool {
	a, b := v.vector(other), v.vector(v.position)
	lead, lastOfA, firstOfB := missing, protocol.Stamp(0), missing
	honest := v.honestTo(other, v.honest)
	if honest == nil {
		return true
	}
	for _, lane := range honest {
		if a[lane] > b[lane] {
			return true
		}
		if b[lane] != missing {
			lead = min(lead, b[lane]-a[lane])
		}
		lastOfA, firstOfB = max(lastOfA, a[lane]), min(firstOfB, b[lane])
	}
	v.leaders, v.lead = v.leaders+1, max(v.lead, lead)
	if v.rows[other].batch > v.rows[v.position].batch {
		v.broken[promiseBatch] = other
	}
	if undisputed(a, b, v.unheard[other]) {
		v.broken[promiseUndisputed] = other
	}
	if lastOfA < firstOfB {
		v.broken[promiseSeparated] = other
	}
	return v.leaders < maxLeaders || v.broken == [len(v.broken)]int{}
}

// undisputed reports whether every lane that lists b has an earlier report of a that counted.
func undisputed(a, b []protocol.Stamp, unheard set.Set) bool {
	for lane, stamp := range a {
		if stamp > b[lane] || unheard.Has(lane) && b[lane] != missing {
			return false
		}
	}
	return true
}

func (v *verdict) record() {
	if v.leaders == 0 {
		return
	}
	r, calls := &v.rows[v.position], uint64(v.calls(v.position))
	for promise, leader := range v.broken {
		if leader > 0 {
			v.violate(promise, 1, "position %d (batch %d, sent at %v) is ahead of position %d (batch %d), which came first",
				v.position, r.batch, brief(v.when(r)), leader, v.rows[leader].batch)
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, figures := range v.figures(v.when(r)) {
		figures.Inversions.Count += calls
		figures.Inversions.WorstLead = max(figures.Inversions.WorstLead, report.MillisOf(v.lead.Duration()))
	}
}
