package consensus

import (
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
