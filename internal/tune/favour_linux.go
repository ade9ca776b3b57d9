package tune

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	// A favoured thread has nine times the weight of another.
	favour = 10
	// With fewer cores than favourCores, one goroutine could starve those that feed it.
	favourCores = 4
)

// Favour gives the calling goroutine a thread of its own, which the kernel runs ahead of the process's others, and reports whether it
// could. That takes root, or a limit on niceness that allows it. The thread ends with the goroutine. See journal/a-cheaper-voter.md.
func Favour() bool {
	var limit unix.Rlimit
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0) // 20 less the niceness, as in the limit
	// A call that is sure to fail is not made, since a service's filter may end the process for it.
	if err != nil || Cores() < favourCores || unix.Getrlimit(unix.RLIMIT_NICE, &limit) != nil || os.Geteuid() != 0 && limit.Cur < uint64(priority+favour) {
		return false
	}
	runtime.LockOSThread()
	if unix.Setpriority(unix.PRIO_PROCESS, 0, 20-priority-favour) != nil { // on Linux that is the thread's
		runtime.UnlockOSThread()
		return false
	}
	return true
}
