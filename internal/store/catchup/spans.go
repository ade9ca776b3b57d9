package catchup

import (
	"maps"
	"slices"
)

// subtract returns sorted, disjoint spans less one more span. It does not
// change its argument.
func subtract(spans []span, cut span) []span {
	if cut.From >= cut.To {
		return spans
	}
	rest := make([]span, 0, len(spans)+1)
	for _, s := range spans {
		if s.From < cut.From {
			rest = append(rest, span{From: s.From, To: min(s.To, cut.From)})
		}
		if s.To > cut.To {
			rest = append(rest, span{From: max(s.From, cut.To), To: s.To})
		}
	}
	return rest
}

func without(spans, cuts []span) []span {
	for _, cut := range cuts {
		spans = subtract(spans, cut)
	}
	return spans
}

func intersect(a, b []span) []span { return common([][]span{a, b}, 2) }

// common returns the units that are in at least so many lists of disjoint spans.
func common(lists [][]span, least int) (spans []span) {
	steps := map[uint64]int{}
	for _, s := range slices.Concat(lists...) {
		steps[s.From]++
		steps[s.To]--
	}
	depth := 0
	for _, at := range slices.Sorted(maps.Keys(steps)) {
		was := depth >= least
		switch depth += steps[at]; {
		case !was && depth >= least:
			spans = append(spans, span{From: at})
		case was && depth < least:
			spans[len(spans)-1].To = at
		}
	}
	return spans
}

func count(spans []span) (total uint64) {
	for _, s := range spans {
		total += s.To - s.From
	}
	return total
}

// hull returns the least span that covers sorted spans.
func hull(spans []span) span {
	if len(spans) == 0 {
		return span{}
	}
	return span{From: spans[0].From, To: spans[len(spans)-1].To}
}

// add returns sorted, disjoint spans with one more span.
func add(spans []span, more span) []span { return common([][]span{spans, {more}}, 1) }
