package replica

import (
	"slices"
	"testing"

	"tidewater/protocol"
)

func TestOnlyLanesThatOverloadTheOrderArePutOut(t *testing.T) {
	const burst = 5000 // breaks in a block of 20 ms, when every frame is broken up
	for name, c := range map[string]struct {
		breaks  []int
		waiting int
		out     []int
	}{
		"f liars":            {[]int{0, 0, 0, burst, 0, 0, 0, burst / 10, 0}, strainedBlocks, []int{3, 7}},
		"the order keeps up": {[]int{0, 0, 0, burst, 0, 0, 0, burst, 0}, strainedBlocks - 1, nil},
		"a trickle":          {[]int{0, 0, 0, burst / 20, 0, 0, 0, 0, 0}, maxInFlight, nil},
		"more than f":        {[]int{0, burst, 0, burst, 0, 0, 0, burst * 3 / 4, 0}, maxInFlight, nil},
		"its own":            {[]int{burst, 0, 0, 0, 0, 0, 0, 0, 0}, maxInFlight, nil},
	} {
		b := newBench(t)
		// The blocks all come at once, as they do when an operator catches up.
		for watermark := protocol.Stamp(0); watermark < 10*protocol.Second; watermark += 20 * protocol.Millisecond {
			b.chargeBreaks(c.breaks, watermark, c.waiting)
		}
		var out []int
		for lane := range c.breaks {
			if b.out(lane) {
				out = append(out, lane)
			}
		}
		if !slices.Equal(out, c.out) {
			t.Errorf("%s: out %v, want %v", name, out, c.out)
		}
	}
}
