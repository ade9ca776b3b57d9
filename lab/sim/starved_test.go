package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/knownbug"
)

// starve runs the world for a moment. Each process runs for a few such moments, and then waits up to wait for a processor.
func (w *world) starve(wait time.Duration) {
	for _, m := range w.machines {
		if p := m.process; p != nil && !p.paused && w.oneIn(2) {
			p.pause(w.upTo(wait))
		}
	}
	w.runUntil(w.now + 2*ms)
}

// starvedSilence restarts all operators on starved machines, and returns the longest time for which the feed did not grow.
func starvedSilence(t *testing.T, wait time.Duration) (longest time.Duration) {
	t.Helper()
	const at, down, end = 3 * second, second, 20 * second
	s := story(end + wait)
	s.Tick, s.Delay = 20*ms, ms
	direct(t, s, func(w *world) {
		w.startsSafely = true
		w.schedule(Fault{Kind: Kill, Who: everyone, At: at, For: down})
		w.runUntil(at + down)
		for last, size := w.now, w.judge.head.Result.Size; w.now < end; w.starve(wait) {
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

// starvedRecovery gives an operator an empty disk on starved machines, and fails unless it has the feed and is in step within 30 s.
func starvedRecovery(t *testing.T, wait time.Duration) (seen error) {
	t.Helper()
	const at, limit = 12 * second, 30 * second
	s := story(at + limit + 2*wait)
	s.Delay = ms
	direct(t, s, func(w *world) {
		w.startsSafely = true
		w.schedule(Fault{Kind: EmptyDisk, Who: []int{0}, At: at})
		for w.runUntil(at + ms); w.now < at+limit; w.starve(wait) {
			if p := w.machines[0].process; p.desk.Unready() == "" && len(p.archive.Missing()) == 0 {
				w.Storm = w.now + wait
				return
			}
		}
		seen = fmt.Errorf("it was not ready in %v", limit)
	})
	return seen
}

func TestANewDiskIsReadyInThirtySecondsOnSaturatedProcessors(t *testing.T) {
	t.Parallel()
	if err := starvedRecovery(t, 100*ms); err != nil {
		t.Fatal("with short waits,", err)
	}
	knownbug.Always(t, starvedRecovery(t, second))
}
