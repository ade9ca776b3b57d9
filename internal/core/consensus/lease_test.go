package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/internal/knownbug"
)

// A stand-in starts during the pause, and so votes from the next view on. The leader lies, and vouches for both.
func TestAProcessThatWakesVotesInNoViewThatAStandInCanHaveUsed(t *testing.T) {
	s := newScript(t)
	s.vouch(0, 0, 1, 2, 3)
	s.node.pausedUntil = s.now + time.Minute
	s.run(time.Minute + 100*ms)
	s.open(5, origin)
	b := child(origin, 5, 2)
	s.propose(b)
	s.vouch(6, 5, 1, 2, 3)
	s.step(0, s.certify(b))
	s.want()

	s.vouch(6, 10, 1, 2)
	s.open(10, b)
	s.propose(child(b, 10, 2))
	s.want(kindPrepare)
}

// The first process is only cut off, so no clock could tell it anything.
func TestAProcessAndItsStandInShareNoView(t *testing.T) {
	for _, n := range []int{5, 9} {
		for _, peersRestart := range []bool{false, true} {
			w := running(t, 1, n)
			first, standIn := w.nodes[3], w.addNode(3)
			w.judge.liars[3] = true // its timeouts know nothing of the stand-in's commits
			w.partition(first)
			standIn.disk = first.disk.clone()
			standIn.start()
			if w.run(time.Second); peersRestart {
				for _, peer := range w.live() {
					peer.crash()
					peer.start()
				}
			}
			used := standIn.machine.promises.prepared.View
			if standIn.crash(); used <= first.machine.view.number {
				t.Fatal("the stand-in has not voted")
			}
			w.judge.watch = func(_ int, _ Message) {
				if m := first.machine; m.view.number == used && m.mayVote() {
					t.Fatalf("%d operators, restarted %t: both may vote in view %d", n, peersRestart, used)
				}
			}
			w.partition()
			if w.run(2 * time.Second); first.machine.promises.prepared.View <= used {
				t.Errorf("%d operators, restarted %t: the first has not voted again", n, peersRestart)
			}
		}
	}
}

// missView has a node miss a change of view, and leaves it cut off.
func (w *network) missView(away *node) {
	w.partition(away)
	w.takeRenewal()
	w.run(time.Second)
}

func TestAProcessWithNoStandInVotesInTheViewThatItFinds(t *testing.T) {
	for _, lost := range []kind{0, kindClaim, kindLease} {
		w := running(t, 1, 5)
		w.missView(w.nodes[3])
		w.drop = func(_, _ *node, m Message) bool { return m.kind() == lost }
		w.partition()
		if w.run(100 * ms); w.nodes[3].machine.Status().Voting != (lost == 0) {
			t.Errorf("with kind %d lost: %+v", lost, w.nodes[3].machine.Status())
		}
		w.run(500 * ms)
		w.drop = nil
		w.settle(300 * ms)
		w.wantOneRenewal()
	}
}

func TestLiarsThatVouchForNobodyStopNoVote(t *testing.T) {
	w := running(t, 1, 5)
	w.drop = func(from, to *node, m Message) bool {
		ends := []int{from.operator, to.operator}
		return m.kind() == kindLease && (from.operator == 4 || slices.Contains(ends, 2) && slices.Contains(ends, 3))
	}
	w.takeRenewal()
	w.run(500 * ms)
	w.settle(0)
	w.wantOneRenewal()
}

// Liars vouch for both, and each honest peer for one. Nine operators withstand one liar.
func TestLiarsGiveNoViewToTwoProcesses(t *testing.T) {
	for n, liars := range map[int]int{9: 1, 13: 3, 17: 4, 21: 5, 125: 31} {
		node := newNetwork(t, 1, n, 20*ms).nodes[0]
		node.start()
		m, needed := node.machine, 0
		for m.begin(1); !m.leased(); m.onLease(needed, &Lease{m.leases.process, 1, 1}) {
			needed++
		}
		if honest := n - 1 - liars; 2*(needed-liars) <= honest {
			t.Errorf("among %d, each process needs only %d of %d honest peers", n, needed-liars, honest)
		}
	}
}

func TestACutLinkStopsNoVoteThoughFOperatorsAreDead(t *testing.T) {
	for _, n := range []int{5, 9, 13, 21} {
		w := running(t, 1, n)
		f := w.genesis.F()
		w.drop = func(from, to *node, m Message) bool {
			return m.kind() == kindLease && (from.operator-f)/2 == (to.operator-f)/2
		}
		for _, dead := range w.nodes[:f] {
			dead.crash()
		}
		w.run(2 * time.Second)
		w.settle(0)
		for _, node := range w.live() {
			if status := node.machine.Status(); !status.Voting || status.View == 0 {
				t.Errorf("among %d, operator %d: %+v", n, node.operator, status)
			}
		}
	}
}

// No peer has timed out yet, so their answers do not show how far the earlier process vouched.
func TestARestartVouchesForNoSecondProcessInAViewThatItHadTimedOutTo(t *testing.T) {
	for stale, want := range map[bool]views{false: {4, 10}, true: {6, 10}} {
		s := newScript(t)
		old := s.node.disk.clone()
		s.step(3, &Claim{1})
		s.wish(3)
		if stale {
			s.node.restartOn(old)
			s.node.machine.MarkStale()
		} else {
			s.node.crash()
			s.node.start()
		}
		s.answer(&Answer{}, 0, 1, 2, 3)
		s.step(3, &Claim{2})
		s.open(10, origin)
		vouched := map[uint64]views{}
		for _, m := range s.sent {
			if lease, ok := m.(*Lease); ok {
				vouched[lease.Process] = views{lease.From, lease.To}
			}
		}
		if vouched[1].to != 3 || vouched[2] != want {
			t.Errorf("stale %t: it vouched for %v", stale, vouched)
		}
	}
}

// There are five operators. Operator 0 lies, and the stand-in never reached operator 1.
func TestAProcessThatWakesSharesNoViewThoughHalfItsPeersVouchForIt(t *testing.T) {
	s := newScript(t)
	s.vouch(6, 5, 2, 3)
	s.open(5, origin)
	s.propose(child(origin, 5, 2))
	var seen error
	if s.node.machine.promises.prepared.View == 5 {
		seen = errors.New("it voted in a view that a stand-in has leased")
	}
	knownbug.Always(t, seen)
}

func TestAProcessThatWakesSignsNoTimeoutThatOmitsAStandInsCommits(t *testing.T) {
	s := newScript(t)
	s.vouch(6, 5, 0, 1, 2, 3)
	s.open(5, origin)
	s.wish(6)
	var seen error
	if s.node.machine.promises.timedOut > 5 {
		seen = errors.New("it timed out of a stand-in's view, and named only its own certificate")
	}
	knownbug.Always(t, seen)
}
