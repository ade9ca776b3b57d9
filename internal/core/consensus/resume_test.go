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
		node.disk.records = [][]byte{new(promises).record()} // the first start needs everyone
		node.start()
	}
	w.run(bootGrace)
	w.wantOneRenewal()
	if w.run(600 * ms); w.leader().operator == 0 {
		t.Errorf("after %v the absent operator still leads", w.now)
	}
}

func TestALeaderThatIsNotBackAfterABlackoutGetsNoGrace(t *testing.T) {
	w := newNetwork(t, 1, 5, 20*ms).startAll()
	w.run(3 * time.Second)
	for _, node := range w.nodes {
		node.crash()
	}
	w.run(2 * time.Second)
	back := w.now
	for _, node := range w.nodes[1:] {
		node.start()
	}
	w.run(3 * time.Second)
	if w.wantViewChanges(2); w.longestPause(back) > 750*ms { // a renewal for the starts, and a new leader
		t.Errorf("output took %v to resume", w.longestPause(back))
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

// An operator that has timed out asks for a renewal too.
func TestOnlyAnOperatorThatSaysSoIsNamedAsStale(t *testing.T) {
	w := running(t, 1, 5)
	for _, node := range w.nodes[1:] {
		node.crash()
	}
	w.run(5 * time.Second)
	m := w.nodes[0].machine
	hear := func(message Message) []int {
		m.Step(w.now, 1, message)
		m.Step(w.now, 2, message)
		return m.Status().Deadlocked
	}
	for range 10 {
		if w.run(200 * ms); hear(&Rejoin{}) != nil {
			t.Fatal("it blames those who ask for a renewal")
		}
	}
	if blamed := hear(&Progress{Past: Lost}); blamed != nil {
		t.Errorf("it blames %v at once", blamed)
	}
	w.run(leavingPatience * m.resendInterval())
	if blamed := hear(&Progress{Past: Lost}); len(blamed) != 2 {
		t.Errorf("it blames %v", blamed)
	}
	if blamed := hear(&Progress{}); blamed != nil {
		t.Errorf("it blames %v, which are back on their current disks", blamed)
	}
}

// An operator that lost its power as the network began has a blank disk. It has signed nothing, and needs only a quorum with itself.
func TestABlankDiskIsNamedAsStaleOnlyIfTheRestCannotVouchForIt(t *testing.T) {
	for _, c := range []struct {
		n, named int
		pasts    []Past
	}{
		{5, 0, []Past{Lost, Blank}}, {5, 0, []Past{Blank, Blank}}, {5, 3, []Past{Lost, Blank, Blank}}, {5, 3, []Past{Blank, Blank, Blank}},
		{9, 0, []Past{Lost, Lost, Blank}}, {9, 4, []Past{Lost, Lost, Lost, Blank}}, {9, 5, []Past{Lost, Blank, Blank, Blank, Blank}},
	} {
		w := running(t, 1, c.n)
		m := w.nodes[0].machine
		for i, past := range c.pasts {
			m.Step(w.now, 1+i, &Progress{Past: past})
		}
		if named := m.tooManyStale(); len(named) != c.named {
			t.Errorf("with the pasts %v among %d, it names %v", c.pasts, c.n, named)
		}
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

// withSilentLiars has the last f operators keep their lanes going and cast no vote.
func withSilentLiars(t *testing.T, n int) (w *network, honest, liars []*node) {
	w = running(t, 1, n)
	honest, liars = w.nodes[:n-w.genesis.F()], w.nodes[n-w.genesis.F():]
	for _, liar := range liars {
		w.judge.liars[liar.operator] = true
	}
	w.drop = func(from, _ *node, _ Message) bool { return w.judge.liars[from.operator] }
	return w, honest, liars
}

// leaveTo tells one operator that others have timed out.
func (n *node) leaveTo(next uint64, others []*node) {
	for _, other := range others {
		timeout := &Timeout{Pledge{Next: next, High: n.machine.high.Rank}, n.machine.high}
		timeout.Signature = n.genesis.Sign(n.keys[other.operator], protocol.PurposeTimeout, timeout.Message())
		n.machine.Step(n.now, other.operator, timeout)
	}
}

// An operator's own wish for a renewal and f liars' timeouts once made it leave alone.
// The liars had more renewals to ask for than it had, and so stopped the network for most of a minute.
func TestLiarsCannotMakeAnOperatorLeaveAlone(t *testing.T) {
	for _, n := range []int{5, 9} {
		w, honest, liars := withSilentLiars(t, n)
		began := w.now
		for i := 0; w.now < began+8*time.Second; i++ {
			for _, victim := range honest[w.genesis.Quorum()-1:] { // one more than the quorum can spare
				victim.machine.Step(w.now, liars[i%len(liars)].operator, &Rejoin{View: victim.machine.view.number})
				victim.leaveTo(victim.machine.renewal(), liars)
			}
			w.run(100 * ms)
		}
		if pause := w.longestPause(began); pause > 200*ms {
			t.Errorf("%d operators: output paused for %v", n, pause)
		}
	}
}

// Each operator keeps its own ration, and liars need only one to grant a renewal. They once spent all in a row.
func TestLiarsCannotRenewAViewAgainAndAgainWithNothingFinal(t *testing.T) {
	w, honest, liars := withSilentLiars(t, 9)
	for _, node := range honest {
		node.executeTime = w.tick * 9 / 10
	}
	began := w.now
	for w.now < began+3*time.Second {
		for _, node := range honest {
			if view := int(node.machine.view.number) / 9; view%len(honest) == node.operator {
				node.machine.Step(w.now, liars[view%2].operator, &Rejoin{View: node.machine.view.number})
			}
			node.leaveTo(node.machine.renewal(), liars)
		}
		w.run(ms)
	}
	if pause, views := w.longestPause(began), w.nodes[0].machine.viewChanges; pause > 300*ms || views < 10 {
		t.Errorf("output paused for %v in %d renewals", pause, views)
	}
}

// Others' wishes can be lost. It once took itself and the liars for f+1 whom all would follow, and sat out one view after another.
func TestAnOperatorThatOnlyLiarsLeftWithVotesAgainPromptly(t *testing.T) {
	for _, n := range []int{5, 9} {
		w, honest, liars := withSilentLiars(t, n)
		began := w.now
		for _, victim := range honest[w.genesis.Quorum()-1:] {
			victim.leaveTo(uint64(n-1), liars)
			victim.machine.signTimeout(uint64(n - 1))
		}
		w.run(5 * time.Second)
		if pause := w.longestPause(began); pause > time.Second {
			t.Errorf("%d operators: output paused for %v", n, pause)
		}
	}
}

// A prepare in a later view once passed for a prepare of every earlier block.
func TestBlocksThatFewSawAreNotInheritedAfterAViewThatFailed(t *testing.T) {
	s := newScript(t)
	unseen, failed := child(origin, 0, 1), child(origin, 1, 2)
	s.propose(unseen)
	s.open(1, origin)
	for operator := range 3 {
		s.step(operator, s.prepareBy(operator, failed))
	}
	for operator := range 4 {
		s.step(operator, &Timeout{s.pledge(operator, 4, origin), s.certify(origin)})
	}
	if first := s.node.machine.promises.prepared; first.Rank != (Rank{4, 1}) {
		t.Errorf("the first block of view 4 is %v, want it to follow the certified one", first.Rank)
	}
}

// Each operator that came back once counted as the end of a gap, and so doubled the slack.
func TestOperatorsThatReturnOneByOneLeaveTheSlackOfOneGap(t *testing.T) {
	w := running(t, 1, 21)
	var back time.Duration
	for i, node := range w.nodes[16:] {
		back = w.now + time.Second + time.Duration(i)*5*w.tick
		node.pausedUntil = back
	}
	for _, node := range w.nodes[:5] {
		w.run(2 * w.tick)
		node.crash()
	}
	w.run(3 * time.Second)
	if pause := w.longestPause(back); pause > 800*ms {
		t.Errorf("once a quorum was back, output paused for %v", pause)
	}
}

// One operator's wish for a renewal once counted for every view before it too. So liars who had
// asked for one could name any leader, and unseat each honest one as soon as it came.
func TestLiarsCannotTurnARenewalIntoAChangeOfLeader(t *testing.T) {
	for _, asked := range []int{1, 6, 16} {
		t.Run(fmt.Sprint(asked, " asked"), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 20*ms, 0).startAll()
			w.run(2500 * ms)
			honest, liars := w.nodes[:16], w.nodes[16:]
			for _, liar := range liars {
				w.judge.liars[liar.operator] = true
			}
			for end := w.now + 2*time.Second; w.now < end; w.run(5 * ms) {
				for _, node := range honest {
					m := node.machine
					if m.leader() != 0 {
						t.Fatalf("operator %d leads view %d", m.leader(), m.view.number)
					}
					if node.operator < asked {
						m.Step(w.now, liars[0].operator, &Rejoin{View: m.view.number})
					}
					for _, liar := range liars {
						if m.Step(w.now, liar.operator, &Wish{m.view.number + 16}); node.operator == 0 && asked > 1 {
							m.Step(w.now, liar.operator, &Renew{m.view.number}) // so one times out before the rest
						}
					}
				}
			}
		})
	}
}

// With their timeouts, liars can open a view of their own on the way to a renewal. It must count as one all the same.
func TestLiarsCannotRenewAViewAgainAndAgainByWayOfAnother(t *testing.T) {
	w, honest, liars := withSilentLiars(t, 9)
	for _, node := range honest {
		node.executeTime = w.tick * 9 / 10
	}
	began := w.now
	for ; w.now < began+3*time.Second; w.run(ms) {
		for _, node := range honest {
			m := node.machine
			if round := int(m.view.number) / 9; m.leader() == 0 {
				if (round+node.operator)%len(honest) < 3 {
					m.Step(w.now, liars[round%2].operator, &Rejoin{View: m.view.number})
				}
				node.leaveTo(m.view.number+8, liars)
			}
		}
	}
	if pause, views := w.longestPause(began), w.nodes[0].machine.viewChanges; pause > 300*ms || views < 10 {
		t.Errorf("output paused for %v in %d changes of view", pause, views)
	}
}
