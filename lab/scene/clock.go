package scene

import (
	"context"
	"sync/atomic"
	"time"
)

// launch anchors the monotonic clock, so that a step of the machine's clock does not bend the run's.
var launch = time.Now()

// unstarted is how far before the start a Clock reads, at launch, until it is told the start.
const unstarted = 1000 * time.Hour

// Clock tells the time since the start of the first phase. The zero Clock runs, but far before the start.
type Clock struct {
	advance atomic.Int64
}

// SetStart says when the first phase starts.
func (c *Clock) SetStart(start time.Time) {
	c.advance.Store(int64(unstarted - start.Round(0).Sub(launch)))
}

// Now is the time since the start; it is negative before.
func (c *Clock) Now() time.Duration {
	return time.Since(launch) - unstarted + time.Duration(c.advance.Load())
}

// Wall converts a time of the run to a time of day.
func (c *Clock) Wall(t time.Duration) time.Time {
	return launch.Add(t + unstarted - time.Duration(c.advance.Load()))
}

// SleepUntil waits for a time of the run. It returns false if ctx ends first.
func (c *Clock) SleepUntil(ctx context.Context, t time.Duration) bool {
	for ctx.Err() == nil {
		wait := t - c.Now()
		if wait <= 0 {
			return true
		}
		// In steps, because SetStart may be called meanwhile.
		timer := time.NewTimer(min(wait, 200*time.Millisecond))
		select {
		case <-ctx.Done():
			timer.Stop()
		case <-timer.C:
		}
	}
	return false
}
