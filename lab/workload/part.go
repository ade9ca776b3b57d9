package workload

import (
	"fmt"
	"slices"
)

// Part is one generator's share of the traffic: slice Index of Count, of the clients at Sites.
// Generators that share a site must have the same Sites and Count.
type Part struct {
	Sites []int `json:"sites"` // empty: all
	Index int   `json:"index"`
	Count int   `json:"count"`
}

// Whole is the Part of a lone generator.
var Whole = Part{Count: 1}

// Holds tells whether the part includes any clients at a site.
func (p Part) Holds(site int) bool { return len(p.Sites) == 0 || slices.Contains(p.Sites, site) }

// Owns tells whether the part includes the client at a site that drew the given lot.
func (p Part) Owns(site, lot int) bool { return lot%p.Count == p.Index && p.Holds(site) }

// Uncovered names the sites whose clients the parts do not play exactly once.
func (w *Workload) Uncovered(parts []Part) (gaps []string) {
	for site := range w.Sites {
		here := slices.DeleteFunc(slices.Clone(parts), func(p Part) bool { return !p.Holds(site) })
		slices.SortFunc(here, func(a, b Part) int { return a.Index - b.Index })
		covered := len(here) > 0
		for i, part := range here {
			covered = covered && part.Index == i && part.Count == len(here) && w.sameSites(part, here[0])
		}
		if !covered && w.HasClients(site) {
			gaps = append(gaps, fmt.Sprintf("clients at %s: the generators' parts do not add up to them", w.Sites[site].Name))
		}
	}
	return gaps
}

func (w *Workload) sameSites(a, b Part) bool {
	for site := range w.Sites {
		if a.Holds(site) != b.Holds(site) {
			return false
		}
	}
	return true
}
