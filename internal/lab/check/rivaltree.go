package check

import (
	"slices"

	"tidewater/protocol"
)

const (
	leafSize   = 8
	sampleSize = 9
)

// rivalTree is a k-d tree that finds the leaders of a position. When liars
// shift the order, thousands of later positions have a lower key, but few come
// from a place on the map that could lead at every honest operator.
//
// A rival's point is its position negated, its key and its honest stamps, so a
// leader at a higher position is a point with no coordinate above one's own.
type rivalTree struct {
	table  *table
	honest []int
	width  int

	points []protocol.Stamp // by rival
	order  []int32          // rivals, leaf by leaf
	nodes  []treeNode       // parents first; a left child follows its parent
	minima []protocol.Stamp // by node
	query  []protocol.Stamp
}

type treeNode struct {
	from, to int32 // in order
	after    int32 // the node that follows its subtree
}

func newRivalTree(table *table, rivals []rival, honest []int) *rivalTree {
	t := &rivalTree{table: table, honest: honest, width: 2 + len(honest), order: make([]int32, len(rivals))}
	t.points = make([]protocol.Stamp, 0, t.width*len(rivals))
	for i, r := range rivals {
		t.points, t.order[i] = t.appendPoint(t.points, r), int32(i)
	}
	t.build(0, len(rivals))
	return t
}

func (t *rivalTree) appendPoint(points []protocol.Stamp, r rival) []protocol.Stamp {
	points = append(points, protocol.Stamp(-r.position), r.key)
	vector := t.table.vector(r.position)
	for _, lane := range t.honest {
		points = append(points, vector[lane])
	}
	return points
}

func (t *rivalTree) point(i int32) []protocol.Stamp  { return t.points[int(i)*t.width:][:t.width] }
func (t *rivalTree) least(node int) []protocol.Stamp { return t.minima[node*t.width:][:t.width] }

// build adds the subtree of order[from:to] and returns its root.
func (t *rivalTree) build(from, to int) int {
	node := len(t.nodes)
	t.nodes = append(t.nodes, treeNode{from: int32(from), to: int32(to)})
	t.minima = append(t.minima, t.point(t.order[from])...)
	lower := func(other []protocol.Stamp) {
		least := t.least(node)
		for i, v := range other {
			least[i] = min(least[i], v)
		}
	}
	if to-from <= leafSize {
		for _, i := range t.order[from:to] {
			lower(t.point(i))
		}
	} else {
		middle := from + t.split(t.order[from:to])
		lower(t.least(t.build(from, middle)))
		lower(t.least(t.build(middle, to)))
	}
	t.nodes[node].after = int32(len(t.nodes))
	return node
}

// split divides rivals by the lane in which a sample of them spreads widest,
// and returns the size of the first part. Any split gives the right answers.
func (t *rivalTree) split(rivals []int32) int {
	var axis int
	var pivot protocol.Stamp
	widest := protocol.Stamp(-1)
	for candidate := 1; candidate < t.width; candidate++ {
		var sample [sampleSize]protocol.Stamp
		for i := range sample {
			sample[i] = t.point(rivals[i*len(rivals)/sampleSize])[candidate]
		}
		if spread := slices.Max(sample[:]) - slices.Min(sample[:]); spread > widest {
			slices.Sort(sample[:])
			widest, axis, pivot = spread, candidate, sample[sampleSize/2]
		}
	}
	below := 0
	for i, r := range rivals {
		if t.point(r)[axis] < pivot {
			rivals[i], rivals[below] = rivals[below], r
			below++
		}
	}
	if below == 0 {
		return len(rivals) / 2
	}
	return below
}

// search passes each higher position that leads b to visit, while it returns true.
func (t *rivalTree) search(b rival, visit func(position int) bool) {
	t.query = t.appendPoint(t.query[:0], b)
	t.query[0]--
	for i := 0; i < len(t.nodes); {
		node := t.nodes[i]
		if !noneAbove(t.least(i), t.query) {
			i = int(node.after)
			continue
		}
		if i++; int(node.after) > i {
			continue
		}
		for _, r := range t.order[node.from:node.to] {
			if point := t.point(r); noneAbove(point, t.query) && !visit(int(-point[0])) {
				return
			}
		}
	}
}
