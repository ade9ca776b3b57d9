package admit

import (
	"time"

	"tidewater/internal/core/backlog"
)

const (
	// fullAge is the age at which a backlog may grow no more. It leaves time for clients to hear of that before the doors shut.
	fullAge = MaxLag - 350*time.Millisecond
	// outflowTime is the seconds over which what leaves the backlog is averaged.
	outflowTime = 0.7
)

// bound keeps a backlog that has reached fullAge from growing, whatever the governor takes the capacity to be.
//
// The governor leaves stalls out, and would leave a long one to the shut doors. Clients would then go on signing. Each such call
// leaves a hole in its chain, and the operator that all wait for must read it. See journal/a-bound-through-stalls.md.
type bound struct {
	outflow float64 // the final rate, stalls and all
	final   float64 // backlog.State.Final at the last look
}

// step returns the most that may be admitted.
func (b *bound) step(elapsed time.Duration, w backlog.State, excused time.Duration) float64 {
	dt := elapsed.Seconds()
	follow(&b.outflow, (w.Final-b.final)/dt, dt, outflowTime)
	if b.final = w.Final; w.Wait-excused <= fullAge {
		return unlimited
	}
	return max(b.outflow, minRate)
}
