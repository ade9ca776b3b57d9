package tune

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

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
