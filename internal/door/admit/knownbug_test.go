package admit

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/knownbug"
)

// Too much is admitted before the doors refuse, and they then shut. A flood of format 1 costs the makers 1%.
func TestPulsesOfBundlesThatIgnoreACutbackCostSteadyMakersLittle(t *testing.T) {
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

// Shut doors put a hole in every chain, and Streams that ignore advice then get little ordered for many seconds.
func TestASurgeThatIgnoresACutbackShutsNoDoor(t *testing.T) {
	n := newNetwork(t)
	n.run(8*second, 0.9)
	n.run(3700*time.Millisecond, 2)
	n.capacity = 1 // the order stalls
	worst := n.run(300*time.Millisecond, 2).worstLag
	n.capacity = capacity
	var seen error
	if worst = max(worst, n.run(2*second, 2).worstLag); worst > MaxLag {
		seen = fmt.Errorf("the feed trailed by %v", worst)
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
