package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
)

// outage halts a network for a while under traffic, which stops in the middle to spare
// time. The first leader is down throughout, and stays down.
func outage(t *testing.T, length time.Duration, halt func(w *world, others []int)) Outcome {
	t.Helper()
	s := story(3*second + length)
	s.Tick = 100 * ms
	return direct(t, s, func(w *world) {
		w.runUntil(3 * second)
		w.machines[w.genesis.Leaders[0]].lose()
		halt(w, w.genesis.Leaders[1:])
		w.runUntil(6 * second)
		w.clients.stopped = true
		w.runUntil(w.Storm - second)
		w.clients.stopped, w.network.loses = false, nil
		w.trade()
	})
}

// Lanes once filled after 55 minutes. They then counted as silent, so nobody blamed the leader.
func TestAnOutageOfHoursEndsAsQuicklyAsAShortOne(t *testing.T) {
	t.Parallel()
	for name, halt := range map[string]func(*world, []int){
		"split": func(w *world, others []int) {
			for _, operator := range others[:2] {
				w.machines[operator].cutOff(Fault{Kind: Partition, Who: others[:2], For: w.Storm - w.now})
			}
		},
		"crash": func(w *world, others []int) { w.machines[others[0]].end(Kill, w.Storm-w.now) },
		"no votes": func(w *world, _ []int) {
			w.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagConsensus }
		},
	} {
		for _, length := range []time.Duration{20 * second, 20 * time.Minute, 2 * time.Hour} {
			t.Run(fmt.Sprint(name, " for ", length), func(t *testing.T) {
				t.Parallel()
				t.Log("receipts resume after", outage(t, length, halt).Resumed)
			})
		}
	}
}

func TestALeaderThatIsAwayIsBlamedThoughALaneIsFull(t *testing.T) {
	t.Parallel()
	s := story(12 * time.Minute)
	s.Tick = 20 * ms
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		w.begin()
		w.runUntil(3 * second)
		w.machines[w.genesis.Leaders[0]].lose()
		w.clients.stopped = true
		w.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagConsensus }
		// No door would admit these, so they go round it.
		p := w.machines[w.genesis.Leaders[2]].process
		// One comes in the middle of each tick, since a lane rests in a tick that has none.
		untilNext := func() time.Duration { return s.Tick*3/2 - p.clock.Now().Duration()%s.Tick }
		for ; p.replica.Status().Behind == ""; w.runUntil(w.now + untilNext()) {
			if w.now > w.Storm-10*second {
				t.Fatal("the lane never filled")
			}
			p.arrive(replica.Frame{Stamp: p.clock.Now(), Source: &p.sources[0], Items: []pool.Item{w.fresh(second)}})
		}
		w.runUntil(w.now + 10*second)
		w.network.loses = nil
		if w.runUntil(w.now + second); w.judge.finalTime().Time().Sub(epoch) < 4*second {
			t.Error("a second after votes came back, nothing is final that a new leader proposed")
		}
	})
	if outcome.Violation != nil {
		t.Error(outcome.Violation)
	}
}

// With 13 operators, nine are a quorum but too few for the watermark. They once made
// blocks all the while, with no checkpoint among them, and the others could never come back.
func TestALongOutageInWhichAQuorumCanStillVote(t *testing.T) {
	t.Parallel()
	s := story(10*time.Minute, Fault{Kind: Kill, Who: []int{0, 1, 2, 3}, At: 3 * second, For: time.Hour})
	s.Operators, s.Tick, s.Lost = 13, 100*ms, 3
	t.Log("receipts resume after", direct(t, s, func(w *world) {
		w.runUntil(6 * second)
		w.clients.stopped = true
		w.runUntil(w.Storm)
	}).Resumed)
}

// The four that return are enough for the watermark, and the survivor's lane is the last to reach them.
func TestWhatTheOneSurvivorOfAnOutageAdmittedIsOrdered(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		frames, each int
		// For so long after the others start, the survivor is cut off, or its answers are held up.
		unheard, unanswered time.Duration
	}{
		"it is dialled late":  {1, 10, 300 * ms, 0},
		"it is slow to fetch": {2, pool.MaxRun, 0, second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const outage = 8 * second
			w := newWorld(story(time.Minute), nil)
			outcome := w.guard(func() {
				w.begin()
				w.clients.stopped = true
				w.runUntil(2 * second)
				survivor, back := w.machines[w.genesis.Leaders[4]], w.now+outage
				for _, operator := range w.genesis.Leaders[:4] {
					w.machines[operator].end(Kill, outage)
				}
				survivor.cutOff(Fault{Kind: Partition, Who: []int{survivor.operator}, For: outage + c.unheard})
				w.network.loses = func(from, to int, message []byte) bool {
					held := message[0] == replica.TagSupply && w.now < back+c.unanswered
					if held {
						w.after(back+c.unanswered-w.now, func() { w.deliver(from, to, message) })
					}
					return held
				}
				for range c.frames {
					w.admitFresh(c.each, 4*second, survivor)
				}
				w.runUntil(back + 15*second)
				if size := int(w.judge.head.Result.Size); size < c.frames*c.each {
					t.Errorf("%d of %d were ordered", size, c.frames*c.each)
				}
			})
			if outcome.Violation != nil {
				t.Error(outcome.Violation)
			}
		})
	}
}

// The survivor's lane comes in time, but the others must check all of it and relay it within its grace.
func TestSlowOperatorsRelayWhatTheOneSurvivorOfAnOutageAdmitted(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(5) {
		t.Run(fmt.Sprint(phase*200*ms), func(t *testing.T) {
			t.Parallel()
			const outage, calls = 8 * second, 100
			w := newWorld(story(time.Minute), nil)
			outcome := w.guard(func() {
				w.begin()
				w.clients.stopped = true
				w.runUntil(3*second + phase*200*ms)
				for _, operator := range w.genesis.Leaders[:4] {
					w.machines[operator].end(Kill, outage)
					w.machines[operator].slowStage[replica.Check] = spell{time.Minute, 2 * second}
				}
				w.admitFresh(calls, 4*second, w.machines[w.genesis.Leaders[4]])
				w.runUntil(w.now + outage + 10*second)
				if size := w.judge.head.Result.Size; size < calls {
					t.Errorf("%d of %d were ordered", size, calls)
				}
			})
			if outcome.Violation != nil {
				t.Error(outcome.Violation)
			}
		})
	}
}

// admitFresh has some operators take one frame of new transactions.
func (w *world) admitFresh(count int, life time.Duration, machines ...*machine) {
	frame := make([]pool.Item, count)
	for i := range frame {
		frame[i] = w.fresh(life)
	}
	for _, m := range machines {
		m.process.arrive(replica.Frame{Stamp: m.process.clock.Now(), Source: new(pool.Source), Items: frame})
	}
}
