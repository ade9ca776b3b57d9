package consensus

import (
	"fmt"
	"testing"
	"time"
)

// runUntilReplaced returns how long the leader keeps its seat at operator 0, up to a minute.
func (w *network) runUntilReplaced() time.Duration {
	began, leader := w.now, w.leader()
	for w.leader() == leader && w.now < began+time.Minute {
		w.run(10 * ms)
	}
	return w.now - began
}

func TestPatienceEndsWithTheCongestionThatRaisedIt(t *testing.T) {
	for _, n := range []int{5, 9} {
		for _, late := range []time.Duration{700 * ms, 2400 * ms, time.Hour} {
			t.Run(fmt.Sprint(n, " operators, then a leader ", late, " late"), func(t *testing.T) {
				t.Parallel()
				w := newNetwork(t, 1, n, 50*ms).startAll()
				w.run(3 * time.Second)
				w.delay = func(int, int) time.Duration { return 1500 * ms }
				// Congestion alone deposes too few, so for a while each leader also fails.
				for _, node := range w.nodes {
					node.cheat = slowBy(time.Hour)
				}
				w.run(30 * time.Second)
				for _, node := range w.nodes {
					node.cheat = nil
				}
				w.run(15 * time.Second)
				if allowance := w.nodes[0].machine.Status().Allowance; allowance < 2500*ms {
					t.Fatalf("the congestion left an allowance of only %v", allowance)
				}
				w.delay = func(int, int) time.Duration { return 20 * ms }
				w.leader().cheat = slowBy(late)
				// What is on its way takes 1.5 s more.
				if kept := w.runUntilReplaced(); kept > 5*time.Second {
					t.Errorf("it kept its seat for %v", kept)
				}
			})
		}
	}
}

func TestLeadersThatPauseOneAtATimeLeaveNoRoomForASlowOne(t *testing.T) {
	w := running(t, 1, 5)
	for range 8 {
		paused := w.leader()
		for w.judge.liars[paused.operator] = true; w.leader() == paused; w.run(10 * ms) {
			paused.pausedUntil = w.now + 20*ms
		}
		delete(w.judge.liars, paused.operator)
		w.run(time.Second)
	}
	w.leader().cheat = slowBy(1500 * ms)
	if kept := w.runUntilReplaced(); kept > 2*time.Second {
		t.Errorf("a leader 1.5 s late kept its seat for %v", kept)
	}
}

func TestTheSameLeadersFailingAgainAndAgainRaiseNoPatience(t *testing.T) {
	w := running(t, 1, 9)
	for _, liar := range w.nodes[:2] {
		liar.cheat = slowBy(time.Hour)
	}
	for stint := range uint64(12) {
		// However they come by the seat.
		for view := w.nodes[2].machine.view.number; w.leader().cheat == nil; w.run(10 * ms) {
			for _, node := range w.nodes {
				node.machine.signTimeout(view - view%9 + 9 + stint%2*min(view%9, 1))
			}
		}
		if kept := w.runUntilReplaced(); kept > time.Second {
			t.Fatalf("in stint %d a liar kept its seat for %v", stint, kept)
		}
	}
}

// Lanes do not show every cause, so patience must still outgrow one that stops all finality.
func TestBackoffOutlastsSlowVotesBesidePromptLanes(t *testing.T) {
	w := newNetwork(t, 1, 5, 50*ms).startAll()
	w.run(3 * time.Second)
	w.drop = func(from, to *node, m Message) bool {
		to.after(1500*ms, func() { to.machine.Step(w.now, from.operator, m) })
		return true
	}
	for range 3 {
		w.run(5 * time.Second)
		final := len(w.judge.chain)
		if w.run(45 * time.Second); len(w.judge.chain) == final {
			t.Fatalf("nothing became final in the 45 s up to %v", w.now)
		}
	}
}

func TestADeadOperatorsTimeoutDoesNotShortenTheWaitForFinality(t *testing.T) {
	w := running(t, 1, 9)
	w.nodes[8].machine.signTimeout(8)
	w.run(100 * ms)
	w.nodes[8].crash()
	w.run(time.Second)
	w.drop = func(_, _ *node, m Message) bool { return m.kind() == kindCommit }
	w.run(2 * time.Second)
	w.wantViewChanges(0)
}
