package sim

import (
	"bytes"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// It once left out all that had expired, though a pending reference does not expire.
func TestARestartedLaneKeepsItsOrderOfWhatExpiredWhilePending(t *testing.T) {
	t.Parallel()
	direct(t, story(10*second), func(w *world) {
		w.clients.stopped, w.shedsNothing = true, true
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
		w.awaitRestart(t)
		w.runUntil(w.now + 10*ms)
		w.network.loses = nil
		w.runUntil(w.Storm)
		if final, _ := w.judge.readReports(); !before(final[1], early.ID, late.ID) {
			t.Errorf("lane 1 reverses what it received:\n%s\n%s", w.judge.describe(early.ID, final), w.judge.describe(late.ID, final))
		}
	})
}

// awaitRestart runs until the lane of operator 1 has restarted.
func (w *world) awaitRestart(t *testing.T) {
	t.Helper()
	for w.status(1).Counts.LaneRestarts == 0 {
		if w.runUntil(w.now + ms); w.now > w.Storm {
			t.Fatal("the lane never restarted")
		}
	}
}

// It once dropped the only body of a second signature, which the old chain then made pending for ever.
func TestARestartedLaneKeepsASecondSignatureThatItsOldChainMayBringIn(t *testing.T) {
	t.Parallel()
	direct(t, story(10*second), func(w *world) {
		w.clients.stopped = true
		w.runUntil(second)
		var late []func()
		w.network.loses = func(from, to int, message []byte) bool {
			if from == 1 && message[0] == replica.TagSegment && w.status(1).Counts.LaneRestarts == 0 {
				late = append(late, func() { w.deliver(from, to, message) })
			}
			return from == 1 && (message[0] == replica.TagSegment || message[0] == replica.TagSupply)
		}
		first := w.fresh(4900 * ms)
		again := w.resign(first)
		w.submit([]pool.Item{first}, everyone, 0, false)
		w.submit([]pool.Item{again}, []int{1}, 0, false)
		w.awaitRestart(t)
		w.runUntil(w.now + 300*ms)
		for _, arrive := range late {
			arrive()
		}
		w.runUntil(w.now + second)
		w.network.loses = nil
		w.runUntil(w.Storm)
		if final, _ := w.judge.readReports(); final[1][again.ID] != w.judge.reports[1][again.ID] {
			t.Errorf("no block took the old chain's report: %s", w.judge.describe(again.ID, final))
		}
	})
}

// It once left out what had a position in a block that could still lose.
func TestARestartedLaneKeepsWhatHasNoFinalPosition(t *testing.T) {
	t.Parallel()
	direct(t, story(10*second), func(w *world) {
		w.clients.stopped = true
		w.runUntil(second)
		var item pool.Item
		relisted := false
		w.network.loses = func(from, to int, message []byte) bool {
			if from == 1 && message[0] == replica.TagSegment {
				relisted = relisted || w.status(1).Counts.LaneRestarts > 0 && bytes.Contains(message, item.Ref[:])
				return true
			}
			if to == 1 && (carries[*consensus.Commit](message) || carries[*consensus.Finalized](message)) {
				w.after(second, func() { w.deliver(from, to, message) })
				return true
			}
			return false
		}
		w.runUntil(4300 * ms)
		item = w.fresh(4 * second)
		w.submit([]pool.Item{item}, everyone, 0, false)
		w.awaitRestart(t)
		if p := w.machines[1].process; p.replica.Positions(nil, []protocol.ID{item.ID})[0] != 0 || w.status(1).Result.Size != 0 {
			t.Fatal("want a position that is not final as the lane restarts")
		}
		if w.runUntil(w.now + 10*ms); !relisted {
			t.Error("the new chain does not start with the transaction")
		}
		w.network.loses = nil
	})
}

func TestALaneThatRestartsAfterAJoinDoesNotListTheOrderedBacklogAgain(t *testing.T) {
	t.Parallel()
	s := story(20 * second)
	s.MaxExpiry = 30 * second
	direct(t, s, func(w *world) {
		w.clients.stopped = true
		w.runUntil(second)
		w.machines[1].cutOff(Fault{Kind: Partition, Who: []int{1}, For: 12 * second})
		for range 50 {
			w.admit(w.fresh(29*second), everyone...)
		}
		w.runUntil(w.Storm)
		if counts := w.status(1).Counts; counts.Joins == 0 || counts.LaneRestarts == 0 || counts.Listed != 50 {
			t.Errorf("want a join, a restart and 50 listed: %+v", counts)
		}
	})
}

// The backlog is more than one cut takes of a lane, and the watermark needs the lane that restarts.
func TestABacklogOutlastsAnOutageAtAnOperatorWhoseDiskWasOnceReplaced(t *testing.T) {
	t.Parallel()
	const backlog = 33 * pool.MaxRun
	s := story(60*second, Fault{Kind: EmptyDisk, Who: []int{4}, At: second, For: 100 * ms})
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		w.begin()
		w.clients.stopped = true
		w.runUntil(2 * second)
		w.awaitReady(t, w.machines[4])
		for _, m := range w.machines[:3] {
			m.end(Kill, 8*second)
		}
		for range backlog / pool.MaxRun {
			w.admitFresh(pool.MaxRun, 4*second, w.machines[3:]...)
		}
		w.runUntil(w.now + 2*second)
		w.machines[3].lose()
		w.machines[4].end(Stop, 6*second)
		if w.runUntil(w.now + 15*second); w.judge.head.Result.Size < backlog {
			t.Errorf("%d of %d were ordered", w.judge.head.Result.Size, backlog)
		}
	})
	if outcome.Violation != nil {
		t.Error(outcome.Violation)
	}
}
