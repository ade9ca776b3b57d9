package sim

import (
	"slices"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
)

// A join once let go of the old checkpoint's pending bodies before it held the new one's.
func TestTheOnlyBodyOfAPendingTransactionSurvivesJoins(t *testing.T) {
	t.Parallel()
	eachOverdue(t, joinWithTheOnlyBody)
}

func joinWithTheOnlyBody(t *testing.T, way overdue) {
	direct(t, story(20*second), func(w *world) {
		way.edition(w)
		w.clients.stopped = true
		w.runUntil(2 * second)
		joining := true
		w.network.loses = func(from, to int, message []byte) bool { // no other lister ever supplies it
			return message[0] == replica.TagSupply && (joining && (from == 1 || to == 1) || slices.Contains(way.listers[1:], from))
		}
		item := w.fresh(4 * second)
		w.admit(item, way.listers...)
		for w.status(1).Counts.Joins < 2 && w.now < 14*second {
			w.submit([]pool.Item{w.fresh(4 * second)}, []int{0, 2, 3, 4}, 0, false)
			w.runUntil(w.now + 500*ms)
		}
		if _, placed := w.judge.positions[item.ID]; placed || w.status(1).Counts.Joins < 2 {
			t.Errorf("want it pending through two joins: placed %t, joins %d", placed, w.status(1).Counts.Joins)
		}
		joining = false
		w.runUntil(w.Storm)
		w.expectPlaced(t, item, true)
		w.network.loses = nil
	})
}
