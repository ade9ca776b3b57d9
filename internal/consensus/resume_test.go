package consensus

import (
	"fmt"
	"testing"
	"time"

	"tidewater/protocol"
)

// Its silence once counted only from the end of the grace.
func TestALeaderThatDoesNotStartIsBlamedAsTheGraceEnds(t *testing.T) {
	w := newNetwork(t, 1, 5, 100*ms)
	for _, node := range w.nodes[1:] {
		node.start()
	}
	w.run(bootGrace)
	w.wantViewChanges(0)
	if w.run(600 * ms); w.leader().operator == 0 {
		t.Errorf("after %v the absent operator still leads", w.now)
	}
}

// It once took its own stalled lanes for load, and waited longer for blocks that nobody had.
func TestALaggardWhoseLanesStandStillGivesUpOnTime(t *testing.T) {
	w := running(t, 1, 5)
	laggard := w.nodes[4]
	w.drop = func(_, to *node, m Message) bool {
		return to == laggard && (m.kind() == kindProposal || m.kind() == kindBlocks)
	}
	w.run(200 * ms)
	for lane := range 4 {
		laggard.disk.frontiers[lane] = protocol.SpanOf(time.Hour) // so no later one is news
	}
	if w.run(giveUpTime + 100*ms); !laggard.machine.Status().Behind && laggard.jumps == 0 {
		t.Errorf("it still waits, with a slack of %v", laggard.machine.pace.slack)
	}
}

func TestAnOperatorThatLosesItsDiskAgainAndAgainVotesWithinThirtySeconds(t *testing.T) {
	w := running(t, 1, 5)
	for range 4 {
		w.nodes[3].restartOn(disk{})
		w.run(time.Second)
		w.settle(29 * time.Second)
	}
}

// From 13 operators up, the watermark needs more lanes than a quorum has.
func TestARenewalIsNotRationedWhileTheWatermarkLacksALane(t *testing.T) {
	w := running(t, 1, 13)
	for _, node := range w.nodes[10:] {
		node.crash()
	}
	for range 4 {
		w.nodes[3].muteWhileStale = true
		w.nodes[3].restartOn(disk{})
		w.run(time.Second)
		w.settle(2 * time.Second)
	}
}

// After a restart, the request of an operator that has timed out can come before its timeout.
func TestOneRequestForARenewalProvesNoDiskStale(t *testing.T) {
	w := running(t, 1, 5)
	for _, node := range w.nodes[1:] {
		node.crash()
	}
	w.run(5 * time.Second)
	m := w.nodes[0].machine
	ask := func() []int {
		m.Step(w.now, 1, &Rejoin{})
		m.Step(w.now, 2, &Rejoin{})
		return m.Status().Deadlocked
	}
	if blamed := ask(); blamed != nil {
		t.Errorf("it blames %v at once", blamed)
	}
	if w.run(time.Second); len(ask()) != 2 {
		t.Error("it blames nobody, though they go on asking and send no timeout")
	}
}

// The leader dies just after one operator has timed out for a renewal, so the next
// view has no quorum. The request for another renewal once came after the new leader
// was blamed, and was ignored, view after view.
func TestAnOperatorThatTimedOutFarAheadCostsNoSecondLeader(t *testing.T) {
	for _, n := range []int{5, 9} {
		for _, tick := range []time.Duration{20 * ms, 100 * ms} {
			t.Run(fmt.Sprint(n, " operators, tick ", tick), func(t *testing.T) {
				w := newNetwork(t, 1, n, tick).startAll()
				w.delay = func(int, int) time.Duration { return 100 * ms }
				w.run(3 * time.Second)
				f, died := w.genesis.F(), w.now
				for wisher := range f + 1 {
					w.nodes[n-1].machine.Step(w.now, wisher, &Wish{uint64(n)})
				}
				for _, node := range w.nodes[:f] {
					node.crash()
				}
				w.drop = func(from, _ *node, m Message) bool {
					return m.kind() == kindRejoin && from.machine.Status().View == 0
				}
				w.run(10 * time.Second)
				pause := w.longestPause(died)
				if t.Logf("pause %v", pause); w.leader().operator != f || pause > 1400*ms+5*tick {
					t.Errorf("operator %d leads after a pause of %v", w.leader().operator, pause)
				}
			})
		}
	}
}

// It once waited for the others to follow a timeout that they had never seen.
func TestAnOperatorThatOnlyADeadOneLeftWithAsksToVoteAgainPromptly(t *testing.T) {
	w := running(t, 1, 5)
	w.drop = func(from, to *node, m Message) bool {
		return m.kind() == kindTimeout && from.operator == 3 && to.operator != 4
	}
	w.nodes[3].machine.signTimeout(5)
	w.nodes[4].machine.Step(w.now, 1, &Wish{5})
	w.run(30 * ms)
	w.nodes[3].crash()
	died := w.now
	w.run(5 * time.Second)
	if pause := w.longestPause(died); pause > time.Second {
		t.Errorf("output paused for %v", pause)
	}
}

// The successor once built on them, and its voters had to fetch and check each in turn.
func TestBlocksThatOnlyTheSuccessorSawAreNotInherited(t *testing.T) {
	w := running(t, 1, 5)
	w.judge.liars[0] = true
	shared := w.nodes[0].machine.promises.prepared.Height
	w.drop = func(from, to *node, _ Message) bool { return from.operator == 0 && to.operator > 1 }
	w.run(2 * time.Second)
	if w.settle(0); w.leader().operator != 1 {
		t.Fatalf("operator %d leads", w.leader().operator)
	}
	for _, b := range w.judge.blocks {
		if b.View == 0 && b.Height > shared {
			t.Fatalf("block %v was ordered, though the others saw none above height %d", b.Rank(), shared)
		}
	}
}
