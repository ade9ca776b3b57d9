package consensus

import (
	"testing"
	"time"

	"tidewater/protocol"
)

func running(t *testing.T, seed uint64, n int) *network {
	w := newNetwork(t, seed, n, 20*ms).startAll()
	w.run(2500 * ms)
	w.settle(0)
	return w
}

// A healthy leader never changes view, so the rejoining node's request must.
func TestTrapRejoinNeedsNoLuck(t *testing.T) {
	for _, operator := range []int{0, 3} {
		w := running(t, 1, 9)
		node, wiped := w.nodes[operator], w.now
		node.restartOn(disk{})
		w.run(100 * ms)
		if status := node.machine.Status(); !node.wasStale || !status.Stale || status.Voting {
			t.Fatalf("status: %+v", status)
		}
		w.settle(3 * time.Second)
		w.run(time.Second)
		w.wantViewChanges(2)
		for _, other := range w.nodes {
			if other.rollbacks > 0 {
				t.Errorf("operator %d rolled back", other.operator)
			}
		}
		if operator == 0 {
			continue
		}
		node.crash()
		if pause := w.longestPause(wiped); w.leader().operator != 0 || pause > 100*ms {
			t.Errorf("operator %d leads, after a pause of %v", w.leader().operator, pause)
		}
	}
}

func TestRenewalsAreRationed(t *testing.T) {
	w := running(t, 1, 5)
	for range 100 {
		request := &Rejoin{View: w.nodes[4].machine.view.number}
		request.Signature = w.genesis.Sign(w.keys[4], protocol.PurposeRejoin, request.Message())
		w.nodes[4].Broadcast(request)
		w.run(200 * ms)
	}
	if status := w.nodes[1].machine.Status(); status.ViewChanges != 2 || status.Leader != 0 {
		t.Errorf("status: %+v", status)
	}
}

func TestField02OldBackup(t *testing.T) {
	for _, halted := range []bool{false, true} {
		w := running(t, 1, 5)
		node := w.nodes[1]
		for _, old := range []disk{node.disk.clone(), {}} {
			w.run(time.Second)
			if halted {
				w.partition(w.nodes[3:]...)
				w.run(time.Second)
			}
			node.restartOn(old)
			w.run(time.Second)
			if halted && !node.machine.Status().Starting {
				t.Fatal("the node ended its exchange without hearing a quorum")
			}
			w.partition()
			if w.settle(5 * time.Second); !node.wasStale {
				t.Error("the old disk went unnoticed")
			}
		}
	}
}

func TestField03TwinLeaders(t *testing.T) {
	w := newNetwork(t, 1, 5, 20*ms)
	w.judge.liars[0] = true
	twin := w.addNode(0)
	w.startAll().run(time.Second)
	w.partition(twin, w.nodes[1])
	w.run(2 * time.Second)
	w.partition()
	w.settle(5 * time.Second)
	for _, node := range w.live() {
		if conflicts := node.machine.Status().Conflicts; len(conflicts) != 1 || conflicts[0].Operator != 0 {
			t.Errorf("operator %d holds conflicts %v", node.operator, conflicts)
		}
	}
}

// The leader loses power at each moment of a tick, between signing and sending included.
func TestField05PowerCutAtEveryStep(t *testing.T) {
	w := running(t, 1, 5)
	for offset := time.Duration(0); offset < w.tick; offset += ms {
		w.run(offset)
		leader := w.leader()
		leader.crash()
		leader.start()
		w.run(400 * ms)
		if w.settle(2 * time.Second); leader.wasStale {
			t.Fatal("an intact disk was taken for stale")
		}
	}
}

func TestField06MemoryIsFlatAndALaggardJumps(t *testing.T) {
	w := running(t, 1, 5)
	away := w.nodes[4]
	away.crash()
	w.run(30 * time.Second)
	c := &w.nodes[0].machine.chain
	if len(c.finals) > c.keep || len(c.settled) > c.keep || len(c.open) > 20 {
		t.Errorf("%d final and %d open blocks are held", len(c.settled), len(c.open))
	}
	away.start()
	if w.settle(2 * time.Second); away.jumps != 1 {
		t.Errorf("%d jumps", away.jumps)
	}
	w.wantOneRenewal()
}

func TestField07StaggeredRestart(t *testing.T) {
	for seed := range uint64(3) {
		w := running(t, seed, 9)
		for _, first := range []int{1, 0} {
			// Some nodes time out, and the quorum is lost before their timeouts arrive.
			w.drop = func(_, _ *node, m Message) bool { return m.kind() == kindTimeout }
			w.provoke(w.nodes[seed])
			w.run(100 * ms)
			for _, node := range w.nodes[first:] {
				node.crash()
				w.after(time.Second+w.upTo(3*time.Second), node.start)
			}
			w.run(time.Second)
			w.drop = nil
			w.run(3 * time.Second)
			w.settle(5 * time.Second)
		}
	}
}

func TestField14PausedNodeVotesAgainInTheSameView(t *testing.T) {
	w := running(t, 1, 5)
	for _, pause := range []time.Duration{time.Second, 10 * time.Second} {
		w.nodes[2].pausedUntil = w.now + pause
		w.run(pause)
		w.settle(time.Second)
		w.partition(w.nodes[3])
		w.run(pause)
		w.partition()
		w.settle(time.Second)
	}
	w.wantViewChanges(0)
}

// Wishes land at each moment of the pipeline, so timeouts meet commits in every order.
func TestField20TimeoutMeetsCommit(t *testing.T) {
	w := running(t, 1, 5)
	w.jitter = 30 * ms
	for offset := time.Duration(0); offset < 100*ms; offset += 3 * ms {
		w.run(offset)
		w.provoke(w.nodes[0])
		w.run(200 * ms)
	}
	w.run(time.Second)
	if w.oldest() > time.Second || w.nodes[0].machine.Status().ViewChanges < 5 {
		t.Errorf("age %v, status %+v", w.oldest(), w.nodes[0].machine.Status())
	}
}

func TestFalseAccusersDeposeNobody(t *testing.T) {
	w := running(t, 1, 9)
	for range 30 {
		w.nodes[7].Broadcast(&Wish{7})
		w.nodes[8].Broadcast(&Wish{7})
		w.run(100 * ms)
	}
	w.wantViewChanges(0)
}

func TestLeadershipReturnsToTheFirstChoice(t *testing.T) {
	w := newNetwork(t, 1, 5, 100*ms, 2, 0, 1, 3, 4).startAll()
	replace := func(want int) {
		t.Helper()
		w.run(3 * time.Second)
		old := w.leader()
		old.crash()
		w.run(2 * time.Second)
		if old.start(); w.nodes[4].machine.Status().Leader != want {
			t.Fatalf("status %+v, want leader %d", w.nodes[4].machine.Status(), want)
		}
	}
	replace(0)
	replace(1)
	w.run(time.Minute)
	replace(2)
}
