package sim

import "testing"

// Three operators have each joined, and still lack what they passed over as they restart. Each restores its last checkpoint
// with the others' help. That has no certificate, so a laggard needs their way from the last that has one.
func TestALaggardIsNeededAfterItsPeersRestoreTheirOwnCheckpoints(t *testing.T) {
	t.Parallel()
	s := story(42 * second)
	s.MaxExpiry, s.Hasty, s.Scale.ShrinkBlocks = 45*second, true, 5
	direct(t, s, func(w *world) {
		liar, absent, joiners := w.machines[0], w.machines[1], w.machines[2:]
		w.startsSafely = true
		withholds := false
		w.network.loses = func(_, _ int, message []byte) bool {
			commit := committing(message)
			return asksForBodies(message) || withholds && commit != nil && commit.Result.HasCheckpoint()
		}
		w.runUntil(second)
		for _, m := range joiners {
			m.end(Kill, 4*second)
			w.runUntil(w.now + 8*second)
			if len(m.process.archive.Missing()) == 0 {
				t.Fatalf("%v has passed over nothing", m)
			}
		}
		absent.end(Kill, w.Storm-w.now)
		w.runUntil(w.now + 3*second)
		withholds = true
		w.runUntil(w.now + 10*second)
		for _, m := range joiners {
			m.end(Kill, 0)
		}
		w.runUntil(w.Storm - 100*ms)
		w.network.loses = nil
		liar.lose()
	})
}
