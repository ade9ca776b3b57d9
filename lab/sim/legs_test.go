package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/replica"
)

func TestTheLegsAddUpToTheWaitAndNameTheLaneThatIsAwaited(t *testing.T) {
	t.Parallel()
	thirteen(t, 3, func(w *world, leaders []int) {
		leader, slow := leaders[0], leaders[4]
		w.machines[slow].slowDisk = spell{time.Hour, 90 * ms}
		before, began := w.status(leader).Lags, w.now
		waits := w.waits(2 * second)
		after := w.status(leader).Lags
		mean := func(from, to float64) time.Duration {
			return time.Duration((to - from) / (w.now - began).Seconds() * float64(second))
		}
		var legs, lanes []time.Duration
		for _, leg := range []replica.Leg{replica.LegTaken, replica.LegHeard, replica.LegHeld, replica.LegPrepared, replica.LegCertified, replica.LegFinal, replica.LegPublished} {
			legs = append(legs, mean(before.Legs[leg], after.Legs[leg]))
		}
		if wait := waits[len(waits)/2]; !slices.IsSorted(legs) || (legs[len(legs)-1]-wait).Abs() > wait/4 {
			t.Errorf("the legs take %v, and a call %v", legs, wait)
		}
		for lane := range w.Operators {
			lanes = append(lanes, mean(before.Lanes[lane], after.Lanes[lane]))
		}
		if slices.Index(lanes, slices.Max(lanes)) != slow {
			t.Errorf("lane %d is slow, and the lanes are awaited for %v", slow, lanes)
		}
	})
}

// thirteen is the smallest network whose quorum can do without an operator that every cut needs. The script begins
// once the last of the leaders have died.
func thirteen(t *testing.T, dead int, script func(w *world, leaders []int)) {
	t.Helper()
	s := story(time.Hour)
	s.Operators, s.Tick = 13, 20*ms
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		w.begin()
		w.clients.stopped = true
		w.runUntil(2 * second)
		w.afflict(Fault{Kind: Kill, Who: w.genesis.Leaders[13-dead:], For: time.Hour})
		w.waits(500 * ms)
		script(w, w.genesis.Leaders)
	})
	if outcome.Violation != nil {
		t.Fatal(outcome.Violation)
	}
}
