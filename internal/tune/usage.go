package tune

import (
	"syscall"
	"time"
)

// Usage measures how busy the process keeps its cores.
type Usage struct {
	used time.Duration
	at   time.Time
}

// Share returns the share of its cores that the process has used since the last call.
func (u *Usage) Share() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // on failure the process looks idle
	now, used := time.Now(), time.Duration(usage.Utime.Nano()+usage.Stime.Nano())
	share := (used - u.used).Seconds() / max(now.Sub(u.at), time.Millisecond).Seconds() / float64(Cores())
	u.used, u.at = used, now
	return share
}
