package sim

import (
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
)

// A join once let go of the old checkpoint's pending bodies before it held the new one's.
func TestTheOnlyBodyOfAPendingTransactionSurvivesJoins(t *testing.T) {
	t.Parallel()
	direct(t, story(20*second), func(w *world) {
		w.stayBeforeCrossover()
		w.clients.stopped = true
		w.runUntil(2 * second)
		w.network.loses = func(from, to int, message []byte) bool {
			return (from == 1 || to == 1) && message[0] == replica.TagSupply
		}
		item := w.fresh(4 * second)
		w.admit(item, 1)
		for w.status(1).Counts.Joins < 2 && w.now < 14*second {
			w.submit([]pool.Item{w.fresh(4 * second)}, []int{0, 2, 3, 4}, 0, false)
			w.runUntil(w.now + 500*ms)
		}
		if _, placed := w.judge.positions[item.ID]; placed || w.status(1).Counts.Joins < 2 {
			t.Errorf("want it pending through two joins: placed %t, joins %d", placed, w.status(1).Counts.Joins)
		}
		w.network.loses = nil
		w.runUntil(w.Storm)
		if _, placed := w.judge.positions[item.ID]; !placed {
			t.Error("the transaction has no position")
		}
	})
}
