package tune

import (
	"os"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// X is an experiment's switch.
func X(name string) bool { return strings.Contains(","+os.Getenv("X")+",", ","+name+",") }

// Background is an experiment.
func Background() (run func(func()), stop func()) {
	jobs, done := make(chan func()), make(chan struct{})
	remove := func() {}
	if X("procs") {
		remove = AddProcessor()
	}
	attr := unix.SchedAttr{}
	switch {
	case X("idle"):
		attr.Policy = unix.SCHED_IDLE
	case X("nice10"):
		attr.Policy, attr.Nice = unix.SCHED_BATCH, 10
	case X("nice19"):
		attr.Policy, attr.Nice = unix.SCHED_BATCH, 19
	default:
		return func(f func()) { f() }, remove
	}
	go func() {
		runtime.LockOSThread()
		if err := unix.SchedSetAttr(0, &attr, 0); err != nil {
			panic(err)
		}
		for job := range jobs {
			job()
			done <- struct{}{}
		}
	}()
	return func(f func()) { jobs <- f; <-done }, func() { close(jobs); remove() }
}
