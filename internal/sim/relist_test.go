package sim

import (
	"testing"

	"tidewater/internal/pool"
	"tidewater/internal/replica"
)

// It once left out all that had expired, though a pending reference does not expire.
func TestARestartedLaneKeepsItsOrderOfWhatExpiredWhilePending(t *testing.T) {
	t.Parallel()
	direct(t, story(10*second), func(w *world) {
		w.clients.stopped = true
		w.runUntil(second)
		// Only lane 0 gets the two into a block, and nobody can relay them, so both stay pending.
		w.network.loses = func(from, _ int, message []byte) bool {
			return message[0] == replica.TagSupply || from == 1 && message[0] == replica.TagSegment
		}
		early, late := w.fresh(500*ms), w.fresh(4500*ms)
		for _, item := range []pool.Item{early, late} {
			w.submit([]pool.Item{item}, []int{0, 1}, 0, false)
			w.runUntil(w.now + 10*ms)
		}
		for w.status(1).Counts.LaneRestarts == 0 {
			if w.runUntil(w.now + 10*ms); w.now > w.Storm {
				t.Fatal("the lane never restarted")
			}
		}
		w.network.loses = nil
		w.runUntil(w.Storm)
		if final, _ := w.judge.readReports(); !before(final[1], early.Ref, late.Ref) {
			t.Errorf("lane 1 reverses what it received:\n%s\n%s", w.judge.describe(early.Ref, final), w.judge.describe(late.Ref, final))
		}
	})
}
