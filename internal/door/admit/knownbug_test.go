package admit

import (
	"fmt"
	"testing"
	"time"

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

// Slow syncs make work wait whatever the load. On busy processors that wait wavers too much to be excused.
func TestAThirdOfTheCapacityIsAdmittedThoughSyncsAreSlow(t *testing.T) {
	n := newNetwork(t)
	n.run(4*second, 1.0/3)
	wanted, lost := 0, 0
	for part := range 40 {
		syncs := time.Duration(300+n.random.IntN(450)) * time.Millisecond
		for range 10 {
			n.delay += min(max(800*time.Millisecond+syncs-n.delay, -Interval/2), Interval/2)
			if during := n.run(Interval, 1.0/3); part >= 20 {
				wanted, lost = wanted+during.wanted, lost+during.lost()
			}
		}
	}
	var seen error
	if lost > 0 {
		seen = fmt.Errorf("%d calls of %d were refused, from 10 s after the syncs slowed", lost, wanted)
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
