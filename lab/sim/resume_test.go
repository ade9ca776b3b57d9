package sim

import (
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
)

// Only f+1 lanes list a transaction when the power goes, so it needs a relay. That
// once waited for one checkpoint to ask for the body, and another to list it.
func TestABlackoutsLastTransactionsNeedNoCheckpoint(t *testing.T) {
	t.Parallel()
	supplies := func(tag byte) bool { return tag == replica.TagSupply }
	for name, test := range map[string]struct {
		at   time.Duration // a checkpoint falls at 2 s
		lost func(tag byte) bool
	}{
		"the others lack the segments":  {2 * second, func(byte) bool { return true }},
		"the others lack the body":      {2300 * ms, supplies},
		"it is pending in a checkpoint": {1900 * ms, supplies},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, story(7*second), func(w *world) {
				w.clients.stopped = true
				w.runUntil(test.at)
				size := w.status(0).Result.Size
				w.network.loses = func(_, _ int, message []byte) bool { return test.lost(message[0]) }
				// The door sheds a frame now and then.
				w.submit([]pool.Item{w.fresh(3 * second)}, []int{0, 1, 0, 1, 0, 1}, 0, false)
				w.runUntil(w.now + 400*ms)
				for _, m := range w.machines {
					m.end(PowerCut, 4*second)
				}
				w.network.loses = nil
				w.runUntil(w.now + 4*second)
				back := w.now
				for w.now < back+5*second && (w.machines[4].process == nil || w.status(4).Result.Size <= size) {
					w.runUntil(w.now + 10*ms)
				}
				if took := w.now - back; took > 750*ms {
					t.Errorf("it was final %v after the restart", took)
				}
			})
		})
	}
}

// The other seven are just a quorum, and just enough lanes. The leader takes seconds longer to start.
func TestDoorsOpenSoonAfterABlackoutWithAnEmptyAndAnOldDisk(t *testing.T) {
	t.Parallel()
	const at, down = 3 * second, 2 * second
	s := story(9 * second)
	s.Operators, s.Tick, s.Delay = 9, 20*ms, 10*ms
	direct(t, s, func(w *world) {
		w.startsSafely = true
		w.schedule(Fault{Kind: EmptyDisk, Who: w.genesis.Leaders[:1], At: at, For: down + 3*second})
		w.schedule(Fault{Kind: OldDisk, Who: w.genesis.Leaders[8:], At: at, For: down, Amount: 2 * second})
		w.schedule(Fault{Kind: Kill, Who: w.genesis.Leaders[1:8], At: at, For: down})
		var shut time.Duration
		for w.runUntil(at + down); w.now < at+down+3*second; w.runUntil(w.now + 10*ms) {
			for _, operator := range w.genesis.Leaders[1:8] {
				if w.machines[operator].process.desk.Unready() != "" {
					shut = w.now - at - down
				}
			}
		}
		if t.Logf("the last door opened after %v", shut); shut > 1300*ms {
			t.Error("that is too long")
		}
	})
}

func TestOldDataWaitsWhileANetworkComesBack(t *testing.T) {
	t.Parallel()
	const at, back = 12 * second, 15 * second
	s := story(back+13*second,
		Fault{Kind: EmptyDisk, Who: []int{0}, At: at, For: back - at},
		Fault{Kind: Kill, Who: []int{1, 2, 3}, At: at, For: back - at})
	direct(t, s, func(w *world) {
		w.runUntil(at)
		w.machines[4].end(Kill, s.Storm-at) // the quorum needs it
		w.runUntil(back + 4*second)
		joiner := w.machines[0].process
		if w.status(0).Counts.Joins == 0 || len(joiner.archive.Missing()) == 0 {
			t.Errorf("it has joined %d times, and lacks %v", w.status(0).Counts.Joins, joiner.archive.Missing())
		}
		// The network is halted, and the feed must still be mended.
		if w.runUntil(back + 12*second); len(joiner.archive.Missing()) > 0 {
			t.Errorf("it still lacks %v", joiner.archive.Missing())
		}
	})
}
