package replica

import (
	"slices"
	"testing"

	"tidewater/protocol"
)

func TestOnlyLanesThatGoOnBreakingUpFramesArePutOut(t *testing.T) {
	const burst = 5000 // breaks in a block of 20 ms, when every frame is broken up
	const long = 10 * protocol.Second
	for name, c := range map[string]struct {
		breaks   []int
		length   protocol.Stamp
		out      []int
		refusing bool
	}{
		"f liars":             {[]int{0, 0, 0, burst, 0, 0, 0, burst / 10, 0}, long, []int{3, 7}, false},
		"until it can notice": {[]int{0, 0, 0, burst, 0, 0, 0, burst, 0}, maxLag, nil, false},
		"a trickle":           {[]int{0, 0, 0, burst / 20, 0, 0, 0, 0, 0}, long, nil, false},
		"more than f":         {[]int{0, burst, 0, burst, 0, 0, 0, burst * 3 / 4, 0}, long, nil, false},
		"its own":             {[]int{burst, 0, 0, 0, 0, 0, 0, 0, 0}, long, nil, true},
		"its own trickle":     {[]int{burst / 20, 0, 0, 0, 0, 0, 0, 0, 0}, long, nil, true},
	} {
		b := newBench(t)
		b.orderBreaks(c.length, func(int) []int { return c.breaks })
		if out := b.lanesOut(); !slices.Equal(out, c.out) || b.listing.breaking() != c.refusing {
			t.Errorf("%s: out %v, and refusing %v; want %v and %v", name, out, b.listing.breaking(), c.out, c.refusing)
		}
	}
}

// orderBreaks gives the blocks of a length of time all at once, as when an operator catches up.
func (b *bench) orderBreaks(length protocol.Stamp, breaks func(block int) []int) {
	const every = 20 * protocol.Millisecond
	for block := range int(length / every) {
		b.execution.chain.result.Time += every
		b.listing.chargeBreaks(breaks(block), b.execution.chain.result.Time)
	}
}

func TestTrapAClientThatPicksOnEveryOperatorInTurnMakesNoneRefuse(t *testing.T) {
	b := newBench(t)
	b.orderBreaks(10*protocol.Second, func(block int) []int {
		breaks := make([]int, b.Genesis.N())
		breaks[block%len(breaks)] = 5000
		return breaks
	})
	if out := b.lanesOut(); out != nil || b.listing.breaking() {
		t.Errorf("out %v, and refusing %v", out, b.listing.breaking())
	}
}
