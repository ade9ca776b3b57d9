package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/knownbug"
	"tidewater/protocol"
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

func TestStartsBesideLiarsAreQuickAndDeposeNobody(t *testing.T) {
	for _, n := range []int{5, 9} {
		w := running(t, 1, n)
		starter := w.lieToStarts()
		for start := range uint64(6) {
			starter.crash()
			starter.start()
			w.run(100 * ms)
			w.settle(time.Second)
			w.run(time.Second)
			if w.wantViewChanges(start + 1); w.nodes[0].machine.Status().Deposed > 0 {
				t.Fatalf("%d operators: the leader is gone after start %d", n, start+1)
			}
		}
	}
}

var (
	everyVote   = []kind{kindProposal, kindPrepare, kindPrepared, kindCommit, kindFinalized}
	onlyCommits = []kind{kindCommit, kindFinalized}
)

// withhold has the last f operators send no message of some kinds. It returns an honest operator.
func (w *network) withhold(kinds []kind) *node {
	honest := w.genesis.N() - w.genesis.F()
	for _, liar := range w.nodes[honest:] {
		w.judge.liars[liar.operator] = true
	}
	w.drop = func(from, _ *node, m Message) bool {
		return w.judge.liars[from.operator] && slices.Contains(kinds, m.kind())
	}
	return w.nodes[honest-1]
}

// takeRenewal has the last operator ask for a renewal, which leaves none for the next to ask.
func (w *network) takeRenewal() {
	liar := w.nodes[len(w.nodes)-1]
	request := &Rejoin{View: liar.machine.view.number}
	request.Signature = w.genesis.Sign(w.keys[liar.operator], protocol.PurposeRejoin, request.Message())
	liar.Broadcast(request)
}

func TestALiarThatTakesTheRenewalFirstCostsAStartOneLeader(t *testing.T) {
	for _, kinds := range [][]kind{everyVote, onlyCommits} {
		w := running(t, 1, 5)
		starter := w.withhold(append(slices.Clip(kinds), kindProgress)) // so the start takes the liar for dead
		starter.crash()
		w.takeRenewal()
		w.run(200 * ms)
		starter.start()
		w.settle(1500 * ms)
		w.wantViewChanges(2)
	}
}

// The liars' lanes are heard, so the halt passes for slow leaders, and patience doubles all through it.
func TestLiarsThatLeadAfterAHaltGetNoneOfItsPatience(t *testing.T) {
	for name, away := range map[string]func(*node) (back func()){
		"down": func(n *node) func() { n.crash(); return n.start },
		"cut off": func(n *node) func() {
			n.partition(n)
			return func() { n.partition() }
		},
		"deaf to votes": func(n *node) func() {
			drop := n.drop
			n.drop = func(from, to *node, m Message) bool { return to == n || drop(from, to, m) }
			return func() { n.drop = drop }
		},
	} {
		for _, n := range []int{5, 9} {
			t.Run(fmt.Sprint(name, " among ", n), func(t *testing.T) {
				t.Parallel()
				w := newNetwork(t, 1, n, 50*ms).startAll()
				w.run(2500 * ms)
				back := away(w.withhold(everyVote))
				for w.nodes[0].machine.doublings() < 3 || !w.judge.liars[w.leader().operator] {
					if w.run(100 * ms); w.now > 5*time.Minute {
						t.Fatal("no liar came to lead with much patience")
					}
				}
				back()
				w.settle(3 * time.Second)
			})
		}
	}
}

func TestALiarThatComesAndGoesCannotKeepPatienceDown(t *testing.T) {
	w := newNetwork(t, 1, 5, 50*ms).startAll()
	w.run(3 * time.Second)
	w.judge.liars[4] = true
	w.drop = func(from, to *node, m Message) bool {
		if from.operator != 4 {
			to.after(1500*ms, func() { to.machine.Step(w.now, from.operator, m) })
		}
		return true
	}
	w.run(5 * time.Second)
	for final := len(w.judge.chain); len(w.judge.chain) == final; w.run(50 * ms) {
		for _, node := range w.live() {
			if m := node.machine; m.pace.halt.missed.Has(4) {
				m.Step(w.now, 4, &Progress{View: m.view.number})
			}
		}
		if w.now > 90*time.Second {
			t.Fatal("nothing became final")
		}
	}
}
