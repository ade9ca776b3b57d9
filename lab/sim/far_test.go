package sim

import "testing"

// Another is dead, so the quorum needs the one that restarts.
func TestAnOperatorRestartsThoughItsRoundTripsTakeOverASecond(t *testing.T) {
	t.Parallel()
	w := newWorld(story(60*second), nil)
	outcome := w.guard(func() {
		w.begin()
		w.clients.stopped = true
		w.runUntil(2 * second)
		far := w.genesis.Leaders[4]
		for _, p := range w.pairsOf(far) {
			p.delay = 520 * ms
		}
		w.machines[w.genesis.Leaders[3]].end(Kill, 50*second)
		w.machines[far].end(Kill, second)
		w.runUntil(3 * second)
		back := w.trueTime()
		if w.runUntil(20 * second); w.judge.finalTime() < back {
			t.Errorf("nothing new is final: %v %s", w.machines[far], w.machines[far].trouble())
		}
	})
	if outcome.Violation != nil {
		t.Error(outcome.Violation)
	}
}
