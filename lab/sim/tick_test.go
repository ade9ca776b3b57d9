package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/replica"
)

// atTheLongestTick runs a script from the tenth second on, under rules that do not shorten the tick.
func atTheLongestTick(t *testing.T, delay time.Duration, script func(*world)) {
	t.Helper()
	s := story(40 * second)
	s.Tick, s.Delay, s.MaxExpiry, s.Upgrade = second, delay, 30*second, true
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		w.begin()
		w.runUntil(10 * second)
		script(w)
	})
	if outcome.Violation != nil {
		t.Error(outcome.Violation)
	}
}

// Such a feed trails by nearly 3 s with nothing wrong.
func TestANetworkWithTheLongestTickStaysReadyOnLongLinksWithOneDown(t *testing.T) {
	t.Parallel()
	atTheLongestTick(t, 150*ms, func(w *world) {
		w.machines[4].lose()
		for w.runUntil(25 * second); w.now < w.Storm; w.runUntil(w.now + 50*ms) {
			for _, m := range w.machines[:4] {
				if reason := m.process.desk.Unready(); reason != "" {
					t.Errorf("at %v, %v is not ready: %s", w.now, m, reason)
					return
				}
			}
		}
	})
}

func TestAtTheLongestTickAReadyOperatorHasAllThatWasFinalTwoSecondsBefore(t *testing.T) {
	t.Parallel()
	const laggard = 4
	for name, fault := range map[string]func(*world){
		"cut off": func(w *world) {
			w.machines[laggard].cutOff(Fault{Kind: Partition, Who: []int{laggard}, For: time.Minute})
		},
		"hears no commit": func(w *world) {
			w.network.loses = func(_, to int, message []byte) bool {
				return to == laggard && (carries[*consensus.Commit](message) || carries[*consensus.Finalized](message))
			}
		},
		"hears of blocks 2.5 s late": func(w *world) {
			w.network.loses = func(from, to int, message []byte) bool {
				late := to == laggard && message[0] == replica.TagConsensus
				if late {
					w.after(2500*ms, func() { w.deliver(from, to, message) })
				}
				return late
			}
		},
		"stores late": func(w *world) { w.machines[laggard].slowStage[replica.Store] = spell{time.Hour, 4 * second} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atTheLongestTick(t, 20*ms, func(w *world) {
				fault(w)
				p, sawBehind := w.machines[laggard].process, false
				heights := make([]uint64, 43) // of the last 2.1 s
				for ; w.now < 25*second; w.runUntil(w.now + 50*ms) {
					heights = append(heights[1:], w.judge.head.Result.Height)
					if held := p.archive.Head().Result.Height; held < heights[0] {
						if sawBehind = true; p.desk.Unready() == "" {
							t.Errorf("at %v it is ready with block %d, and block %d was final 2.1 s before", w.now, held, heights[0])
							return
						}
					}
				}
				if !sawBehind {
					t.Error("it never fell behind")
				}
			})
		})
	}
}

// The calm that follows also demands proofs of never within 3 s.
func TestLyingLeadersInARowDelayNothingByFiveSecondsAtAnyTick(t *testing.T) {
	t.Parallel()
	for _, tick := range []time.Duration{500 * ms, second} {
		t.Run(fmt.Sprint(tick), func(t *testing.T) {
			t.Parallel()
			s := story(12 * second)
			s.Operators, s.Tick, s.Delay, s.Bundles = 13, tick, 120*ms, true
			direct(t, s, func(w *world) {
				w.runUntil(6 * second)
				for _, liar := range w.genesis.Leaders[:w.genesis.F()] {
					w.machines[liar].process.replica.Author = staller{}
				}
				for ; w.now < w.Storm; w.runUntil(w.now + 50*ms) {
					if lag := (w.trueTime() - w.judge.head.Result.Time).Duration(); lag > 5*second {
						t.Fatalf("at %v the feed is %v late", w.now, lag)
					}
				}
			})
		})
	}
}
