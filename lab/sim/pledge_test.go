package sim

import (
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
	"tidewater/internal/store/archive"
)

func busyStory(storm time.Duration) Scenario {
	s := story(storm)
	s.Hasty, s.Gap = true, 20*ms
	return s
}

// crashAtCheckpoint kills all but one operator just after the checkpoint of a time, which only that one knows to be final.
// It returns the positions that then have receipts.
func (w *world) crashAtCheckpoint(checkpoint time.Duration, informed *machine, down time.Duration) archive.Range {
	w.startsSafely = true
	w.runUntil(checkpoint - 100*ms)
	before := w.network.loses
	w.network.loses = func(from, to int, message []byte) bool {
		return to != informed.index && (carries[*consensus.Commit](message) || carries[*consensus.Finalized](message)) || before != nil && before(from, to, message)
	}
	w.runUntil(checkpoint + 600*ms)
	for _, m := range w.machines {
		if m != informed {
			m.end(Kill, down)
		}
	}
	w.runUntil(w.now + second)
	w.network.loses = before
	return archive.Range{To: informed.process.archive.Size()}
}

func (w *world) expectHeld(t *testing.T, positions archive.Range, machines ...*machine) {
	t.Helper()
	for _, m := range machines {
		if holes := m.process.archive.Holes(positions); len(holes) > 0 {
			t.Errorf("%v lacks %v", m, holes)
		}
	}
}

// They once jumped to the informed one's checkpoint, which left it the only copy.
func TestOperatorsThatCrashAfterACheckpointKeepWhatTheyCommittedTo(t *testing.T) {
	t.Parallel()
	direct(t, busyStory(20*second), func(w *world) {
		informed := w.machines[4]
		w.network.loses = func(_, to int, message []byte) bool { return to == informed.index && asksForBodies(message) }
		receipted := w.crashAtCheckpoint(10*second, informed, 5*second)
		w.runUntil(w.Storm - 100*ms)
		informed.lose()
		w.network.loses = nil
		w.expectHeld(t, receipted, w.honest()...)
	})
}

// Two once joined, and offered a checkpoint whose window they lacked. The last two waited for it for ever.
func TestOrderingResumesAfterACrashThoughTheOnlyOneThatKnewOfACheckpointStops(t *testing.T) {
	t.Parallel()
	direct(t, busyStory(19*second), func(w *world) {
		informed := w.machines[4]
		receipted := w.crashAtCheckpoint(10*second, informed, 5*second)
		w.machines[2].bootAfter(time.Hour)
		w.machines[3].bootAfter(time.Hour)
		w.runUntil(w.Storm - 100*ms)
		informed.lose()
		w.runUntil(w.Storm + 3*second)
		w.expectHeld(t, receipted, w.honest()...)
	})
}

// Liars offer what they will not serve, and so does release 0.7.0.
func TestALaggardThatIsNeededOrdersTheBlocksIfACheckpointOnOfferDoesNotCome(t *testing.T) {
	t.Parallel()
	direct(t, busyStory(16*second), func(w *world) {
		laggard := w.machines[w.genesis.Leaders[4]]
		w.startsSafely, w.clients.stopped = true, true
		w.runUntil(4 * second)
		laggard.process.stageDue[replica.Order] = 11 * second
		w.network.loses = func(_, _ int, message []byte) bool {
			return asksForEntries(message) || message[0] == tagCatchup && w.now < 10500*ms
		}
		for ; w.now < 10500*ms; w.runUntil(w.now + 50*ms) {
			w.admit(w.fresh(4*second), everyone...)
		}
		w.machines[w.genesis.Leaders[3]].lose()
		w.runUntil(11 * second)
		halted, joining := w.judge.finalTime(), w.status(laggard.index).State == replica.Joining
		if w.runUntil(13500 * ms); !joining || w.judge.finalTime() == halted {
			t.Errorf("the laggard was joining: %t; it is now %q", joining, w.status(laggard.index).Behind)
		}
		w.network.loses = nil
	})
}

// It has no window, so it cannot order from its own log until it has fetched that.
func TestAnOperatorThatCrashesSoonAfterAJoinKeepsWhatItCommittedTo(t *testing.T) {
	t.Parallel()
	direct(t, busyStory(24*second), func(w *world) {
		joiner, informed := w.machines[1], w.machines[4]
		w.network.loses = func(_, _ int, message []byte) bool { return asksForBodies(message) }
		w.runUntil(5 * second)
		joiner.end(Kill, 6*second)
		w.runUntil(15 * second)
		joined := archive.Range{From: joiner.process.archive.Size()}
		if len(joiner.process.archive.Missing()) == 0 || w.status(joiner.index).Behind != "" {
			t.Fatalf("it should be back, with a hole: %q", w.status(joiner.index).Behind)
		}
		joined.To = w.crashAtCheckpoint(16*second, informed, 3*second).To
		joiner.bootAfter(3 * second) // the others offer that checkpoint by then
		w.runUntil(w.Storm - 100*ms)
		w.expectHeld(t, joined, joiner)
		w.network.loses = nil
	})
}

// By its return the peers have let go of the blocks, and of their certificates.
func TestAnOperatorThatIsLongAwayKeepsTheBlocksWhoseCertificatesItNeverSaw(t *testing.T) {
	t.Parallel()
	for name, ownCertificates := range map[string]bool{"each has its own": true, "they are final through a descendant": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			direct(t, busyStory(25*second), func(w *world) {
				voter, committed := w.machines[1], archive.Range{}
				w.startsSafely = true
				w.runUntil(5 * second)
				w.network.loses = func(from, to int, message []byte) bool {
					m, _ := consensus.Decode(message[1:])
					if carries[*consensus.Commit](message) && from == voter.index {
						committed.To = m.(*consensus.Commit).Result.Size
					}
					return (to == voter.index || !ownCertificates) && (carries[*consensus.Commit](message) || carries[*consensus.Finalized](message))
				}
				w.runUntil(5700 * ms)
				voter.end(Kill, 15*second)
				w.runUntil(w.now + 200*ms)
				w.network.loses = func(_, _ int, message []byte) bool { return asksForBodies(message) }
				w.runUntil(w.Storm - 100*ms)
				if w.expectHeld(t, committed, voter); w.status(voter.index).Counts.Joins == 0 {
					t.Error("it has not joined")
				}
				w.network.loses = nil
			})
		})
	}
}

// Its last block loses, so it must order again those before it. The join had dropped their segments as old.
func TestAJoinerThatRewindsKeepsWhatItCommittedTo(t *testing.T) {
	t.Parallel()
	s := busyStory(19 * second)
	s.Tick = 100 * ms
	direct(t, s, func(w *world) {
		voter := w.machines[w.genesis.Leaders[2]]
		w.startsSafely = true
		w.runUntil(4500 * ms)
		view := w.status(voter.index).Consensus.View
		w.network.loses = func(_, to int, message []byte) bool {
			if message[0] != replica.TagConsensus {
				return false
			}
			m, _ := consensus.Decode(message[1:])
			prepare, prepares := m.(*consensus.Prepare)
			return w.now < 5600*ms && carries[*consensus.Commit](message) || prepares && prepare.View == view && to != voter.index && w.now > 5100*ms
		}
		w.runUntil(5500 * ms)
		voter.end(Kill, 9*second)
		w.runUntil(voter.downUntil)
		// It hears of the block that won only once it waits for a checkpoint.
		w.network.loses = func(_, to int, message []byte) bool {
			return to == voter.index && carries[*consensus.Blocks](message) || asksForEntries(message)
		}
		w.runWhile(2*second, func() bool { return w.status(voter.index).State != replica.Joining })
		w.runUntil(w.now + 100*ms)
		w.network.loses = func(_, _ int, message []byte) bool { return asksForEntries(message) }
		w.runWhile(2*second, func() bool { return w.status(voter.index).Counts.Rewinds == 0 })
		w.network.loses = nil
		for _, p := range w.pairsOf(voter.operator) {
			w.drop(p, peer.Bulk) // so that it asks again
		}
		if w.runUntil(w.Storm - 100*ms); w.status(voter.index).Counts.Joins == 0 {
			t.Error("it has not joined")
		}
	})
}
