package order

import (
	"math/bits"

	"tidewater/internal/core/order/simd"
)

// These only trade time. None can affect the output.
const (
	fewHits   = 3  // in a group of leaves, which are named one by one
	fewLeaves = 2  // of a patch, which are compared without a look at the tile above them
	patchCost = 16 // in a shortlist's length, beyond one for each leaf
	listRest  = 4  // visits that go without a shortlist, after one was too long
)

// A shortlist holds every blocker of an entry, however weak. An open valve or a weighed walk
// asks up to ten questions about an entry, and only the first has to search the index.
type shortlist struct {
	named   []named
	patches []patch
}

// named is a true blocker, with the fewest dissenters that its edge can have.
type named struct {
	id         entryID
	dissenters int32
}

// A patch is some columns of one group of leaves, where blockers lie too thick to be checked one by one.
type patch struct {
	first   int32 // leaf
	which   uint16
	columns [fan]uint16
}

// lister makes shortlists.
type lister struct {
	lists   []shortlist
	backing shortlist // of all those
	listing bool      // the search under way makes one
	length  int       // of that one
	resting int       // visits to go without one
}

// listBlockers makes v's entry the target, with a shortlist unless that would be too long.
func (s *searcher) listBlockers(v *visit) {
	if s.setTarget(v.id); v.shortlist != nil || v.crowded {
		return
	}
	if s.resting > 0 {
		s.resting--
		return
	}
	b := &s.backing
	names, patches := len(b.named), len(b.patches)
	s.aim(0)
	s.length, s.listing = 0, true
	s.search(pending, s.o.f, func(id entryID) {
		simd.Touch(&s.o.entries[id])
		b.named = append(b.named, named{id: id})
		s.lengthen(1)
	})
	if s.listing = false; s.stopped {
		b.named, b.patches = b.named[:names], b.patches[:patches]
		v.crowded, s.resting = true, listRest
		return
	}
	b.named = b.named[:names+s.keepBlockers(b.named[names:])]
	s.lists = append(s.lists, shortlist{b.named[names:], b.patches[patches:]})
	v.shortlist = &s.lists[len(s.lists)-1]
	s.within = v.shortlist
}

func (s *searcher) lengthen(by int) {
	s.length += by
	s.stopped = s.length > s.o.tuning.longestList
}

// keepBlockers moves the true blockers to the front, and counts them.
func (s *searcher) keepBlockers(met []named) (kept int) {
	for _, m := range met {
		simd.Prefetch(s.o.stamps(m.id))
	}
	for _, m := range met {
		dissenters := s.dissent(m.id, 0)
		met[kept] = named{m.id, int32(dissenters)}
		kept += oneIf(dissenters <= s.o.f)
	}
	return kept
}

// listPatch takes a search's hits in a group of leaves, unless they are few.
func (s *searcher) listPatch(first int, which uint16, hits *[fan]uint16) bool {
	masks, count, live := s.o.index.levels[0].masks[first:], 0, uint16(0)
	for ; which != 0; which &= which - 1 {
		i := bits.TrailingZeros16(which)
		hits[i] &= masks[i][pending]
		count, live = count+bits.OnesCount16(hits[i]), live|uint16(oneIf(hits[i] != 0))<<i
	}
	if most := s.o.tuning.mostNamed; count <= min(fewHits, most) || s.length+count <= most {
		return false
	}
	s.backing.patches = append(s.backing.patches, patch{int32(first), live, *hits})
	s.lengthen(patchCost + bits.OnesCount16(live))
	return true
}

// searchShortlist is search for a target that has one.
func (s *searcher) searchShortlist(found func(entryID)) {
	for _, b := range s.within.named {
		switch e := &s.o.entries[b.id]; {
		case s.stopped:
			return
		case int(b.dissenters) > s.most || e.length == 0 || e.owed && s.among == unowed:
		case e.key > s.highest || s.second != nil && e.key > s.ceiling:
		case s.lead == 0 || s.dissent(b.id, s.lead) <= s.most:
			found(b.id)
		}
	}
	patches := s.within.patches
	s.rescans += uint64(min(1, len(patches)))
	for i := 0; i < len(patches) && !s.stopped; i++ {
		s.searchPatch(&patches[i], found)
	}
}

func (s *searcher) searchPatch(p *patch, found func(entryID)) {
	first, which := int(p.first), uint16(0)
	masks := s.o.index.levels[0].masks[first:]
	for left := p.which; left != 0; left &= left - 1 {
		i := bits.TrailingZeros16(left)
		which |= uint16(oneIf(p.columns[i]&masks[i][s.among] != 0)) << i
	}
	if s.lead == 0 && s.most == s.o.f && s.second == nil && s.highest == Missing {
		s.yield(first, which, &p.columns, found) // the question that made the list
		return
	}
	if bits.OnesCount16(which) > fewLeaves {
		var hits [fan]uint16
		if s.scan(&hits, 1, first/fan, 1) == 0 {
			return
		}
		which &= hits[0]
	}
	if which != 0 {
		s.descend(0, first, which, found)
	}
}
