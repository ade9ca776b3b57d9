package check

import (
	"context"
	"slices"
	"sort"

	"tidewater/internal/set"
	"tidewater/lab/record"
	"tidewater/protocol"
)

// findUnheard finds the reports that liars made out of turn. An operator has not
// received a bundle that still waits for its predecessor, so such a report backs
// no promise. A liar stays out of turn on a busy chain after its lie has ended,
// since it does not know that it lied. All other reports are taken to count.
func (c *checker) findUnheard(context.Context) error {
	c.unheard = map[int]set.Set{}
	outputBefore, unjudged := c.outputs(), 0
	for position, first := range c.follows {
		if first == noRow {
			continue
		}
		var lanes set.Set
		for lane, stamp := range c.vector(position) {
			if stamp == missing || !c.inFault(lane, func(w record.Window) bool { return w.Lying && w.From-faultMargin <= c.at(stamp) }) {
				continue
			}
			// The blocks do not show when a predecessor with no position was decided.
			placed := first >= 0 && int(first) < position
			if !placed || (c.vector(int(first))[lane] > stamp || c.unheard[int(first)].Has(lane)) && outputBefore(lane, stamp) <= uint64(first) {
				lanes.Add(lane)
			}
		}
		if lanes.Len() > 0 {
			c.unheard[position], unjudged = lanes, unjudged+int(one(lanes.Len() > c.f))
		}
	}
	if len(c.unheard) > 0 {
		c.note("liars may have listed %d bundles out of turn; for %d, more than f did, so that no place is promised", len(c.unheard), unjudged)
	}
	return nil
}

// outputs returns a function for how many positions were surely output before the block that took a lane's stamp.
func (c *checker) outputs() func(lane int, stamp protocol.Stamp) uint64 {
	frontiers, sizes := make([][]protocol.Stamp, c.n), []uint64{0}
	highest := make([]protocol.Stamp, c.n)
	for height := 1; height < len(c.blocks) && c.blocks[height].read; height++ {
		for lane, tip := range c.blocks[height].cut.Cut {
			highest[lane] = max(highest[lane], tip.Frontier)
			frontiers[lane] = append(frontiers[lane], highest[lane])
		}
		sizes = append(sizes, max(sizes[height-1], c.blocks[height].size))
	}
	return func(lane int, stamp protocol.Stamp) uint64 {
		return sizes[sort.Search(len(frontiers[lane]), func(i int) bool { return frontiers[lane][i] >= stamp })]
	}
}

// honestTo returns the lanes by which to judge a row: the honest lanes whose
// reports of it counted. If those are fewer than n-f, it returns all lanes
// whose reports counted, or nil if those are too few as well.
func (c *checker) honestTo(number int, honest []int) []int {
	unheard := c.unheard[number]
	if unheard.Len() > 0 {
		honest = slices.DeleteFunc(slices.Clone(honest), unheard.Has)
	}
	if len(honest) >= c.n-c.f {
		return honest
	}
	if unheard.Len() > c.f {
		return nil
	}
	return slices.DeleteFunc(allBut(c.n, nil), unheard.Has)
}
