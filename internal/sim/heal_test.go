package sim

import (
	"testing"
	"time"

	"tidewater/internal/replica"
)

// A block now and then once passed for progress, so the laggard waited 6 s to join.
func TestALaggardThatIsFedAtATrickleJoinsPromptly(t *testing.T) {
	t.Parallel()
	direct(t, story(10*second), func(w *world) {
		w.clients.stopped = true
		w.runUntil(2 * second)
		var due time.Duration
		queued := map[string]bool{} // by height
		w.network.loses = func(from, to int, message []byte) bool {
			if to != 2 || message[0] != replica.TagSegment || message[2] != 0 {
				return false
			}
			if height := string(message[3:11]); from == 0 && !queued[height] {
				due, queued[height] = max(due, w.now)+400*ms, true
				w.after(due-w.now, func() { w.deliver(from, to, message) })
			}
			return true
		}
		if w.runUntil(5500 * ms); w.status(2).Counts.Joins == 0 {
			t.Error("after 3.5 s it has not joined")
		}
		w.network.loses = nil
	})
}

// Peers take no segment from long ago, and the restart once waited for the ledger.
func TestAStrandedLaneThatIsNeededRestartsBeforeItsOperatorHasCaughtUp(t *testing.T) {
	t.Parallel()
	direct(t, story(12*second), func(w *world) {
		w.runUntil(2 * second)
		w.network.loses = func(from, to int, message []byte) bool {
			return (from == 1 || to == 1) && message[0] != replica.TagConsensus && message[0] != replica.TagClock
		}
		w.runUntil(6 * second)
		w.machines[0].lose()
		w.awaitRestart(t, 1)
		if lag := w.trueTime() - w.status(1).Result.Time; lag.Duration() < 3*second {
			t.Errorf("want it behind as the lane restarts, but it trails by %v", lag.Duration())
		}
		w.network.loses = nil
	})
}
