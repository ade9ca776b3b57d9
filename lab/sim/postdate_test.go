package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// thirteen is the smallest network whose quorum can do without an operator that every cut needs. The script begins
// once the last of the leaders have died.
func thirteen(t *testing.T, dead int, script func(w *world, leaders []int)) {
	t.Helper()
	s := story(time.Hour)
	s.Operators, s.Tick = 13, 20*ms
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		w.begin()
		w.clients.stopped = true
		w.runUntil(2 * second)
		w.afflict(Fault{Kind: Kill, Who: w.genesis.Leaders[13-dead:], For: time.Hour})
		w.waits(500 * ms)
		script(w, w.genesis.Leaders)
	})
	if outcome.Violation != nil {
		t.Fatal(outcome.Violation)
	}
}

// jerk freezes some operators for 250 ms in every 300, for a while.
func (w *world) jerk(length time.Duration, operators ...int) {
	for at := time.Duration(0); at < length; at += 300 * ms {
		w.after(at, func() { w.afflict(Fault{Kind: Pause, Who: operators, For: 250 * ms}) })
	}
}

// postdating returns the operators whose lanes are ahead of the true time.
func (w *world) postdating() (operators []int) {
	for _, m := range w.machines {
		if m.process != nil && w.status(m.operator).Frontiers[m.operator] > w.trueTime()+50*protocol.Millisecond {
			operators = append(operators, m.operator)
		}
	}
	return operators
}

func TestAShortMachineKeepsNobodyWaitingWhileFAreDead(t *testing.T) {
	t.Parallel()
	jerks := func(w *world, operator int) { w.jerk(4*second, operator) }
	for name, c := range map[string]struct {
		place int
		slow  func(*world, int)
	}{
		"a voter freezes":    {4, jerks},
		"the leader freezes": {0, jerks},
		"a disk is slow":     {4, func(w *world, operator int) { w.machines[operator].slowDisk = spell{w.now + 4*second, 400 * ms} }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			thirteen(t, 3, func(w *world, leaders []int) {
				before := slices.Max(w.waits(500 * ms))
				c.slow(w, leaders[c.place])
				w.waits(2 * second)
				if after := slices.Max(w.waits(second)); after > before+100*ms {
					t.Errorf("the longest wait rose from %v to %v", before, after)
				}
				w.runUntil(w.now + 8*second)
				if left := w.postdating(); left != nil {
					t.Errorf("%v still postdate, long after the trouble", left)
				}
			})
		})
	}
}

func TestAMachineThatStallsEverySecondKeepsNobodyWaiting(t *testing.T) {
	t.Parallel()
	thirteen(t, 3, func(w *world, leaders []int) {
		before := slices.Max(w.waits(500 * ms))
		for at := range time.Duration(8) {
			w.after(at*second, func() { w.afflict(Fault{Kind: Pause, Who: leaders[4:5], For: 300 * ms}) })
		}
		w.waits(5 * second)
		if after := slices.Max(w.waits(2 * second)); after > before+100*ms {
			t.Errorf("the longest wait rose from %v to %v", before, after)
		}
	})
}

func TestNoSpareLaneIsPostdatedAndNeverOverF(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ dead, from, to, most int }{"one is spare": {2, 4, 5, 0}, "most are late": {3, 1, 10, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			thirteen(t, c.dead, func(w *world, leaders []int) {
				w.jerk(3*second, leaders[c.from:c.to]...)
				for range 4 {
					if w.waits(200 * ms); len(w.postdating()) > c.most {
						t.Fatalf("%v postdate", w.postdating())
					}
				}
			})
		})
	}
}

// A proposal for a height that is final is dropped unchecked, so it costs a liar nothing.
func TestALeadersInventedCutsPostdateNoLane(t *testing.T) {
	t.Parallel()
	thirteen(t, 0, func(w *world, leaders []int) {
		slow := leaders[1:4]
		for _, operator := range slow {
			w.machines[operator].slowDisk = spell{w.now + 5*second, 250 * ms}
		}
		w.waits(second)
		for _, operator := range slow {
			w.inventCut(operator, leaders[10:])
		}
		if w.waits(500 * ms); w.postdating() != nil {
			t.Errorf("%v postdate, though the watermark needs none of them", w.postdating())
		}
	})
}

// inventCut has the leader show an operator that some lanes are dead, and that its own is the last of the rest.
func (w *world) inventCut(to int, dead []int) {
	seen := w.status(to).Consensus
	b := &consensus.Block{View: seen.View, Height: 1, Cut: make([]consensus.Tip, w.genesis.N())}
	for l := range b.Cut {
		if l != to && !slices.Contains(dead, l) {
			b.Cut[l].Frontier = w.trueTime()
		}
	}
	lie := &consensus.Proposal{Block: b, Signature: w.genesis.Sign(w.keys[seen.Leader], protocol.PurposePrepare, b.Name().Message())}
	w.machines[to].process.receive(w.machines[seen.Leader].process, peer.Urgent, consensus.Encode([]byte{replica.TagConsensus}, lie))
}

func TestNoLaneIsPostdatedWhileAllAreLate(t *testing.T) {
	t.Parallel()
	thirteen(t, 3, func(w *world, leaders []int) {
		for _, operator := range leaders[:10] {
			w.machines[operator].process.replica.Author = laggingLane{by: 450 * protocol.Millisecond}
		}
		w.waits(second)
		w.jerk(3*second, leaders[9])
		for range 8 {
			w.waits(100 * ms)
			if lanes := w.status(leaders[0]).Frontiers; lanes[leaders[9]] > lanes[leaders[0]] {
				t.Fatal("the last lane has become the first")
			}
		}
	})
}

// laggingLane is an author whose frontier trails the clock.
type laggingLane struct {
	replica.Faithful
	by protocol.Stamp
}

func (l laggingLane) List(w *lane.Writer, run *pool.Run, stamp protocol.Stamp) {
	w.List(run, stamp-l.by)
}

func (l laggingLane) Seal(w *lane.Writer, now protocol.Stamp, acks []uint64) *lane.Segment {
	return w.Seal(now-l.by, acks)
}

// A lane that is postdated and very late seems prompt, so the next may postdate too. The last must not follow.
func TestTheWatermarkNeverPassesTheClock(t *testing.T) {
	t.Parallel()
	s := story(time.Hour)
	s.Tick = 20 * ms
	w := newWorld(s, nil)
	w.begin()
	w.runUntil(2 * second)
	live := w.genesis.Leaders[:4]
	w.afflict(Fault{Kind: Kill, Who: w.genesis.Leaders[4:], For: time.Hour})
	for _, operator := range live[1:] {
		w.machines[operator].process.replica.Author = postdater{}
	}
	for w.jerk(3*second, live[0]); w.now < 6*second; w.runUntil(w.now + 20*ms) {
		if ahead := w.judge.finalTime() - w.trueTime(); ahead > 0 {
			t.Fatalf("a final block is %v ahead", ahead.Duration())
		}
	}
}

// postdater is an author that always postdates.
type postdater struct{ replica.Faithful }

func (postdater) Seal(w *lane.Writer, now protocol.Stamp, acks []uint64) *lane.Segment {
	w.Postdate(now)
	return w.Seal(now, acks)
}

func TestTakersAreReleasedBesideAPostdatedLane(t *testing.T) {
	t.Parallel()
	thirteen(t, 3, func(w *world, leaders []int) {
		w.jerk(8*second, leaders[4])
		if w.waits(2 * second); !slices.Equal(w.postdating(), leaders[4:5]) {
			t.Fatalf("%v postdate", w.postdating())
		}
		taker, sent := w.fresh(4*second), w.now
		for w.admit(taker, leaders[:10]...); !w.judge.released(taker.ID); w.waits(20 * ms) {
			if w.now > sent+3*second {
				t.Fatal("the taker is still held")
			}
		}
	})
}
