package catchup

import (
	"slices"

	"tidewater/internal/store/archive"
)

// Ranges are sorted and disjoint. No method changes them.
type Ranges []archive.Range

// Union returns all that is in any of some ranges, which may overlap, be empty, or be in any order.
func Union(ranges []archive.Range) Ranges {
	return common([][]span{slices.DeleteFunc(slices.Clone(ranges), func(r span) bool { return r.From >= r.To })}, 1)
}

// With returns these and one more.
func (r Ranges) With(more archive.Range) Ranges { return add(r, more) }

// Without returns what is in these and not in others.
func (r Ranges) Without(others Ranges) Ranges { return without(r, others) }

// Within returns what is both in these and in others.
func (r Ranges) Within(others Ranges) Ranges { return intersect(r, others) }

// Hull returns the least range that covers these.
func (r Ranges) Hull() archive.Range { return hull(r) }

// Count returns how many numbers these have.
func (r Ranges) Count() uint64 { return count(r) }

// Held returns the blocks whose reports are whole.
func (r *Reports) Held() Ranges {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.held
}

// Missing returns the holes that are worth filling.
func (r *Reports) Missing() []archive.Range { return r.missing() }

// Mending returns those of them that damage has made.
func (r *Reports) Mending() Ranges {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.mending()
}

// Lacking is Lacks, and also returns the blocks around that one that are lacking for the same reason.
func (r *Reports) Lacking(from, to uint64) (archive.Range, error) { return r.lacks(from, to) }
