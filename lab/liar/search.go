package liar

import (
	"cmp"
	"slices"
	"time"

	"tidewater/lab/workload"
)

const (
	// The search keeps searchWidth chains of each length up to maxLinks.
	searchWidth, maxLinks = 6, 20
	// relayWait is the part of a relay that is not travel: half a tick, and the wait for the client's own copy.
	relayWait = 25 * time.Millisecond
	// aimMargin keeps an edge as strong as planned, in spite of jitter and of timers.
	aimMargin = 3 * time.Millisecond
)

// arrivals says when a transaction reaches each operator. The liars' places are not used.
type arrivals []time.Duration

// chainSearch looks for transactions of which the thief blocks the first, each the next, and the last the victim.
// If each of those edges is stronger than the victim's over the thief, that is where the cycle is broken.
type chainSearch struct {
	f, liars int
	honest   []int
	groups   [][]int    // of at most f honest operators, that may dissent on an edge together
	relay    []arrivals // how long after one operator each other has a transaction anyway
	victim   arrivals
}

func newChainSearch(w *workload.Workload, liars []int, victimSite int) *chainSearch {
	s := &chainSearch{f: w.F(), liars: len(liars)}
	bySite := make([][]int, len(w.Sites))
	for operator := range w.Operators {
		site, relay := w.SiteOf(operator), make(arrivals, w.Operators)
		for other := range relay {
			relay[other] = relayWait + w.RoundTrip(site, w.SiteOf(other))*3/2 // the segment, the want and the body
		}
		s.relay, s.victim = append(s.relay, relay), append(s.victim, w.RoundTrip(victimSite, site)/2)
		if !slices.Contains(liars, operator) {
			s.honest, bySite[site], s.groups = append(s.honest, operator), append(bySite[site], operator), append(s.groups, []int{operator})
		}
	}
	for _, via := range s.honest {
		for _, from := range s.honest {
			for _, to := range s.honest {
				s.relay[from][to] = min(s.relay[from][to], s.relay[from][via]+s.relay[via][to])
			}
		}
	}
	s.addGroups(nil, slices.DeleteFunc(bySite, func(operators []int) bool { return operators == nil }), 3)
	return s
}

// addGroups adds a group with up to more whole sites. A group that split a site would be undone by its neighbours' relays.
func (s *chainSearch) addGroups(group []int, sites [][]int, more int) {
	for i, site := range sites {
		if wider := slices.Concat(group, site); more > 0 && len(wider) <= s.f {
			s.groups = append(s.groups, wider)
			s.addGroups(wider, sites[i+1:], more-1)
		}
	}
}

// best returns the chain that overturns the longest lead, to a millisecond, if one starts so often. It is nil if none overturns any.
func (s *chainSearch) best(every time.Duration) (links []arrivals, lead time.Duration) {
	for step := 64 * time.Millisecond; step >= time.Millisecond; step /= 2 {
		if found := s.find(lead+step, every); found != nil {
			links, lead = found, lead+step
		}
	}
	return links, lead
}

// find is a beam search for a short chain from a thief that is up to lead+every behind the victim.
func (s *chainSearch) find(lead, every time.Duration) []arrivals {
	type chain struct {
		links  []arrivals
		behind time.Duration
	}
	strength := lead / time.Duration(s.liars)
	beam := []chain{{links: []arrivals{s.victim.later(lead + every)}}}
	for range maxLinks {
		var best []chain
		for _, from := range beam {
			for _, group := range s.groups {
				next := s.step(from.links[len(from.links)-1], group, strength)
				if s.blocks(next, s.victim, strength) {
					return append(from.links[1:len(from.links):len(from.links)], next)
				}
				var behind time.Duration
				for _, operator := range s.honest {
					gap := next[operator] - s.victim[operator]
					behind += max(gap, gap/8) // to be far ahead at one operator makes up for little at another
				}
				at, same := slices.BinarySearchFunc(best, behind, func(c chain, behind time.Duration) int { return cmp.Compare(c.behind, behind) })
				if !same && at < searchWidth {
					best = slices.Insert(best[:min(len(best), searchWidth-1)], at, chain{append(slices.Clip(from.links), next), behind})
				}
			}
		}
		beam = best
	}
	return nil
}

// step makes a link that from blocks. The group dissents, and has it as early as relays allow. The rest have it as little later as they must.
func (s *chainSearch) step(from arrivals, group []int, strength time.Duration) arrivals {
	next := from.later(strength*time.Duration(len(group)) + aimMargin)
	for _, early := range group {
		next[early] = -time.Hour
		for _, other := range s.honest {
			if !slices.Contains(group, other) {
				next[early] = max(next[early], next[other]-s.relay[early][other])
			}
		}
	}
	return next
}

// blocks reports whether, with the liars' support, a is ahead of b by more than strength for each dissenter.
func (s *chainSearch) blocks(a, b arrivals, strength time.Duration) bool {
	var leads []time.Duration
	for _, operator := range s.honest {
		leads = append(leads, b[operator]-a[operator])
	}
	slices.Sort(leads)
	for dissenters := 1; dissenters <= s.f; dissenters++ {
		if leads[dissenters] >= strength*time.Duration(dissenters)+aimMargin {
			return true
		}
	}
	return false
}

func (a arrivals) later(by time.Duration) arrivals {
	moved := slices.Clone(a)
	for i := range moved {
		moved[i] += by
	}
	return moved
}
