package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/knownbug"
)

// starvedSilence restarts all operators on machines where each runs for a few milliseconds, and then
// waits up to wait for a processor. It returns the longest time for which the feed did not grow.
func starvedSilence(t *testing.T, wait time.Duration) (longest time.Duration) {
	t.Helper()
	const at, down, end = 3 * second, second, 20 * second
	s := story(end + wait)
	s.Tick, s.Delay = 20*ms, ms
	direct(t, s, func(w *world) {
		w.startsSafely = true
		w.schedule(Fault{Kind: Kill, Who: everyone, At: at, For: down})
		w.runUntil(at + down)
		for last, size := w.now, w.judge.head.Result.Size; w.now < end; w.runUntil(w.now + 2*ms) {
			for _, m := range w.machines {
				if p := m.process; p != nil && !p.paused && w.oneIn(2) {
					p.pause(w.upTo(wait))
				}
			}
			if w.judge.head.Result.Size > size {
				last, size = w.now, w.judge.head.Result.Size
			}
			longest = max(longest, w.now-last)
		}
	})
	return longest
}

// Every step from a start to a receipt waits for a processor. The run must stay safe all the same.
func TestReceiptsStopForUnderFiveSecondsOnSaturatedProcessors(t *testing.T) {
	t.Parallel()
	if silence := starvedSilence(t, 200*ms); silence > 5*second {
		t.Fatalf("with short waits, they stopped for %v", silence)
	}
	var seen error
	if silence := starvedSilence(t, second); silence > 5*second {
		seen = fmt.Errorf("they stopped for %v", silence)
	}
	knownbug.Always(t, seen)
}
