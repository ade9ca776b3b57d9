package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/knownbug"
)

// wantOneRenewal demands that the first view has been renewed, as a start requires, and nothing more.
func (w *network) wantOneRenewal() {
	w.t.Helper()
	w.wantViewChanges(1)
	for _, node := range w.live() {
		if view := node.machine.Status().View; view != uint64(w.genesis.N()) {
			w.t.Fatalf("operator %d is in view %d", node.operator, view)
		}
	}
}

// The disk and the answers are just those of an operator that crashed before it voted.
func TestAnOldDiskThatNoAnswerExposesSignsNoConflict(t *testing.T) {
	// It may have entered view 5 on the timeouts of peers that are still in view 0.
	for _, view := range []uint64{0, 5} {
		s := newScript(t)
		old := s.node.disk.clone()
		vote := func(view, mark uint64) {
			if view > 0 {
				s.open(view, origin)
			}
			s.propose(child(origin, view, mark))
		}
		vote(view, 1)
		s.want(kindPrepare)

		s.restart(old)
		s.answer(&Answer{TimedOut: view}, 1, 2, 3) // only the leader had its vote
		vote(view, 2)
		s.want()
		vote(view+1, 2)
		s.want(kindPrepare)
	}
}

// It takes far more than f liars, but then this operator's commits must not look as guilty as theirs.
func TestConflictingQuorumsOfPreparesGetOneCommitForEachRank(t *testing.T) {
	s, rival := newScript(t), child(origin, 0, 2)
	s.judge.liars[s.node.operator] = true // so that it lets the fork pass
	for _, b := range []*Block{child(origin, 0, 1), child(rival, 0, 2)} {
		s.propose(b)
		s.step(1, s.certify(b))
	}
	s.run(100 * ms) // until it asks for the missing block
	s.step(1, &Blocks{[]*Block{rival}})
	committed := map[Rank]Commit{}
	for _, m := range s.sent {
		if c, ok := m.(*Commit); ok {
			if earlier, again := committed[c.rank()]; again && earlier.Block != c.Block {
				t.Errorf("it committed two blocks at %v", c.rank())
			}
			committed[c.rank()] = *c
		}
	}
	if len(committed) != 2 {
		t.Errorf("it committed at %d ranks, want 2", len(committed))
	}
}

func TestRestartsOfAnOperatorThatTheQuorumNeedsAreNotRationed(t *testing.T) {
	w := running(t, 1, 5)
	w.nodes[4].crash()
	for range 6 {
		w.nodes[3].crash()
		w.nodes[3].start()
		w.settle(time.Second)
	}
	if w.leader().operator != 0 {
		t.Error("a healthy leader was replaced")
	}
}

// Two scripts with one seed stand for a process and a snapshot of its memory, which resumes with no start.
func TestASnapshotOfARunningOperatorSignsNoConflict(t *testing.T) {
	first, resumed := newScript(t), newScript(t)
	first.propose(child(origin, 0, 1))
	for peer := range 4 {
		resumed.node.machine.Disconnected(resumed.now, peer)
	}
	resumed.propose(child(origin, 0, 2))
	var seen error
	if a, b := first.node.machine.promises.prepared, resumed.node.machine.promises.prepared; a.Rank == b.Rank && a != b {
		seen = errors.New("it prepared two blocks at one rank")
	}
	knownbug.Always(t, seen)
}

// Peers of 5e0f9c8c ration a renewal unless timeouts show them that the quorum is short.
func TestAStartThatTheQuorumNeedsTimesOutBeforeTheLeaderCanBeBlamed(t *testing.T) {
	for _, needed := range []bool{false, true} {
		w := running(t, 1, 5)
		if needed {
			w.nodes[4].crash()
		}
		w.drop = func(_, _ *node, m Message) bool { return m.kind() == kindRejoin }
		w.nodes[3].crash()
		w.nodes[3].start()
		w.nodes[3].machine.firstEdition++ // it is ahead of the network's rules
		w.run(w.nodes[1].machine.leastAllowance() / 2)
		if pledge := w.nodes[1].machine.peers[3].pledge; needed != (pledge != nil && pledge.Next == 5) {
			t.Fatalf("needed: %t, and its timeout: %+v", needed, pledge)
		}
		w.drop = nil
		w.settle(time.Second)
	}
}

// A stand-in starts during the pause, and so votes from the next view on.
func TestAProcessThatWakesVotesInNoViewThatAStandInCanHaveUsed(t *testing.T) {
	s := newScript(t)
	s.node.pausedUntil = s.now + time.Minute
	s.run(time.Minute + 100*ms)
	s.open(5, origin)
	s.propose(child(origin, 5, 2))
	var seen error
	if s.node.machine.promises.prepared.View == 5 {
		seen = errors.New("it voted in a view that opened while it was paused")
	}
	knownbug.Always(t, seen)
}

// lieToStarts has f liars say that they have timed out a whole round ahead. They sign nothing, but their lanes are heard.
// It returns an honest operator. Nobody gets the answers of the unheard.
func (w *network) lieToStarts(unheard ...int) (starter *node) {
	starter = w.nodes[w.genesis.N()-w.genesis.F()-1]
	for _, liar := range w.nodes[starter.operator+1:] {
		w.judge.liars[liar.operator] = true
	}
	w.drop = func(from, to *node, m Message) bool {
		answer, answers := m.(*Answer)
		if answers && w.judge.liars[from.operator] {
			lie := *answer
			lie.TimedOut = from.machine.renewal()
			to.after(ms, func() { to.machine.Step(w.now, from.operator, &lie) })
		}
		return w.judge.liars[from.operator] || answers && slices.Contains(unheard, from.operator)
	}
	return starter
}

// With an honest peer unheard too, the start must believe the liars.
func TestARenewalIsNotRationedOnceAnHonestLeaderHasFailed(t *testing.T) {
	for _, n := range []int{5, 9} {
		w := running(t, 1, n)
		starter := w.lieToStarts(1)
		for range 4 {
			before := w.nodes[0].machine.Status().ViewChanges
			starter.crash()
			starter.start()
			w.run(100 * ms)
			w.settle(time.Minute)
			w.wantViewChanges(before + 2*uint64(w.genesis.F()) + 2) // f+1 leaders, the renewal, and the liars' own turns
			w.run(time.Second)
		}
	}
}

func restartBesideLiars(t *testing.T) (deposedAt []uint64) {
	t.Helper()
	for _, n := range []int{5, 9} {
		w := running(t, 1, n)
		starter := w.lieToStarts()
		for start := range uint64(4) {
			starter.crash()
			starter.start()
			w.run(100 * ms)
			w.settle(3 * time.Second)
			w.run(time.Second)
			if w.wantViewChanges(start + 1); w.leader().operator != 0 {
				deposedAt = append(deposedAt, start+1)
			}
		}
	}
	return deposedAt
}

func TestALiarStretchesNoStart(t *testing.T) {
	if deposedAt := restartBesideLiars(t); slices.Contains(deposedAt, 2) {
		t.Errorf("the leader is gone after starts %v", deposedAt)
	}
}

// Peers count on the liars' votes, and so ration the renewal.
func TestAThirdStartBesideLiarsDeposesNobody(t *testing.T) {
	var seen error
	if deposedAt := restartBesideLiars(t); len(deposedAt) > 0 {
		seen = fmt.Errorf("the leader is gone after start %d", deposedAt[0])
	}
	knownbug.Always(t, seen)
}

// The liar's lane is heard, so the halt passes for slow leaders, and patience doubles all through it.
func TestALiarThatLeadsAfterAHaltIsDeposedWithinFiveSeconds(t *testing.T) {
	w := running(t, 1, 5)
	w.judge.liars[4] = true
	w.drop = func(from, _ *node, m Message) bool {
		return from.operator == 4 && slices.Contains([]kind{kindProposal, kindPrepare, kindPrepared, kindCommit, kindFinalized}, m.kind())
	}
	w.nodes[3].crash()
	for w.run(time.Minute); w.leader().operator != 4 && w.now < 5*time.Minute; {
		w.run(100 * ms)
	}
	w.nodes[3].start()
	var seen error
	if w.run(5 * time.Second); !w.current(5 * time.Second) {
		seen = fmt.Errorf("its allowance is %v", w.nodes[0].machine.Status().Allowance)
	}
	w.settle(time.Minute)
	knownbug.Always(t, seen)
}
