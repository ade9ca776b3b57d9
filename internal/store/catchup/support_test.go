package catchup

import (
	"testing"
	"time"

	"tidewater/internal/store/archive"
)

// Few operators may hold a checkpoint's own certificate, while the quorum waits for the laggard.
func TestAnOfferWithLittleSupportIsTriedWithinASecond(t *testing.T) {
	w := newNetwork(t, small, 1, archive.Options{})
	for _, n := range w.nodes[2:] {
		n.tamper = func(int, message) (message, time.Duration) { return nil, 0 }
	}
	w.pass(7 * time.Second)
	w.nodes[0].Join(w.now, 1)
	if w.pass(time.Second); w.nodes[0].Status().FetchedBytes == 0 {
		t.Error("it has fetched nothing")
	}
}

// Peers may prune a checkpoint's window as the join begins, while the quorum waits for the laggard.
func TestAWindowThatDoesNotComeIsSoonLeftForANewerCheckpoint(t *testing.T) {
	w := newNetwork(t, small, 1, archive.Options{})
	w.pass(7 * time.Second)
	tried := map[uint64]bool{}
	w.nodes[0].tamper = func(_ int, m message) (message, time.Duration) {
		switch m := m.(type) {
		case *getEntries:
			return nil, 0
		case *getChunk:
			tried[m.height] = true
		}
		return m, 0
	}
	w.nodes[0].Join(w.now, 1)
	if w.pass(4 * time.Second); len(tried) < 2 {
		t.Errorf("it has tried only %v", tried)
	}
}

func TestAJoinWaitsForNoDeadPeer(t *testing.T) {
	w := newNetwork(t, small, 1, archive.Options{})
	w.pass(12 * time.Second)
	const dead = 1
	w.nodes[0].tamper = func(to int, m message) (message, time.Duration) {
		if to != dead {
			return m, 0
		}
		if get, ok := m.(*getEntries); ok && !get.bodies {
			t.Errorf("it asks a peer that it has never heard for %+v", get)
		}
		return m, time.Hour
	}
	w.join(10 * time.Second)
}

func TestCopiesYieldHoweverFewPositionsAreLacking(t *testing.T) {
	s := newNetwork(t, small, 1, archive.Options{}).nodes[0]
	if s.Yield(PauseMost); !s.copiesYield.Load() || s.yielding.Load() {
		t.Errorf("copies yield: %t, and the backfill of small holes: %t", s.copiesYield.Load(), s.yielding.Load())
	}
}

func TestAJoinAwaitsTheNextCheckpointOnlyWhileItIsToldToAndHasRoundsLeft(t *testing.T) {
	for _, rounds := range []int{1, maxRounds} {
		w := newNetwork(t, small, 1, archive.Options{})
		w.pass(7 * time.Second)
		joiner, tried := w.nodes[0], map[uint64]bool{}
		joiner.Join(w.now, 1)
		w.run(time.Minute, func() bool {
			if height := joiner.Target(w.now).Height; height > 0 {
				tried[height] = true
			}
			joiner.Expect(w.now, Outlook{AwaitNext: len(tried) <= rounds})
			return joiner.Joined() != nil
		})
		if want := min(rounds+1, maxRounds); len(tried) != want {
			t.Errorf("it fetched %d checkpoints, want %d", len(tried), want)
		}
	}
}
