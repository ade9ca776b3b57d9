package admit

import (
	"cmp"
	"math"
)

// These times are in seconds. A queue is the part of a wait that is longer than the path's delay.
const (
	// A queue under short is hardly one, and waits that differ by jitter are the same.
	short, jitter = 0.1, 0.03
	// The least wait rises by drift in a second while the window is wide.
	drift = 0.02
	// The network surely carries this part of its best rate. A wait that is too long for that is a detour, up to longestDetour.
	sure, longestDetour = 0.85, 1.03
	// Any wait is the path's if it has kept within a part flat for flatTime, while a limit took a part fell off the backlog.
	flat, flatTime, fell = 0.17, 2.4, 0.26
	// A wait that falls by leap in leapTime has gone by itself, and is expected back for about peakTime.
	leap, leapTime, peakTime = 0.13, 0.5, 20
	// Operators wait at their doors for different times, and fetch what they have not checked yet. So less is allowed there.
	doorTarget, doorTooLong, doorProof = 0.06, 0.2, 0.3
)

// path finds how long a call takes with no queue. That grows when near operators die, disks slow or the load rises.
// A window that took it for a queue would admit less, so less would become final, and so on down.
type path struct {
	// wait is the mean of late, least its least, and delay that and any detour. They are zero until something has become final.
	wait, least, delay float64
	peak               float64 // the longest wait that has lately gone by itself
	ahead              float64 // the backlog that the latest final entries found
	// level is where the wait has stayed, and the most that was ahead since it got there.
	level struct{ wait, ahead, age float64 }
}

// observe takes the latest look. If a wait has just proved to be no queue, it returns the rate that was cut for it.
// fitted says that the load is one that fitted until a stall. A gentle cut of it would take long to prove a detour.
// With noSpare, a long wait after a stall is likelier a slow machine's queue.
func (p *path) observe(dt float64, l looks, best float64, narrow, fitted, noSpare bool) (carried float64) {
	now := l.ago(0)
	if latest := max(now.Wait, now.Took).Seconds(); now.Took > 0 {
		p.wait = cmp.Or(p.wait, latest)
		follow(&p.wait, latest, dt, smoothing.Seconds())
	}
	if p.least = cmp.Or(p.least, p.wait); !narrow {
		p.least += drift * dt
	}
	follow(&p.ahead, l.ago(now.Took.Seconds()).Waiting, dt, smoothing.Seconds())
	switch took, aim := min(p.wait, now.Took.Seconds()), p.delay+target; {
	case narrow && took <= aim:
	case narrow && fitted && !noSpare && took+target+leastMargin < MaxLag.Seconds():
		p.delay = took
	case narrow && (p.ahead < aim*sure*best || fitted && took < longestDetour+target):
		p.delay = min(took, longestDetour)
	default:
		p.delay = p.least
	}
	switch level := &p.level; {
	case !narrow || math.Abs(p.wait-level.wait) > flat*level.wait || p.ahead > level.ahead:
		level.wait, level.ahead, level.age = p.wait, p.ahead, 0
	case level.age > flatTime && p.ahead < (1-fell)*level.ahead && p.wait < MaxLag.Seconds():
		p.least, carried = p.wait, level.ahead/level.wait
	default:
		level.age += dt
	}
	p.least = min(p.least, p.wait, MaxLag.Seconds())
	p.delay = max(min(p.delay, p.wait), p.least)

	follow(&p.peak, p.delay, dt, peakTime)
	if then := l.ago(leapTime); !narrow && then.Wait <= MaxLag && (then.Wait-now.Wait).Seconds() > leap {
		p.peak = max(p.peak, then.Wait.Seconds())
	}
	return carried
}

// doors times the queue that stands before the lane.
type doors struct{ wait, queued float64 }

func (d *doors) observe(dt, wait float64, narrow bool) {
	switch late := wait / doorTooLong; {
	case wait <= doorTarget:
		d.queued = 0
	case narrow:
		d.queued += dt
	case wait > 0.99*d.wait: // a wait that is falling is what a stall has left
		d.queued += dt * min(late*late, 1.5)
	}
	d.wait = wait
}

func (d *doors) late() bool { return d.queued >= doorProof }

// room returns the seconds of work that the doors have room for, which may be fewer than none.
func (d *doors) room() float64 { return doorTooLong * max(2*(doorTarget/max(d.wait, 0)-1), -1) }
