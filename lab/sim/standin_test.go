package sim

import (
	"strings"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
)

// route makes every peer reach one machine of its operator.
func (w *world) route(m *machine) {
	for _, p := range w.pairsOf(m.operator) {
		p.reached[p.end(m.operator)] = m
	}
	w.redial(m.operator)
}

// awaitReady runs until a machine says that it is ready and current.
func (w *world) awaitReady(t *testing.T, m *machine) {
	t.Helper()
	for limit := w.now + 30*second; m.process == nil || m.process.desk.Unready() != ""; w.runUntil(w.now + 10*ms) {
		if w.now > limit {
			t.Fatalf("%v %s", m, m.trouble())
		}
	}
}

// It once woke ready with a lane that no block took, and the next crash halted the network.
func TestAnOperatorThatWakesAfterAStandInComesBackWhole(t *testing.T) {
	t.Parallel()
	for _, copied := range []bool{false, true} {
		s := story(60 * second)
		direct(t, s, func(w *world) {
			first := w.machines[3]
			w.runUntil(2 * second)
			first.stale = true // it cannot know what the stand-in signs
			first.process.pause(15 * second)
			standIn := w.addMachine(3)
			if standIn.stale = true; copied {
				standIn.disk = first.disk.Copy()
			}
			w.judge.unaware[3] = true
			w.route(standIn)
			standIn.boot()
			w.awaitReady(t, standIn)
			w.runUntil(16 * second)
			standIn.lose()
			w.route(first)
			w.runUntil(17*second + ms)

			w.awaitReady(t, first)
			w.shedsNothing = true
			item := w.fresh(4 * second)
			w.submit([]pool.Item{item}, []int{3}, 0, false)
			w.runUntil(w.now + 2*second)
			if _, placed := w.judge.positions[item.ID]; !placed {
				t.Fatalf("copied disk %t: it said that it was ready, and dropped a transaction", copied)
			}
			w.machines[0].end(Kill, 5*second)
			w.runUntil(w.now + 4*second)
			if lag := (w.trueTime() - w.judge.finalTime()).Duration(); lag > second {
				t.Fatalf("copied disk %t: after one more crash the feed trails by %v", copied, lag)
			}
		})
	}
}

func TestAnOperatorSignsNothingWhileAnotherProcessUsesItsKey(t *testing.T) {
	t.Parallel()
	direct(t, story(40*second), func(w *world) {
		first := w.machines[3]
		w.runUntil(2 * second)
		rival := w.addMachine(3)
		first.stale, rival.stale, w.judge.unaware[3] = true, true, true
		w.route(rival)
		rival.boot()
		w.awaitReady(t, rival)
		// One peer goes back to the first process, and the others stay with the second.
		p := w.network.pairs[3][0]
		p.reached[p.end(3)] = first
		w.redial(3)
		w.runUntil(w.now + 10*second)
		for end := w.now + 10*second; w.now < end; w.runUntil(w.now + 100*ms) {
			if status := w.status(3); status.Consensus.Voting || !strings.Contains(status.Behind, "another process") {
				t.Fatalf("the first process is %q: %+v", status.Behind, status.Consensus)
			}
		}
		rival.lose()
		w.route(first)
	})
}

func TestAnOperatorWhoseLaneNoBlockTakesIsNotReady(t *testing.T) {
	t.Parallel()
	direct(t, story(12*second), func(w *world) {
		w.runUntil(2 * second)
		w.network.loses = func(from, _ int, message []byte) bool { return from == 1 && message[0] == replica.TagSegment }
		for w.runUntil(5 * second); w.now < 11*second; w.runUntil(w.now + 100*ms) {
			if w.status(1).Behind == "" {
				t.Fatalf("it is ready at %v", w.now)
			}
		}
		w.network.loses = nil
	})
}

// unexposed plays a story in which operator 1 starts on an old disk at 3 s, and only the last peer
// to answer has seen what that lacks.
func unexposed(t *testing.T, script func(*world)) {
	t.Helper()
	direct(t, story(8*second, Fault{Kind: OldDisk, Who: []int{1}, At: 3 * second, For: ms, Amount: 300 * ms}), func(w *world) {
		w.runUntil(2500 * ms)
		w.network.loses = func(from, to int, message []byte) bool {
			if w.now < 3*second {
				return from == 1 && to != 0 || message[0] == replica.TagSegment && int(message[2]) != from
			}
			return from == 0 && carries[*consensus.Answer](message) || message[0] == replica.TagSegment && int(message[2]) != from
		}
		script(w)
	})
}

func TestAnOldDiskThatNoAnswerExposesDoesNotForkItsLane(t *testing.T) {
	t.Parallel()
	unexposed(t, func(w *world) {
		w.runUntil(4 * second)
		w.network.loses = nil
		w.awaitReady(t, w.machines[1])
		for _, m := range w.machines {
			if forked := w.status(m.index).Forked; len(forked) > 0 {
				t.Errorf("%v has evidence against %v", m, forked)
			}
		}
	})
}

// The operator forks its lane and is put out. It once went on admitting for 2 s what no block would take for a minute.
func TestAnOperatorThatHasForkedItsLaneIsNotReady(t *testing.T) {
	t.Parallel()
	unexposed(t, func(w *world) {
		w.machines[1].twin = true // which alone continue the chain on their disks
		// The simulator cuts the power again in one start of ten.
		for w.runUntil(3*second + 2*ms); w.machines[1].process == nil || len(w.status(1).Forked) == 0; w.runUntil(w.now + ms) {
			if w.now > 4*second {
				t.Fatal("the lane was meant to fork")
			}
		}
		w.machines[1].twin = false
		for w.network.loses = nil; w.now < w.Storm; w.runUntil(w.now + 10*ms) {
			if w.status(1).Behind == "" {
				t.Fatalf("it is ready at %v", w.now)
			}
		}
		w.awaitReady(t, w.machines[1]) // an accident costs it no more than any other fault
	})
}
