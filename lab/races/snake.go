package main

const (
	snakeLength = 18_000
	snakeEvery  = 1500    // milliseconds, after which the valve has shut again
	snakeGap    = 0.00011 // a little over a tick
)

// snake is one weak cycle that the walk can only follow member by member. It takes no liar and no
// exact timing: mostly, a client sends one burst forwards to six operators and backwards to the rest.
// A valve that is charged for the whole path at once raises its floor far above every edge.
func snake(length int) (all []times) {
	// Five transactions each block the next, since another fifth of the lanes dissents on each edge.
	var ring [5]times
	for shift := range ring {
		for lane := range n {
			ring[shift][lane] = 6 * float64((min(lane/4, 4)+shift)%len(ring))
		}
	}
	// The burst stands in for the first. Five lanes dissent between neighbours, and six between any others.
	for i := range length {
		t := later(ring[0], 0.5+snakeGap*float64(length-i))
		for lane, place := range []int{i, i, i, i, i ^ 1, (i + 1) ^ 1} {
			t[lane] = ring[0][lane] + 0.5 + snakeGap*float64(place)
		}
		all = append(all, t)
	}
	// Only its first member blocks the second of the five, and the last of the five has the highest key.
	all[0][0], ring[1][0], ring[4] = 0, 0.25, later(ring[4], 3)
	return append(all, ring[1:]...)
}
