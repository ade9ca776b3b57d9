//go:build !linux

package spare

import "time"

func idleTime() (idle time.Duration, known bool) { return 0, false }

var meter = stopwatch
