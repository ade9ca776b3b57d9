package audit

import (
	"slices"

	"tidewater/internal/core/order"
	"tidewater/protocol"
)

// slack is how much later than distance explains a stamp may be, for jitter and clocks.
const slack = 5 * protocol.Millisecond

// shape says how a transaction's stamps compare with a broadcast's. Wherever a client sits, what it sends
// to all at once reaches two operators no further apart than they are from each other. Two stamps that
// are further apart clash.
type shape int

const (
	// plain: no stamps clash.
	plain shape = iota
	// bent: the clashes may be the work of f liars, or of the sender.
	bent
	// staggered: more than f clashes have no lane in common, so one of them is between honest operators.
	staggered
)

// clashes lists the pairs of lanes whose stamps clash.
type clashes [][2]int

// find replaces the list. A missing stamp clashes with none: a lane that is down says nothing of a sender.
func (c *clashes) find(stamps []protocol.Stamp, distances [][]protocol.Stamp) {
	*c = (*c)[:0]
	for i, at := range stamps {
		for j, other := range stamps[:i] {
			if max(at-other, other-at)-slack > distances[i][j] && max(at, other) != order.Missing {
				*c = append(*c, [2]int{i, j})
			}
		}
	}
}

// shape takes disjoint clashes greedily. It may find fewer than there are, and so errs towards bent.
func (c clashes) shape(f int) shape {
	var taken [protocol.MaxOperators]bool
	disjoint := 0
	for _, pair := range c {
		if !taken[pair[0]] && !taken[pair[1]] {
			taken[pair[0]], taken[pair[1]] = true, true
			disjoint++
		}
	}
	switch {
	case disjoint > f:
		return staggered
	case disjoint > 0:
		return bent
	}
	return plain
}

// strays returns lanes without which no stamps clash, taking always the one with the most clashes. It uses the list up.
func (c clashes) strays(n int) (lanes []int) {
	for counts := make([]int, n); len(c) > 0; clear(counts) {
		for _, pair := range c {
			counts[pair[0]]++
			counts[pair[1]]++
		}
		worst := slices.Index(counts, slices.Max(counts))
		lanes, c = append(lanes, worst), slices.DeleteFunc(c, func(pair [2]int) bool { return pair[0] == worst || pair[1] == worst })
	}
	return lanes
}
