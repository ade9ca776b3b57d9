package consensus

import (
	"testing"
	"time"

	"tidewater/internal/core/standing"
)

// lagIntake lets a backlog of 1.5 s build up at some nodes, as in a surge.
func (w *network) lagIntake(nodes []*node) {
	for range 60 {
		for _, node := range nodes {
			node.intakeTime += 25 * ms
		}
		w.run(50 * ms)
	}
}

// Three of nine are enough to hold up every quorum, and the other six see blocks certified late.
func TestVotersThatLagDeposeNoLeader(t *testing.T) {
	w := running(t, 1, 9)
	w.lagIntake(w.nodes[6:])
	w.run(5 * time.Second)
	w.wantViewChanges(0)
}

func TestSuccessorsThatAreBehindArePassedOver(t *testing.T) {
	w := runningWorld(t)
	w.lagIntake(w.nodes[1:3])
	died := w.now
	w.nodes[0].crash()
	w.run(4 * time.Second)
	for _, node := range w.nodes[1:3] {
		node.crash() // their own output is late whoever leads
	}
	pause := w.longestPause(died)
	t.Logf("pause %v", pause)
	if w.wantViewChanges(1); w.leader().operator != 3 || pause > time.Second {
		t.Errorf("operator %d leads, after a pause of %v", w.leader().operator, pause)
	}
}

// A voter needs every lane of a block, so its vote can be far later than its acks of most lanes.
func TestVotesThatLagBehindAcksDeposeNoLeader(t *testing.T) {
	w := running(t, 1, 9)
	w.lagIntake(w.nodes[6:])
	w.drop = func(from, to *node, m Message) bool {
		slow := from.operator >= 6 && m.kind() == kindPrepare
		if slow {
			to.after(time.Second, func() { to.machine.Step(w.now, from.operator, m) })
		}
		return slow
	}
	w.run(8 * time.Second)
	w.wantViewChanges(0)
}

func TestTrapALeaderThatStarvesFVotersHasNoExcuse(t *testing.T) {
	w := running(t, 1, 9)
	w.drop = func(from, to *node, m Message) bool {
		return from.operator == 1 || from.operator == 0 && (to.operator >= 7 || m.kind() != kindProposal)
	}
	w.run(time.Second)
	if w.nodes[2].machine.Status().Leader == 0 {
		t.Error("it still leads")
	}
}

func TestALeaderThatStallsIsReplacedThoughVotersLag(t *testing.T) {
	w := running(t, 1, 9)
	w.lagIntake(w.nodes[6:])
	w.nodes[0].cheat = slowBy(time.Hour)
	w.run(6 * time.Second)
	if pause := w.longestPause(w.now - 6*time.Second); w.leader().operator != 1 || pause > 4*time.Second {
		t.Errorf("operator %d leads, after a pause of %v", w.leader().operator, pause)
	}
}

func TestExecutionThatLagsDeposesNoLeaderThoughALiarWishesIt(t *testing.T) {
	w := running(t, 1, 9)
	for _, node := range w.nodes[6:] {
		node.executeTime = 2 * w.tick
	}
	for range 100 {
		w.nodes[1].Broadcast(&Wish{1})
		w.run(100 * ms)
	}
	w.wantViewChanges(0)
}

// convict has all but the liar put its lane out, and waits until that term is over.
func (w *network) convict(liar int) {
	for _, node := range w.nodes {
		if node.operator != liar {
			node.standing.Charge(liar, standing.Burdened)
		}
	}
	w.run(20 * time.Second)
}

func TestALiarThatWasPutOutDoesNotLeadHoweverManyLeadersFail(t *testing.T) {
	w := running(t, 1, 5)
	w.convict(0)
	for range 12 {
		failing := w.leader()
		failing.cheat = slowBy(time.Hour)
		for w.leader() == failing && failing.operator != 0 {
			w.run(time.Second)
		}
		failing.cheat = nil
		w.run(time.Second)
		if w.leader().operator == 0 {
			t.Fatalf("the liar leads after operator %d", failing.operator)
		}
	}
}

// Liars can name the next leader whenever one honest operator wishes to leave.
func TestALiarThatWasPutOutLosesASeatThatItTakes(t *testing.T) {
	w := running(t, 1, 5)
	w.convict(1)
	w.nodes[1].Broadcast(&Wish{1})
	w.nodes[4].Broadcast(&Wish{2})
	w.run(time.Second)
	if status := w.nodes[3].machine.Status(); status.Leader != 2 {
		t.Errorf("operator %d leads, after %d changes", status.Leader, status.ViewChanges)
	}
}

// Each honest operator has wrongly put out another, so with the liar there are f+1 against each.
func TestDifferentOpinionsOfThePastDoNotStopFinality(t *testing.T) {
	w := running(t, 1, 5)
	for operator, node := range w.nodes[:4] {
		node.standing.Charge((operator+1)%4, standing.Burdened)
	}
	w.nodes[4].cheat = slowBy(time.Hour)
	began := w.now
	for range 2000 {
		w.nodes[4].Broadcast(&Wish{w.nodes[4].machine.Status().View + 1})
		w.run(10 * ms)
	}
	if pause := w.longestPause(began); pause > 5*time.Second {
		t.Errorf("nothing became final for %v", pause)
	}
}

// Slack keeps a wish alive for seconds, since its repeats may be as late as anything else.
func TestWishesThatHaveEndedDoNotAddUpUnderSlack(t *testing.T) {
	w := running(t, 1, 9)
	for _, wisher := range w.nodes[1:4] {
		for step := range 30 {
			for _, node := range w.nodes {
				node.machine.pace.slack = maxSlack
			}
			switch step {
			case 0:
				wisher.machine.Disconnected(w.now, 0)
			case 5:
				wisher.machine.Connected(0)
			}
			w.run(20 * ms)
		}
	}
	if w.wantViewChanges(0); w.judge.counts[kindWish] < 3 {
		t.Error("not all three wished")
	}
}

func TestALiarThatWasPutOutIsNotNamedThoughItAloneIsHeardInTime(t *testing.T) {
	w := running(t, 1, 5)
	w.convict(1)
	node := w.nodes[0]
	for operator := 2; operator < 5; operator++ {
		node.heardAt[operator] -= time.Second
	}
	if next := Leader(w.genesis, node.machine.successor()); next != 2 {
		t.Errorf("it names operator %d", next)
	}
}
