package admit

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
)

// Too much is admitted before the doors refuse, and they then shut. A flood of format 1 costs the makers 1%.
func TestPulsesOfBundlesThatIgnoreACutbackCostSteadyMakersLittle(t *testing.T) {
	n := newNetwork(t)
	n.onChains()
	n.run(15*second, 0.4)
	flood, wanted, admitted := n.freshKeys(0), 0, 0
	for part := range 16 {
		if flood.rate = 0; part%4 == 0 {
			flood.rate = 4 * capacity
		}
		n.run(3*second/2, 0.4)
		wanted, admitted = wanted+n.makers.wanted, admitted+n.makers.admitted
	}
	var seen error
	if lost := wanted - admitted; lost > wanted/50 {
		seen = fmt.Errorf("the makers lose %d calls of %d", lost, wanted)
	}
	knownbug.Always(t, seen)
}
