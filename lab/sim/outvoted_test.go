package sim

import (
	"testing"
	"time"

	"tidewater/internal/replica"
)

// With one of five dead no block is final without it, so no certificate can show that it is behind.
func TestAnOperatorThatTheQuorumWaitsForTrails(t *testing.T) {
	t.Parallel()
	direct(t, story(6*second), func(w *world) {
		w.runUntil(2 * second)
		leaders := w.genesis.Leaders
		w.afflict(Fault{Kind: Kill, Who: leaders[4:], For: 3 * second})
		w.machines[leaders[3]].slowStage[replica.Order] = spell{4 * second, second}
		var trailed [4]time.Duration
		for ; w.now < 4*second; w.runUntil(w.now + 10*ms) {
			for place := range trailed {
				if w.status(leaders[place]).State == replica.Trailing {
					trailed[place] += 10 * ms
				}
			}
		}
		if trailed[3] < second/2 || trailed[0]+trailed[1]+trailed[2] > 0 {
			t.Errorf("the last is slow, and they trailed for %v", trailed)
		}
	})
}

// Every block is final before this one has ordered it, so its last commit grows ever older.
func TestAnOperatorThatIsALittleLateAndNotNeededDoesNotTrail(t *testing.T) {
	t.Parallel()
	direct(t, story(5*second), func(w *world) {
		late := w.genesis.Leaders[3]
		for w.runUntil(2 * second); w.now < 4*second; w.runUntil(w.now + 10*ms) {
			w.machines[late].process.stageDue[replica.Order] = w.now + 200*ms
			if w.status(late).State == replica.Trailing {
				t.Errorf("it trails at %v", w.now)
				return
			}
		}
	})
}
