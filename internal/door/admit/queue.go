package admit

import (
	"cmp"
	"math"

	"tidewater/internal/core/backlog"
)

// These times are in seconds. A queue is the part of a wait that is longer than the usual one.
const (
	// A queue under short is none. A stall must be made up for before one stands, up to longestGrace.
	short        = 0.1
	longestGrace = 0.7
	// Operators wait at their doors for different times, and fetch what they have not checked yet. So less is allowed there.
	doorTarget  = 0.06
	doorTooLong = 0.2
	// The usual wait is the shortest of late. It rises by drift in a second while there is no limit, up to longestUsual.
	drift        = 0.02
	longestUsual = 1.9
	// A wait is no queue if it has kept within a part in five for flatTime, while a limit took as much off the final rate.
	flat     = 0.2
	flatTime = 2.2
)

// queues times the waits in the lane and at the doors. All its fields are in seconds, but for the weight and the rate.
type queues struct {
	wait, usual float64 // the mean wait of late, and its least. They are zero until something has become final.
	doorWait    float64
	// These say for how long a queue has stood in the lane, and at the doors.
	lane, doors float64
	// calm is for how long a limit has had a shorter queue than its aim. It runs slower the nearer it is to that.
	calm   float64
	aim    float64 // see governor.takeAim
	lowest float64 // the least weight that has waited since the lane's began
	// level is where the wait has stayed, and the final rate when it got there.
	level struct{ wait, rate, age float64 }
}

// time moves the clocks of the queues.
func (q *queues) time(dt float64, w backlog.State, doorWait float64, limits bool) {
	switch {
	case w.Stalled:
		q.lane = max(min(q.lane, 0)-dt, -longestGrace)
	case q.lane < 0 || q.usual > 0 && w.Wait.Seconds() > q.usual+short:
		q.lane += dt
	default:
		q.lane = 0
	}
	if q.lane <= 0 || w.Waiting < q.lowest {
		q.lowest = w.Waiting
	}
	switch {
	case doorWait <= doorTarget:
		q.doors = 0
	case limits:
		q.doors += dt
	case doorWait > 0.99*q.doorWait: // a wait that is falling is what a stall has left
		late := doorWait / doorTooLong
		q.doors += dt * min(late*late, 1.5)
	}
	queue := min(q.wait, w.Wait.Seconds()) - q.usual
	if q.doorWait, q.calm = doorWait, q.calm+dt*min(1.3*(1-queue/q.aim), 1); !limits || w.Stalled || q.doors > 0 || queue > q.aim {
		q.calm = 0
	}
}

// learn follows the usual wait. It reports whether a wait that looked like a queue has proved to have another cause.
// A limit that went on would admit less, so less would become final, and so on down.
func (q *queues) learn(dt float64, w backlog.State, rate, longest float64, limits bool) (excused bool) {
	if latest := max(w.Wait, w.Took).Seconds(); w.Took > 0 {
		q.wait = cmp.Or(q.wait, latest)
		follow(&q.wait, latest, dt, smoothing.Seconds())
	}
	q.usual = cmp.Or(q.usual, q.wait)
	level := &q.level
	switch level.age += dt; {
	case !limits:
		q.usual += drift * dt
		fallthrough
	case math.Abs(q.wait-level.wait) > flat*level.wait || q.wait < q.usual+target || rate*(1-flat) > level.rate:
		level.wait, level.rate, level.age = q.wait, rate, 0
	case level.age > flatTime && rate < (1-flat)*level.rate && q.wait < longest:
		q.usual, excused = q.wait, true
	}
	q.usual = min(q.usual, q.wait, longest)
	return excused
}
