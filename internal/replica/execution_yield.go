package replica

import (
	"time"

	"tidewater/internal/net/budget"
)

// A backlog can use any amount of processor time, and the doors get no larger share than it does. What they then refuse or leave
// unread must be fetched, at twice the cost, and that keeps the operator behind. So it catches up in the time that its doors leave.
// See journal/doors-first.md.

// The doors are late once they hold the clock back by lateDoors.
const lateDoors = nearHead / 8

// yieldRate bounds the microseconds for which a backlog waits, since a flood can keep the doors late for good.
var yieldRate = budget.Rate{PerSecond: 2_000_000 / 3, Burst: 1_000_000}

// yield is whether the backlog waits for the doors.
type yield struct {
	now    bool
	looked time.Duration
	meter  budget.Meter
}

// beginPass decides that.
func (ex *execution) beginPass() {
	y := &ex.yield
	if y.now {
		y.meter.Fine(yieldRate, ex.now.Since, int((ex.now.Since - y.looked).Microseconds()))
	}
	y.looked = ex.now.Since
	y.now = ex.now.Trail.Duration() > lateDoors && ex.state.leftBehind() && ex.exchange.quorumHeard() && y.meter.Left(ex.now.Since)
}

func (ex *execution) yielding() bool { return ex.yield.now }
