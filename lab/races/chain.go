package main

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"tidewater/internal/core/order/lanesim"
)

const (
	backdate = 150  // how much earlier than the victim's true arrival liars list the thief
	postdate = 1000 // and how much later they list the victim
	hair     = 0.01 // wins a tie, even after the lanes have given each listing a stamp of its own

	beamWidth = 8
	mostLinks = 40
)

// A planter looks for chains of transactions that lead from a thief back in time, each link stronger
// than the victim's edge. At each link a few lanes dissent and fall back as far as relays allow.
// The rest move on as little as they must: by the link's lead, or to make the edge infinite.
type planter struct {
	liars  []int
	honest []int // and in the blocks
	unseen []int // silent, or kept so far behind that the order does not wait for them
	relays *relays
	weight func(dissenters int) int

	sites  [lanesim.Sites][]int
	unions [][]int // of whole sites, with at most f lanes
}

func newPlanter(liars, unseen []int, h hop, weight func(dissenters int) int) *planter {
	p := &planter{liars: liars, unseen: unseen, weight: weight}
	for lane := range n {
		if !slices.Contains(liars, lane) && !slices.Contains(unseen, lane) {
			p.honest = append(p.honest, lane)
			p.sites[lanesim.Site(lane)] = append(p.sites[lanesim.Site(lane)], lane)
		}
	}
	p.relays = relaysAmong(p.honest, h)
	for chosen := uint(1); chosen < 1<<lanesim.Sites; chosen++ {
		union := slices.DeleteFunc(slices.Clone(p.honest), func(lane int) bool { return chosen>>lanesim.Site(lane)&1 == 0 })
		if bits.OnesCount(chosen) > 1 && len(union) > 0 && len(union) <= f && !slices.ContainsFunc(p.unions, func(u []int) bool { return slices.Equal(u, union) }) {
			p.unions = append(p.unions, union)
		}
	}
	return p
}

// race is the victim and the thief as the lanes list them. The thief trails by exactly the lead in
// every honest lane, so it copies each of the victim's stalls.
func (p *planter) race(arrived times, lead float64) (victim, thief times) {
	victim, thief = arrived, later(arrived, lead)
	for _, lane := range p.liars {
		victim[lane], thief[lane] = arrived[lane]+postdate, arrived[lane]-backdate
	}
	return victim, thief
}

// dissenters yields the groups of lanes that are worth letting fall back.
func (p *planter) dissenters(from, victim times, yield func([]int)) {
	latestFirst := func(lanes []int) []int {
		return slices.SortedFunc(slices.Values(lanes), func(a, b int) int { return cmp.Compare(from[b]-victim[b], from[a]-victim[a]) })
	}
	for _, lanes := range append(p.sites[:], p.honest) {
		lanes = latestFirst(lanes)
		for count := range min(f, len(lanes)) {
			yield(lanes[:count+1])
		}
	}
	for _, union := range p.unions {
		yield(union)
	}
}

func (p *planter) fallBack(t times, group []int) times {
	t = with(t, group, math.Inf(-1))
	for _, early := range group {
		for _, lane := range p.honest {
			t[early] = max(t[early], t[lane]-p.relays[early][lane])
		}
	}
	return t
}

// had is the time by which n-f lanes may have had a transaction.
func (p *planter) had(t times) float64 { return nth(with(t, p.unseen, math.Inf(-1)), n-f) }

// rank is the k-th lowest stamp in the blocks.
func (p *planter) rank(t times, k int) float64 { return nth(with(t, p.unseen, math.Inf(1)), k) }

// follow yields the transactions that from blocks with at least a strength, each as early as it can be.
func (p *planter) follow(from, victim times, strength float64, yield func(times)) {
	beyond, level := from, p.had(from)
	for lane := range beyond {
		beyond[lane] = max(from[lane], level) + hair
	}
	p.dissenters(from, victim, func(group []int) {
		yield(p.fallBack(later(from, strength*float64(p.weight(len(group)))+hair), group))
		t := p.fallBack(beyond, group)
		for _, lane := range p.liars[:min(len(p.liars), f-len(group))] {
			t[lane] = from[lane] + hair
		}
		yield(t)
	})
}

// blocks reports whether a blocks b with more than a strength.
func (p *planter) blocks(a, b times, strength float64) bool {
	var leads times
	for lane := range leads {
		leads[lane] = b[lane] - a[lane]
	}
	leads = with(leads, p.unseen, math.Inf(1))
	slices.Sort(leads[:])
	for d := 1; d <= f; d++ {
		if leads[d] > strength*float64(p.weight(d))+hair {
			return true
		}
	}
	return leads[f] > hair && p.had(a)+hair < p.rank(b, f+1)
}

type link struct {
	times
	before *link
	behind float64
}

// search is a beam search for a chain that follows the thief and ends in a transaction that done accepts.
// It returns the chain, which may be empty, and whether it found one.
func (p *planter) search(victim, thief times, strength float64, done func(times) bool) (chain []times, found bool) {
	beam := []*link{{times: thief, behind: math.Inf(1)}}
	for range mostLinks {
		var best []*link
		for _, from := range beam {
			if done(from.times) {
				for ; from.before != nil; from = from.before {
					chain = append(chain, from.times)
				}
				return chain, true
			}
			p.follow(from.times, victim, strength, func(t times) {
				behind := 0.0
				for _, lane := range p.honest {
					gap := t[lane] - victim[lane]
					behind += max(gap, gap/8)
				}
				at, same := slices.BinarySearchFunc(best, behind, func(l *link, behind float64) int {
					if math.Abs(l.behind-behind) < hair {
						return 0
					}
					return cmp.Compare(l.behind, behind)
				})
				if !same && at < beamWidth {
					best = slices.Insert(best[:min(len(best), beamWidth-1)], at, &link{t, from, behind})
				}
			})
		}
		beam = best
	}
	return nil, false
}

// strength is that of the victim's edge.
func (p *planter) strength(lead float64) float64 {
	return lead / float64(p.weight(max(1, len(p.liars))))
}

// ring closes a cycle on which the victim's edge is the weakest.
func (p *planter) ring(victim, thief times, lead float64) ([]times, bool) {
	strength := p.strength(lead)
	return p.search(victim, thief, strength, func(t times) bool { return p.blocks(t, victim, strength) })
}

// tow ends in a transaction with a lower key than the victim's. While the valve's floor is below the
// strength and above the victim's edge, that one takes the thief out with it.
func (p *planter) tow(victim, thief times, strength float64) ([]times, bool) {
	key := p.rank(victim, 2*f+1)
	return p.search(victim, thief, strength, func(t times) bool { return p.rank(t, 2*f+1)+hair < key })
}

// longestRing returns the longest lead that a ring overturns, to within 1%, and that ring.
func (p *planter) longestRing(arrived times) (lead float64, ring []times) {
	for low, high := 0.1, 200.0; high > low*1.01; {
		try := math.Sqrt(low * high)
		victim, thief := p.race(arrived, try)
		if chain, found := p.ring(victim, thief, try); found {
			low, lead, ring = try, try, slices.Concat(chain, []times{victim, thief})
		} else {
			high = try
		}
	}
	return lead, ring
}
