package sim

import "testing"

// Such a feed trails by nearly 3 s with nothing wrong.
func TestANetworkWithTheLongestTickStaysReadyOnLongLinksWithOneDown(t *testing.T) {
	t.Parallel()
	s := story(40 * second)
	s.Tick, s.Delay, s.MaxExpiry = second, 150*ms, 30*second
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		w.begin()
		w.runUntil(10 * second)
		w.machines[4].lose()
		for w.runUntil(25 * second); w.now < s.Storm; w.runUntil(w.now + 50*ms) {
			for _, m := range w.machines[:4] {
				if reason := m.process.desk.Unready(); reason != "" {
					t.Errorf("at %v, %v is not ready: %s", w.now, m, reason)
					return
				}
			}
		}
	})
	if outcome.Violation != nil {
		t.Error(outcome.Violation)
	}
}
