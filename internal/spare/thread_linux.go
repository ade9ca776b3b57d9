package spare

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// meter returns what tells the processor time that this goroutine has used since. It must call that once.
func meter() (used func() time.Duration) {
	runtime.LockOSThread()
	began := threadTime()
	return func() time.Duration {
		defer runtime.UnlockOSThread()
		return threadTime() - began
	}
}

func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // every Linux has it
	return time.Duration(now.Nano())
}
