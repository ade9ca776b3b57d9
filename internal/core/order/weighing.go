package order

import "slices"

// mostRivals bounds the edges that a weighing keeps. It only trades time.
const mostRivals = 64

// A weighing has the best edges into an entry, best first. Within a stage edges only weaken or leave, so once those
// before it have been output, an edge is the best. That lasts until the floor or either head changes.
//
// Cycles come back to a few entries hundreds of times, each time after their best blocker was output. So a first
// search finds one edge, and each that follows a used-up weighing finds four times as many.
type weighing struct {
	rivals     []rival
	spent      int // of those
	floor, key Stamp
}

// A rival is an edge, with the key that its blocker had.
type rival struct {
	edge
	key Stamp
}

// strongestEdge finds the infinite edge with the lowest key, or else the strongest above the floor.
func (o *Order) strongestEdge(id entryID) edge {
	s, v, key := o.searcher, o.visitOf(id), o.entries[id].key
	w, finite := v.weighing, false
	if s.wanted = 1; w != nil && w.key == key && w.floor == o.valve.floor {
		for w.spent < len(w.rivals) && o.entries[w.rivals[w.spent].from].length == 0 {
			w.spent++
		}
		if w.spent == len(w.rivals) {
			s.wanted = min(4*w.spent, mostRivals)
		} else if next := w.rivals[w.spent]; o.entries[next.from].key == next.key {
			return next.edge
		}
		finite = !w.rivals[0].strength.Infinite()
	}
	s.aimAtVisit(v)
	if s.ranked = s.ranked[:0]; !finite {
		s.rankInfinite()
	}
	if len(s.ranked) == 0 {
		s.rankFinite()
	}
	if len(s.ranked) == 0 {
		return edge{from: noEntry}
	}
	s.keepRanked(v)
	return s.ranked[0].edge
}

func (s *searcher) keepRanked(v *visit) {
	if v.weighing == nil {
		s.weighings = append(s.weighings, weighing{})
		v.weighing = &s.weighings[len(s.weighings)-1]
	}
	room := v.weighing.rivals[:0]
	if cap(room) < len(s.ranked) {
		from := len(s.rivals)
		s.rivals = append(s.rivals, s.ranked...)
		room = s.rivals[from:from:len(s.rivals)]
	}
	*v.weighing = weighing{rivals: append(room, s.ranked...), floor: s.o.valve.floor, key: s.o.entries[v.id].key}
}

// rank puts an edge among the best, and reports whether those are now as many as are wanted.
func (s *searcher) rank(r rival) (full bool) {
	at := len(s.ranked)
	for s.ranked = append(s.ranked, r); at > 0 && s.o.beats(&r, &s.ranked[at-1]); at-- {
		s.ranked[at] = s.ranked[at-1]
	}
	s.ranked[at] = r
	s.ranked = s.ranked[:min(len(s.ranked), s.wanted)]
	return len(s.ranked) == s.wanted
}

// beats compares two infinite edges, or two finite ones.
func (o *Order) beats(a, b *rival) bool {
	if a.strength.Infinite() {
		return o.before(keyed{a.key, a.from}, keyed{b.key, b.from})
	}
	if order := a.strength.compare(b.strength); order != 0 {
		return order > 0
	}
	return o.lowerRef(a.from, b.from) || a.from == b.from && a.strength.Dissenters < b.strength.Dissenters
}

// rankInfinite finds the blockers with the lowest keys among those whose edges are infinite.
func (s *searcher) rankInfinite() {
	o := s.o
	if s.isInfinite(o.root.id, 0) {
		s.rank(rival{edge{o.root.id, infinite}, o.root.key})
		return
	}
	found := func(from entryID) {
		if key := o.entries[from].key; key <= s.highest && s.isInfinite(from, 0) && s.rank(rival{edge{from, infinite}, key}) {
			s.skipKeysAbove(s.ranked[s.wanted-1].key) // far down a path, thousands may be infinite
		}
	}
	if s.earlyStamp() > o.root.key && s.eachSparse(found) {
		s.searchInfinite(0, found)
	}
	s.skipKeysAbove(Missing)
}

// rankFinite finds the edges with the greatest strengths above the floor.
func (s *searcher) rankFinite() {
	o := s.o
	for dissenters := 1; dissenters <= o.f; dissenters++ {
		s.bars[dissenters] = o.bar(dissenters)
	}
	more := s.eachSparse(func(from entryID) {
		// More dissenters have a higher bar, and so cannot be enough unless as many miss a lower one.
		for dissenters := 1; dissenters <= o.f; {
			dissenters = max(dissenters+1, s.weigh(from, dissenters))
		}
	})
	// Few dissenters go first: they usually win, and then the other searches end at once.
	for dissenters := 1; more && dissenters <= o.f; dissenters++ {
		s.aim(s.bars[dissenters])
		s.search(pending, dissenters, func(from entryID) {
			if s.weigh(from, dissenters); s.lead != s.bars[dissenters] {
				s.aim(s.bars[dissenters])
			}
		})
	}
}

// weigh ranks an edge if it clears the bar of so many dissenters. It returns how many miss that.
func (s *searcher) weigh(from entryID, dissenters int) int {
	o := s.o
	missed := s.dissent(from, s.bars[dissenters])
	if missed > dissenters {
		return missed
	}
	found := rival{edge{from, Strength{o.kernel.Nth(s.leads, dissenters), dissenters, o.Weight(dissenters)}}, o.entries[from].key}
	if at := slices.IndexFunc(s.ranked, func(r rival) bool { return r.from == from }); at >= 0 {
		if !o.beats(&found, &s.ranked[at]) {
			return missed
		}
		s.ranked = slices.Delete(s.ranked, at, at+1)
	}
	if s.rank(found) {
		for d := 1; d <= o.f; d++ { // only a lead above this can win or tie
			s.bars[d] = max(s.bars[d], s.ranked[s.wanted-1].strength.leadFor(o.Weight(d))-1)
		}
	}
	return missed
}
