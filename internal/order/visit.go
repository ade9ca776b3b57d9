package order

import (
	"cmp"
	"slices"
	"sync/atomic"
)

// searchBatch is the most first searches that the workers share at a time.
const searchBatch = 192

// tuning only trades time and memory, and cannot affect the output. Tests change it, so that small
// inputs take the paths of large ones.
type tuning struct {
	firstSuspects int32 // kept from a first search; four times more from each further one
	mostVisits    int   // kept from one root to the next
	leastBatch    int   // of searches that is worth sharing
	leastCost     int   // a searcher's cost at which they are
}

var defaultTuning = tuning{firstSuspects: 64, mostVisits: 1 << 16, leastBatch: 24, leastCost: 300 * costScale}

// A visit is what this block has learned about an entry. No report arrives within a block, so
// blockers only ever leave, and one search serves every return to the entry and all its members.
type visit struct {
	id    entryID
	place int32 // on the path

	// suspects holds, in key order, every ready blocker whose key is below the horizon. Keys may
	// have risen since, as runs were output, and some suspects may be no blockers at all.
	suspects []keyed
	horizon  Stamp
	limit    int32 // on the suspects kept; zero before the first search
	unready  bool  // a blocker may be not ready
}

func (o *Order) visited(id entryID) *visit {
	if at := int(o.entries[id].visit); at < len(o.visits) && o.visits[at].id == id {
		return &o.visits[at]
	}
	return nil
}

// visitOf returns a pointer that is good until its next call.
func (o *Order) visitOf(id entryID) *visit {
	if v := o.visited(id); v != nil {
		return v
	}
	o.entries[id].visit = int32(len(o.visits))
	o.visits = append(o.visits, visit{id: id, place: nowhere})
	return &o.visits[len(o.visits)-1]
}

// forgetVisits may be called whenever the path is empty.
func (o *Order) forgetVisits() {
	o.visits = o.visits[:0]
	for _, s := range o.searchers {
		s.suspects = s.suspects[:0]
	}
}

// findSuspects searches for the blockers of a visit's entry. It writes only to s and v.
func (s *searcher) findSuspects(v *visit) {
	o := s.o
	v.limit, v.horizon, v.unready = max(o.tuning.firstSuspects, 4*v.limit), Missing, false
	start, before := len(s.suspects), s.tiles
	trim := func() {
		found := s.suspects[start:]
		slices.SortFunc(found, func(a, b keyed) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.id, b.id)) })
		found = slices.Compact(found)
		if len(found) > int(v.limit) {
			v.horizon, found = found[v.limit].key, found[:v.limit]
		}
		s.suspects = s.suspects[:start+len(found)]
	}
	// The last member of a run trails its blockers by more than the head does.
	s.setTarget(v.id)
	s.searchAboveFloor(Stamp(o.entries[v.id].length-1), func(from entryID) {
		switch key := o.entries[from].key; {
		case key > o.watermark:
			v.unready = true
		case key < v.horizon && from != v.id:
			if s.suspects = append(s.suspects, keyed{key, from}); len(s.suspects)-start > 2*int(v.limit) {
				trim()
			}
		}
	})
	if len(s.suspects)-start > 1 {
		trim()
	}
	v.suspects = s.suspects[start:]
	s.cost += (int(s.tiles-before)*costScale - s.cost) / costScale
}

// costScale is the number of searches that searcher.cost averages over.
const costScale = 64

// searchAhead lets the workers share the first searches of some entries that the rule will reach soon.
func (o *Order) searchAhead(ids []keyed) {
	o.batch = o.batch[:0]
	for _, next := range ids {
		if o.entries[next.id].length > 0 && o.visitOf(next.id).limit == 0 {
			o.batch = append(o.batch, o.entries[next.id].visit)
		}
	}
	if len(o.batch) < o.tuning.leastBatch {
		return
	}
	o.share(o.batch)
}

// share has the workers make the first searches of some visits.
func (o *Order) share(batch []int32) {
	// The caller waits for searches, not for workers: on a busy machine some never start in time,
	// and one that starts late finds nothing left to take, and touches nothing.
	var taken, done atomic.Int32
	finished := make(chan struct{})
	work := func(s *searcher) {
		for next := int(taken.Add(1)); next <= len(batch); next = int(taken.Add(1)) {
			s.findSuspects(&o.visits[batch[next-1]])
			if int(done.Add(1)) == len(batch) {
				close(finished)
			}
		}
	}
	for _, s := range o.searchers[1:] {
		go work(s)
	}
	work(o.searchers[0])
	// The last searches end within microseconds. Sleeping would move the caller to a cold core.
	for spins := 0; spins < maxSpins && int(done.Load()) < len(batch); {
		spins++
	}
	<-finished
}

const maxSpins = 100_000

// sharing reports whether first searches are worth sharing just now.
func (o *Order) sharing() bool {
	return len(o.searchers) > 1 && o.searchers[0].cost >= o.tuning.leastCost
}

func (o *Order) searched(id entryID) bool {
	v := o.visited(id)
	return v != nil && v.limit > 0
}
