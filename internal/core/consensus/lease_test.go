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

// Operator 0 lies, and the stand-in never reached operator 1.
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
