package sim

import (
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/protocol"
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
		w.awaitRestart(t)
		if lag := w.trueTime() - w.status(1).Result.Time; lag.Duration() < 3*second {
			t.Errorf("want it behind as the lane restarts, but it trails by %v", lag.Duration())
		}
		w.network.loses = nil
	})
}

// While the quorum needs it, a liar can deny every checkpoint its certificate. The
// others once let go of the last that had one, and the laggard could never come back.
func TestALaggardIsNeededAfterALiarSpoilsEveryCheckpoint(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		direct(t, story(45*second, Fault{Kind: Kill, Who: []int{1}, At: second, For: 44 * second}), func(w *world) {
			w.spoilCheckpoints(restart)
		})
	}
}

// After a restart its helpers once held only the pending bodies of their last checkpoint,
// which had no certificate. The laggard joined from an older one, and stuck there for good.
func TestALaggardGetsWhatWasPendingAtTheCheckpointOnOfferFromPeersThatRestarted(t *testing.T) {
	t.Parallel()
	direct(t, story(20*second, Fault{Kind: Kill, Who: []int{1}, At: second, For: 19 * second}), func(w *world) {
		w.clients.stopped = true
		w.runUntil(5 * second)
		// A late lane holds the watermark back, so every report of the item is in the checkpoint at 8 s, and it is still pending.
		w.network.loses = func(from, to int, message []byte) bool {
			if from == 4 && message[0] == replica.TagSegment {
				w.after(second, func() { w.deliver(from, to, message) })
				return true
			}
			m, _ := consensus.Decode(message[1:])
			commit, ok := m.(*consensus.Commit)
			return ok && commit.Result.HasCheckpoint() && commit.Result.Time > protocol.StampOf(epoch.Add(9*second))
		}
		w.runUntil(7800 * ms)
		item := w.fresh(4 * second)
		w.submit([]pool.Item{item}, []int{4}, 0, false)
		w.runUntil(8300 * ms)
		w.submit([]pool.Item{item}, []int{0, 2, 3}, 0, false)
		w.runUntil(16 * second)
		w.network.loses = nil
		w.machines[0].lose()
		for _, m := range w.honest() {
			m.end(Kill, 0)
		}
	})
}

// The first blocks once waited for the disk, since its lag had yet to be noticed.
func TestALeaderWithASlowDiskKeepsNobodyWaiting(t *testing.T) {
	t.Parallel()
	s := story(10 * second)
	s.Tick = 20 * ms
	direct(t, s, func(w *world) {
		w.runUntil(3 * second)
		healthy := w.waits(2 * second)
		w.after(500*ms, func() { w.machines[w.genesis.Leaders[0]].slowDisk = spell{w.Storm, 250 * ms} })
		slow := w.waits(3500 * ms)
		if before, after := healthy[len(healthy)-1], slow[len(slow)-1]; after > before+100*ms {
			t.Errorf("the longest wait rose from %v to %v", before, after)
		}
	})
}

func TestAnOperatorThatReturnsAsAnotherDiesIsOfUseAtOnce(t *testing.T) {
	t.Parallel()
	direct(t, story(24*second, Fault{Kind: Kill, Who: []int{1}, At: 3 * second, For: 17 * second}), func(w *world) {
		w.runUntil(20 * second)
		w.machines[2].lose()
		if waits := w.waits(second); waits[len(waits)-1] > 1500*ms {
			t.Errorf("a transaction waited for %v", waits[len(waits)-1])
		}
	})
}

// Away for longer than the peers keep segments, but not by much, it once asked for them for 1.5 s.
func TestAnOperatorThatHasJustMissedWhatItsPeersKeepJoinsAtOnce(t *testing.T) {
	t.Parallel()
	direct(t, story(11*second, Fault{Kind: Kill, Who: []int{1}, At: 3500 * ms, For: 5 * second}), func(w *world) {
		w.clients.stopped = true
		for w.runUntil(second); w.now < 8500*ms; {
			w.admit(w.fresh(4*second), 0, 2, 3, 4) // an idle network makes fewer blocks
			w.runUntil(w.now + 500*ms)
		}
		if w.runUntil(9900 * ms); w.status(1).Counts.Joins == 0 {
			t.Error("after 1.4 s it has not joined")
		}
	})
}

// holdJoin lets an operator fetch a checkpoint, and keeps it from restoring that until a time.
func (w *world) holdJoin(laggard *machine, until time.Duration) (joining func() bool) {
	w.network.loses = func(from, _ int, message []byte) bool {
		if from == laggard.index && message[0] == tagCatchup && message[2] == kindGetChunk {
			laggard.process.stageDue[replica.Order] = max(laggard.process.stageDue[replica.Order], until)
		}
		return false
	}
	return func() bool { return laggard.process != nil && w.status(laggard.index).State == replica.Joining }
}

// Among 13 the quorum can do without its vote, but the watermark needs its lane.
func TestOrderingGoesOnWithFDeadWhileAnotherOperatorIsJoining(t *testing.T) {
	t.Parallel()
	s := story(14 * second)
	s.Operators, s.Tick = 13, 100*ms
	direct(t, s, func(w *world) {
		laggard := w.machines[w.genesis.Leaders[9]]
		w.runUntil(2 * second)
		laggard.process.pause(7 * second)
		joining := w.holdJoin(laggard, 14*second+ms)
		w.runUntil(11 * second)
		for _, dead := range w.genesis.Leaders[10:] {
			w.machines[dead].lose()
		}
		w.runUntil(12 * second)
		size := w.judge.head.Result.Size
		if w.runUntil(14 * second); !joining() || w.judge.head.Result.Size == size {
			t.Errorf("%d were ordered, and the laggard is %q", w.judge.head.Result.Size-size, w.status(laggard.index).Behind)
		}
	})
}

// Its peers once heard no quorum, and blamed the leader only after the join.
func TestADeadLeaderIsReplacedWhileAnOperatorThatTheQuorumNeedsIsJoining(t *testing.T) {
	t.Parallel()
	s := story(20 * second)
	direct(t, s, func(w *world) {
		leader, laggard := w.machines[w.genesis.Leaders[0]], w.machines[w.genesis.Leaders[4]]
		w.runUntil(2 * second)
		laggard.end(Kill, 10*second)
		joining := w.holdJoin(laggard, 16*second+ms)
		w.runUntil(14 * second)
		leader.lose()
		w.runUntil(16 * second)
		if next := w.status(w.genesis.Leaders[1]).Consensus.Leader; !joining() || next == leader.index {
			t.Errorf("operator %d leads, and the laggard is %q", next, w.status(laggard.index).Behind)
		}
	})
}

// Operators that put off ordering their logs once dropped own segments first, and fetched them back one by one.
func TestOperatorsThatRestartInALongHaltOrderTheirCertifiedBlocksAtOnce(t *testing.T) {
	t.Parallel()
	s := story(45*second, Fault{Kind: Kill, Who: []int{1}, At: second, For: 44 * second})
	s.Seed += 2
	direct(t, s, func(w *world) { w.spoilCheckpoints(true) })
}

// It once left one lane's gap after another to the dead operator, for over a second each.
func TestALaggardThatIsNeededLeavesNoGapToADeadOperator(t *testing.T) {
	t.Parallel()
	s := story(45*second, Fault{Kind: Kill, Who: []int{1}, At: second, For: 44 * second})
	s.Seed += 15
	direct(t, s, func(w *world) { w.spoilCheckpoints(false) })
}

func (w *world) spoilCheckpoints(restart bool) {
	w.runUntil(9 * second)
	w.network.loses = func(from, _ int, message []byte) bool {
		m, _ := consensus.Decode(message[1:])
		commit, ok := m.(*consensus.Commit)
		return from == 0 && (ok && commit.Result.HasCheckpoint() || carries[*consensus.Finalized](message))
	}
	w.runUntil(w.Storm - 100*ms)
	w.network.loses = nil
	if w.machines[0].lose(); restart {
		for _, m := range w.honest() {
			m.end(Kill, 0)
		}
	}
}
