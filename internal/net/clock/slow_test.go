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
				// To be behind is soon mended, and to be ahead is not.
				if off := w.firstAhead(); !w.nodes[0].InStep() || off > 500*ms || off < -3*time.Second || wrong == 0 && off.Abs() > 5*ms {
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
