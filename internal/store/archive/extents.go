package archive

import (
	"slices"
	"sort"
)

// extent is a run of held positions, and the table that locates them.
type extent struct {
	Range
	table *table
}

// extents are sorted and do not overlap.
type extents []extent

// after returns the index of the first extent that ends above position.
func (s extents) after(position uint64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].To > position })
}

func (s extents) find(position uint64) (extent, bool) {
	if i := s.after(position); i < len(s) && s[i].From <= position {
		return s[i], true
	}
	return extent{}, false
}

// set gives r to a table, or makes it a hole if the table is nil.
func (s *extents) set(r Range, t *table) {
	if r.From >= r.To {
		return
	}
	// Neighbours that only touch r are taken in too, so that they can merge.
	old := *s
	low := sort.Search(len(old), func(i int) bool { return old[i].To >= r.From })
	high := sort.Search(len(old), func(i int) bool { return old[i].From > r.To })
	parts := make([]extent, 0, 3)
	add := func(e extent) {
		if e.From >= e.To || e.table == nil {
			return
		}
		if last := len(parts) - 1; last >= 0 && parts[last].To == e.From && parts[last].table == e.table {
			parts[last].To = e.To
		} else {
			parts = append(parts, e)
		}
	}
	if low < high {
		add(extent{Range{old[low].From, r.From}, old[low].table})
	}
	add(extent{r, t})
	if low < high {
		add(extent{Range{r.To, old[high-1].To}, old[high-1].table})
	}
	*s = slices.Replace(old, low, high, parts...)
}

func (s extents) ranges() (ranges []Range) {
	for _, e := range s {
		ranges = append(ranges, e.Range)
	}
	return ranges
}

func (s extents) holes(r Range) (holes []Range) {
	for _, e := range s[s.after(r.From):] {
		if e.From >= r.To {
			break
		}
		if e.From > r.From {
			holes = append(holes, Range{r.From, e.From})
		}
		r.From = e.To
	}
	if r.From < r.To {
		holes = append(holes, r)
	}
	return holes
}

// holdings says which positions are held, and in which table.
type holdings struct {
	tables extents
	// merged gives all that is held to anyTable, so that listing the holes takes
	// no longer in a long feed.
	merged extents
	losses int // Counts the calls of forget and forgetBelow.
}

var anyTable = &table{}

func (h *holdings) find(position uint64) (extent, bool) { return h.tables.find(position) }

func (h *holdings) holes(r Range) []Range { return h.merged.holes(r) }

func (h *holdings) add(r Range, t *table) {
	h.tables.set(r, t)
	h.merged.set(r, anyTable)
}

// forget makes holes of the parts of r that belong to a table, and returns them.
func (h *holdings) forget(r Range, t *table) []Range {
	parts := h.of(t, r)
	h.losses++
	for _, part := range parts {
		h.tables.set(part, nil)
		h.merged.set(part, nil)
	}
	return parts
}

// forgetBelow makes a hole of all below a position.
func (h *holdings) forgetBelow(position uint64) {
	h.losses++
	h.tables.set(Range{To: position}, nil)
	h.merged.set(Range{To: position}, nil)
}

// of returns the parts of r that belong to a table.
func (h *holdings) of(t *table, r Range) (parts []Range) {
	for _, e := range h.tables[h.tables.after(r.From):] {
		if e.From >= r.To {
			break
		}
		if e.table == t {
			parts = append(parts, Range{max(e.From, r.From), min(e.To, r.To)})
		}
	}
	return parts
}
