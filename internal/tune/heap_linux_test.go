package tune

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheHeapGetsRoomOnlyWhenBusyAndNeverThrashes(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ live, room, goal uint64 }{
		{50, 3400, 100}, {400, 3400, 1600}, {900, 3400, 3400}, {3000, 3400, 4500}, {150, 100, 225}, {900, 500, 1350},
	} {
		if goal := goalFor(c.live*mib, c.room*mib) / mib; goal != c.goal {
			t.Errorf("with %d MiB live and room for %d, the goal is %d, not %d", c.live, c.room, goal, c.goal)
		}
	}
}

func TestAdvisingAHeapThatHasBeenUsedTouchesNoMemory(t *testing.T) {
	peakMiB := func() int64 {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		return int64(usage.Maxrss) >> 10 //nolint:unconvert // 32 bits on some processors
	}
	// What is freed must have room for the span, or that may land on fresh addresses.
	runtime.KeepAlive(make([]byte, 640<<20))
	runtime.GC()
	before := peakMiB()
	adviseHugePages(512 << 20)
	if taken := peakMiB() - before; taken > 64 {
		t.Errorf("%d MiB were touched", taken)
	}
}

func TestWhatClientsLeaveUnreadDoesNotMakeTheHeapBusy(t *testing.T) {
	const mib = 1 << 20
	var heap business
	for _, c := range []struct {
		live, unread uint64
		busy         bool
	}{{50, 0, false}, {50, 256, false}, {250, 150, false}, {250, 0, false}, {60, 0, false}, {250, 10, true}} {
		if heap.look(c.live*mib, c.unread*mib) != c.busy {
			t.Errorf("wrong at %+v", c)
		}
	}
}
