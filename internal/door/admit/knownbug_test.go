package admit

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
)

// A queue shows only once the first calls of a surge are due, so too much is admitted, and the doors then shut.
func TestPulsesOfBundlesThatIgnoreTheirAllowancesCostSteadyMakersLittle(t *testing.T) {
	n := newNetwork(t)
	n.heeding()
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

// For the same reason, a sudden surge leaves a long queue, even if it is heeded.
func TestASuddenSurgeLeavesAShortQueue(t *testing.T) {
	n := newNetwork(t)
	n.room = 1.1 * capacity
	n.heeding()
	n.run(20*second, 0.3)
	var seen error
	if onset := n.run(6*second, 3); onset.worstBacklog >= n.room {
		seen = fmt.Errorf("%d calls waited, where the room is for %d", onset.worstBacklog, n.room)
	}
	knownbug.Always(t, seen)
}

// About three seeds in ten show it.
func TestALightLoadIsAdmittedHoweverSlowSyncsWaver(t *testing.T) {
	t.Parallel()
	var seen error
	for seed := uint64(21); seed < 45 && seen == nil; seed++ {
		seen = seededNetwork(t, seed).slowTheSyncs()
	}
	knownbug.Always(t, seen)
}
