package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// Stopwatch returns a function that tells the time since this call. Unlike the
// runtime's monotonic clock, it runs on while the machine sleeps.
func Stopwatch() func() time.Duration {
	origin := uptime()
	return func() time.Duration { return uptime() - origin }
}

func uptime() time.Duration {
	var now unix.Timespec
	if err := readSinceBoot(&now); err != nil {
		panic(err) // every system that Go runs on has this clock
	}
	return time.Duration(now.Nano())
}
