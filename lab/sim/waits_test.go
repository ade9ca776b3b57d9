package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/knownbug"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// The feed stops, with no fault in the scenario to explain it, or just after an outage.
func TestTheJudgeTimesEveryWaitInTheStorm(t *testing.T) {
	t.Parallel()
	pause := func(who []int) []Fault { return []Fault{{Kind: Pause, Who: who, At: 12 * second, For: second}} }
	for _, test := range []struct {
		faults []Fault
		stall  time.Duration
		broken bool
	}{{nil, 7 * second, true}, {pause(everyone[:1]), 7 * second, true}, {pause(everyone), 7 * second, false}, {pause(everyone), 12 * second, true}} {
		w := newWorld(story(26*second, test.faults...), nil)
		w.after(12*second, func() {
			w.network.loses = func(_, _ int, message []byte) bool {
				return message[0] == replica.TagConsensus && w.now < 12*second+test.stall
			}
		})
		if v := w.guard(w.play).Violation; (v != nil) != test.broken || v != nil && v.Rule != RuleBounded {
			t.Errorf("a stall of %v with %v: %v", test.stall, test.faults, v)
		}
	}
}

// Two of five are faulty until the one that is down returns. The judge times the waits from then.
func TestAnEmptyDiskComesBackOnceAQuorumOfOthersIsUp(t *testing.T) {
	t.Parallel()
	s := story(20*second, Fault{Kind: EmptyDisk, Who: []int{2}, At: 3 * second, For: second},
		Fault{Kind: Kill, Who: []int{4}, At: 3500 * ms, For: 13 * second})
	if violation := Run(s, nil).Violation; violation != nil {
		t.Error(violation)
	}
}

// Each needs seven others, and the other empty disk is none of them.
func TestTwoEmptyDisksAmongNineComeBackOnceAllTheRestAreUp(t *testing.T) {
	t.Parallel()
	s := story(20*second, Fault{Kind: EmptyDisk, Who: []int{2, 3}, At: 3 * second, For: second},
		Fault{Kind: Kill, Who: []int{4}, At: 3500 * ms, For: 13 * second})
	s.Operators = 9
	mustSee(t, mustPass(t, s), "stale disks exposed", 2)
}

// The feed stops at 12 s, as the last fault that could excuse a stale disk ends.
func TestTheJudgeExcusesAStaleDiskOnlyWhileItLacksAQuorum(t *testing.T) {
	t.Parallel()
	const stops = 12 * second
	empty := Fault{Kind: EmptyDisk, Who: []int{2}, At: 3 * second, For: second}
	for name, faults := range map[string][]Fault{
		"the quorum is back": {empty, {Kind: Kill, Who: []int{4}, At: 3500 * ms, For: stops - 3500*ms}},
		"it has voted since": {empty, {Kind: Kill, Who: []int{4}, At: 10 * second, For: 16 * second}, {Kind: Pause, Who: []int{2}, At: 10 * second, For: 2 * second}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(story(26*second, faults...), nil)
			w.after(stops, func() {
				w.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagConsensus && w.now < w.Storm }
			})
			v := w.guard(w.play).Violation
			if waited := w.now - stops; v == nil || v.Rule != RuleBounded || waited < orderAfterOutage || waited > orderAfterOutage+second {
				t.Errorf("%v after the feed stopped, the judge says %v", waited, v)
			}
		})
	}
}

// listInALateLane has one operator list a transaction in time, while its segments are a second late.
func listInALateLane(t *testing.T, edition func(*world)) (received, ordered bool) {
	t.Helper()
	direct(t, story(10*second), func(w *world) {
		edition(w)
		w.clients.stopped = true
		w.runUntil(2 * second)
		slow := w.genesis.Leaders[4]
		w.network.loses = func(from, to int, message []byte) bool {
			late := from == slow && message[0] == replica.TagSegment && w.now < 3*second
			if late {
				w.after(3*second-w.now, func() { w.deliver(from, to, message) })
			}
			return late
		}
		item := w.fresh(100 * ms)
		w.admit(item, slow)
		w.runUntil(w.Storm)
		listers := 0
		for _, lane := range w.judge.reports {
			if _, listed := lane[item.ID]; listed {
				listers++
			}
		}
		received, ordered = listers > w.genesis.F(), w.judge.output[item.ID]
	})
	return received, ordered
}

func TestWhatIsRelayedAfterItsExpiryIsOrdered(t *testing.T) {
	t.Parallel()
	for name, edition := range map[string]func(*world){"7": (*world).stayBeforeCrossover, "8": func(*world) {}} {
		if received, ordered := listInALateLane(t, edition); received && !ordered {
			t.Errorf("in edition %s, more than f lanes list it, and it has no position", name)
		}
	}
}

// The others cannot tell the late lane from a dead one, and owe a proof of never.
func TestACallThatOneLateLaneListedInTimeIsOrdered(t *testing.T) {
	t.Parallel()
	var seen error
	if _, ordered := listInALateLane(t, func(*world) {}); !ordered {
		seen = errors.New("it has no position")
	}
	knownbug.Always(t, seen)
}

// A block reads the one report in time, but the body comes after the expiry. The next checkpoint is over a second away.
func TestAPendingCallIsRelayedAfterItsExpiryAndKeepsItsTurn(t *testing.T) {
	t.Parallel()
	direct(t, story(5*second), func(w *world) {
		w.clients.stopped = true
		w.runUntil(2*second + 100*ms)
		order, cancel, until := w.fresh(50*ms), w.fresh(4*second), w.now+100*ms
		w.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagSupply && w.now < until }
		w.admit(order, 0)
		w.admit(cancel, 0)
		w.runUntil(3 * second)
		if first, placed := w.judge.positions[order.ID]; !placed || w.judge.positions[cancel.ID] != first+1 {
			t.Errorf("the order is late or out of turn: %s", w.judge.describe(order.ID, w.judge.reports))
		}
	})
}

// longestWaitForNever watches transactions that are never sent and that expire round a checkpoint, just before which the leader may die.
func longestWaitForNever(t *testing.T, leaderDies bool, step func(*world)) (longest time.Duration) {
	t.Helper()
	direct(t, story(12*second), func(w *world) {
		w.clients.stopped, w.shedsNothing = true, true
		if leaderDies {
			w.schedule(Fault{Kind: Pause, Who: w.genesis.Leaders[:1], At: 6*second - 10*ms, For: 5 * second})
		}
		var open []protocol.ID
		for w.runUntil(3 * second); w.now < w.Storm; step(w) {
			if w.now < 5*second {
				open = append(open, w.fresh(20*ms).ID)
			}
			open = slices.DeleteFunc(open, func(id protocol.ID) bool {
				return w.judge.deniers[id] != nil && w.judge.deniers[id].Len() > w.genesis.F()
			})
			if len(open) == 0 {
				return
			}
			longest = max(longest, (w.trueTime() - open[0].Expiry()).Duration())
			for _, operator := range w.genesis.Leaders[1:] {
				w.machines[operator].process.watch(open)
			}
		}
	})
	return longest
}

func TestAProofOfNeverComesInThreeSecondsThoughTheLeaderDies(t *testing.T) {
	t.Parallel()
	for _, leaderDies := range []bool{false, true} {
		if wait := longestWaitForNever(t, leaderDies, func(w *world) { w.runUntil(w.now + 50*ms) }); wait == 0 || wait > neverWithin {
			t.Errorf("a proof took %v (the leader died: %v)", wait, leaderDies)
		}
	}
}

func TestAProofOfNeverComesInThreeSecondsOnSaturatedProcessors(t *testing.T) {
	t.Parallel()
	starved := func(pause time.Duration) time.Duration {
		return longestWaitForNever(t, false, func(w *world) {
			for until := w.now + 50*ms; w.now < until; {
				w.starve(pause)
			}
		})
	}
	for _, pause := range []time.Duration{50 * ms, 300 * ms} {
		if wait := starved(pause); wait > neverWithin {
			t.Fatalf("with pauses of %v, a proof took %v", pause, wait)
		}
	}
	var seen error
	if wait := starved(600 * ms); wait > neverWithin {
		seen = fmt.Errorf("a proof took %v", wait)
	}
	knownbug.Always(t, seen)
}
