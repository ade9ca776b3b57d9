package sim

import (
	"encoding/binary"
	"testing"

	"tidewater/internal/net/peer"
)

// With long lifetimes, that took so long that each checkpoint was too old by then.
func TestASecondJoinFetchesNothingThatTheFirstBrought(t *testing.T) {
	t.Parallel()
	s := busyStory(30 * second)
	s.MaxExpiry = 30 * second
	direct(t, s, func(w *world) {
		joiner := w.machines[w.genesis.Leaders[4]]
		w.startsSafely = true
		w.runUntil(3 * second)
		w.admit(w.fresh(29*second), everyone...)
		w.runUntil(4 * second)
		joiner.end(Kill, 6*second)
		w.network.loses = func(_, _ int, message []byte) bool { return asksForBodies(message) }
		w.runUntil(13 * second)
		if w.status(joiner.index).Counts.Joins != 1 || len(joiner.process.archive.Missing()) == 0 {
			t.Fatal("it should have joined once, and have a hole")
		}
		had, again := joiner.process.archive.Missing()[0].To, 0
		w.network.loses = func(from, to int, message []byte) bool {
			if from == joiner.index && asksForEntries(message) && !asksForBodies(message) && binary.BigEndian.Uint64(message[spanAt:]) < had {
				again++
			}
			return asksForBodies(message) || w.now < 24*second && (from == joiner.index || to == joiner.index)
		}
		w.runUntil(24 * second)
		for _, p := range w.pairsOf(joiner.operator) {
			w.drop(p, peer.Bulk) // so that it asks again
		}
		w.runUntil(w.Storm - 100*ms)
		if joins := w.status(joiner.index).Counts.Joins; joins != 2 || again > 0 {
			t.Errorf("in %d joins, it asked %d times for what it had", joins, again)
		}
		w.network.loses = nil
	})
}
