package sim

import (
	"slices"
	"testing"
)

// The blocks that are on their way when a fork is found take one branch, which half of the voters must fetch.
func TestForksThatSplitTheVotersHoldUpNoCallForLong(t *testing.T) {
	t.Parallel()
	w := worldwide(t)
	w.runUntil(2 * second)
	before := slices.Max(w.waits(300 * ms))
	leaders := w.genesis.Leaders
	liars := []int{leaders[1], leaders[5], leaders[9], leaders[13], leaders[17]}
	near := slices.DeleteFunc(slices.Clone(leaders), func(operator int) bool { return slices.Contains(liars, operator) })[:8]
	w.equivocate(liars, func(to int) bool { return slices.Contains(near, to) })
	after := slices.Max(w.waits(second))
	if after > before+300*ms {
		t.Errorf("the longest wait rose from %v to %v", before, after)
	}
}
