package lane

import (
	"slices"
	"testing"
	"time"
)

func TestAHoldIsBriefUnlessTheLaneKeepsStallingVoters(t *testing.T) {
	w := newWorld(t)
	w.round(nothing, all...)
	hold := func() (held time.Duration) {
		w.lanes.Stalled(4, 1)
		w.lanes.Stalled(4, 2)
		w.lanes.Stalled(4, 3) // too late to matter, and no second offence
		for ; w.lanes.offered(4) == 0; held += 10 * time.Millisecond {
			w.pass(10 * time.Millisecond)
		}
		return held
	}
	var holds []time.Duration
	for range 5 {
		holds = append(holds, hold())
		w.pass(relapse / 2)
	}
	w.pass(relapse)
	holds = append(holds, hold())
	if want := []time.Duration{firstHold, time.Second, 4 * time.Second, longestHold, longestHold, firstHold}; !slices.Equal(holds, want) {
		t.Errorf("the lane was held for %v, want %v", holds, want)
	}
}
