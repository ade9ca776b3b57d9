package clock

import (
	"fmt"
	"testing"
	"time"

	"tidewater/protocol"
)

func (w *world) firstAhead() time.Duration {
	return w.nodes[0].Now().Time().Sub(epoch.Add(w.now))
}

func TestAStartSetsItsClockOverSlowPaths(t *testing.T) {
	for _, path := range [][2]time.Duration{{500 * ms, 500 * ms}, {2500 * ms, 0}, {0, 2500 * ms}} {
		for _, wrong := range []time.Duration{0, time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(path, wrong), func(t *testing.T) {
				w := newWorld(t, 2*ms, right)
				w.run(time.Second)
				w.out, w.back = path[0], path[1]
				w.lie = func(_ int, answer *probe) { answer.clock += protocol.SpanOf(wrong) }
				w.boot(0, wrong)
				w.run(6 * time.Second)
				// To be behind is soon mended, and to be ahead is not. If answers come back slowly, a right clock looks like a fast one.
				kept := wrong == 0 && w.back <= 500*ms
				if off := w.firstAhead(); !w.nodes[0].InStep() || off > 500*ms || off < -3*time.Second || kept && off.Abs() > 5*ms {
					t.Fatalf("the clock is %v ahead: %+v", off, w.nodes[0].Status())
				}
				w.out, w.back = 0, 0
				if w.run(time.Second); !w.nodes[0].InStep() || w.firstAhead().Abs() > time.Second {
					t.Errorf("on quick paths the clock is %v ahead: %+v", w.firstAhead(), w.nodes[0].Status())
				}
			})
		}
	}
}

func TestSlowPathsTellAPauseFromAJump(t *testing.T) {
	for _, paused := range []bool{false, true} {
		w := newWorld(t, 2*ms, right)
		w.run(time.Second)
		w.out, w.back = 600*ms, 600*ms
		if paused {
			w.now += time.Minute
		} else {
			w.nodes[0].born -= time.Minute
		}
		w.run(2 * time.Second)
		if !w.nodes[0].InStep() || w.firstAhead().Abs() > Interval {
			t.Errorf("paused %t: the clock is %v ahead: %+v", paused, w.firstAhead(), w.nodes[0].Status())
		}
	}
}

func TestSlowPathsSteerNoClockThatIsInStep(t *testing.T) {
	w := newWorld(t, 2*ms, right)
	w.run(5 * time.Second)
	w.out = 2 * time.Second
	w.run(15 * time.Second)
	w.expect(5*ms, 5*ms)
}

// No slow answer refutes such a wall clock, and a clock that has started cannot step back.
func TestAFastWallClockThatStartsOverSlowPathsStaysInStepWhenTheyHeal(t *testing.T) {
	for _, path := range [][2]time.Duration{{1150 * ms, 0}, {800 * ms, 800 * ms}, {2500 * ms, 0}} {
		for _, fast := range []time.Duration{700 * ms, 1010 * ms, 1250 * ms, 3 * time.Second} {
			w := newWorld(t, 2*ms, right)
			w.run(time.Second)
			w.out, w.back = path[0], path[1]
			w.boot(0, fast)
			w.run(6 * time.Second)
			w.out, w.back = 0, 0
			if w.run(time.Second); !w.nodes[0].InStep() {
				t.Errorf("paths of %v, and %v fast: the clock is %v ahead", path, fast, w.firstAhead())
			}
		}
	}
}
