package admit

import (
	"math"
	"testing"
	"time"
)

func TestAStandingOverloadKeepsItsLevelThoughTheFeedStutters(t *testing.T) {
	const capacity, beat = 30_000, 200 * time.Millisecond
	n := newNetwork(capacity)
	n.makerShare = 0.8
	n.run(3*time.Second, 0.9*capacity)
	var moved, last float64
	for i := range 120 {
		// Two beats in six are all but lost, and the others make up for them.
		if n.capacity = 1.5 * capacity; i%6 < 2 {
			n.capacity = 1
		}
		n.run(beat, 2*capacity)
		level := math.Log2(n.operators[0].Level())
		if i >= 60 {
			moved += math.Abs(level - last)
		}
		last = level
	}
	if t.Logf("in 12 s the level moved by %.1f doublings", moved); moved > 12 {
		t.Error("the level swings")
	}
}

func TestFullProcessorsAreTriedWithMoreOnlySlowly(t *testing.T) {
	const known = 30_000
	g, admitted := governor{capacity: known, shedding: true, least: time.Second / 2, base: time.Second / 2}, 0.0
	// What is admitted comes out after 500 ms, and no queue has shown yet.
	for now := time.Duration(0); now < 3*time.Second; now += Interval {
		load := Load{Size: uint64(admitted), Lag: time.Second / 2, Strain: Strain{Busy: 1}}
		g.strain.Busy = 1
		rate := g.step(sample{at: now, admitted: admitted, Load: load}, 10*known)
		if admitted += rate * Interval.Seconds(); rate > 1.5*known {
			t.Fatalf("after %v it admits %.0f a second", now, rate)
		}
	}
}
