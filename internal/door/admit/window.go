package admit

import (
	"math"
	"time"

	"tidewater/internal/core/backlog"
)

// These times are in seconds. journal/one-window.md says how they were chosen.
const (
	// A wide window is this long, which leaves time for clients to hear of a limit before the doors shut. It is shorter
	// with no operator to spare, and with a needed one in trouble: the slowest machine must then finish all of it.
	widest, widestWithNoSpare = 2.19, 1.8
	// Any of those is at least leastMargin longer than a narrow one.
	leastMargin = 0.5
	// A narrow window keeps a queue of target, so that no operator is idle. The rest is worked off, or filled, in horizon.
	target  = 0.28
	horizon = 1.45
	// While it holds somebody back and has no queue, it widens by growth in a second.
	growth = 1.1
	// It is wide again once it has held nobody back for forgetTime. Chains that had holes are silent for less.
	forgetTime = 3
	// A load over the pace is met foresight before it would fill the window, and as much earlier as its queue has grown.
	// The queue must have stood for proof, or less if the backlog is over steep.
	foresight = 1.6
	proof     = 0.39
	steep     = 1.3
	// A load that the processors have room for needs patience of proof.
	patience = 1.25
)

// A load within usualRise of the one before a stall is the same load.
const usualRise = 1.25

const (
	// While a queue is worked off, all traffic keeps leastShare of the flow. It keeps firstShare at first, which falls by
	// shareFall in a second, since doors must take what clients sent before they heard.
	leastShare, firstShare, shareFall = 0.52, 0.9, 0.24
	// Usual rates keep keptShare of the flow. If they brought under smallShare of the backlog they keep all, since to cut them would gain little.
	keptShare, smallShare = 0.7, 0.17
	// roomShare of the lane's room may be used. Lanes run out of it at different moments, and would then admit different frames.
	roomShare = 0.8
	roomTime  = 0.77
	// minRate is a load that any operator can carry. A wait under it has some other cause, so it is never shed.
	minRate = 1000
)

var unlimited = math.Inf(1)

// window bounds the backlog, and turns the room that is left into a budget, which is the rate to admit.
//
// Its size is so many seconds of the pace. It is wide until it fills, so that a stall or a step costs nothing. It is then
// narrow, so that calls wait little. Only what becomes final makes room, so a wrong pace moves the queue, and not the rate.
type window struct {
	looks looks
	pace  pace
	path  path
	doors doors

	// A wide window has had a queue for queued, stalls left out, which has been growing for grown.
	queued, grown float64
	// A narrow one has been so for narrowed, which is otherwise zero. It has held nobody back for idle, and has widened by slack.
	narrowed, idle, slack float64
	// fitted is the pace until a stall narrowed it. It is zero if a load did that.
	fitted, deep float64
}

// traffic is what the doors bring, and what else the node knows.
type traffic struct {
	// offered is a rate, and protected the part of it within reserved and usual rates.
	offered, protected float64
	doorWait           float64
	limited            bool // the agreed level sheds, or the node is shut
}

func (w *window) narrow() bool { return w.narrowed > 0 }

// step returns the budget.
func (w *window) step(elapsed time.Duration, load Load, in traffic) float64 {
	dt, s := elapsed.Seconds(), load.Window
	in.offered = max(in.offered, minRate)
	w.looks.add(dt, s)
	w.doors.observe(dt, in.doorWait, w.narrow())
	w.pace.rate = max(w.pace.rate, w.path.observe(dt, w.looks, w.pace.best, w.narrow(), in.offered < usualRise*w.fitted))
	if w.deep = 0; load.NoSpare {
		w.deep = max(xd-w.path.delay-target, 0)
	}
	age := s.Wait.Seconds()
	queue := age - w.path.delay
	if w.narrow() {
		queue -= w.deep
	}
	w.pace.observe(dt, w.looks, in.offered, load.Busy, w.narrowed, queue > target)

	width := func(seconds float64) float64 {
		return max(seconds+load.Excused.Seconds(), w.path.delay+target+leastMargin)
	}
	if !w.narrow() {
		longest := widest
		if load.NoSpare {
			longest = xns
		}
		switch {
		case w.doors.late():
			w.pace.rate = in.offered
		case load.NoSpare && w.path.delay > 0 && queue > xq && s.Waiting > xs*max(w.pace.rate, s.Rate):
		case !w.fills(dt, s, in, width(widest)) && age <= width(longest):
			return unlimited
		}
		w.queued, w.grown, w.idle, w.slack, w.fitted = 0, 0, 0, 0, 0
		if s.Stalled {
			w.fitted = w.pace.rate
		}
	}
	if w.narrowed += dt; w.doors.late() { // they pass on all that they can
		follow(&w.pace.rate, min(w.pace.rate, in.offered), dt, doorProof)
	}
	full := age > width(widest) || load.NoSpare && age > width(xf)
	if w.idle += dt; in.limited || w.doors.queued > 0 || full {
		w.idle = 0
	}
	if w.idle > forgetTime {
		w.narrowed = 0
		return unlimited
	}
	switch {
	case queue >= target || w.doors.queued > 0:
		w.slack = 0
	case in.limited:
		w.slack = min(w.slack+dt*growth*min(1-queue/target, 1), widest)
	}
	return w.budget(s, in.protected, full)
}

// budget is the pace, and what brings the backlog to a narrow window's size within the horizon.
func (w *window) budget(s backlog.State, protected float64, full bool) float64 {
	rate := w.pace.rate
	room := min(w.path.delay+target+w.slack+w.deep-s.Waiting/rate, w.doors.room())
	budget, flow := rate*(1+room/horizon), min(w.pace.flow, rate)
	least, kept := max(leastShare, firstShare-shareFall*w.narrowed)*flow, min(protected/usualShare, max(keptShare*flow, smallShare*came(s)))
	switch {
	case !full:
		return max(budget, least, kept, minRate)
	case s.Stalled: // the doors will soon shut, and what is signed then leaves holes in chains
		return minRate
	}
	return max(min(budget, least), kept, minRate)
}

// came returns the rate at which the backlog was listed.
func came(s backlog.State) float64 { return s.Waiting / max(s.Wait.Seconds(), short) }

// fills reports whether a load over the pace is about to fill a window of so many seconds. A stall proves nothing,
// and nor does a wait such as has lately gone by itself.
func (w *window) fills(dt float64, s backlog.State, in traffic, width float64) bool {
	age := s.Wait.Seconds()
	switch {
	case age < max(w.path.delay+jitter, w.path.peak):
		w.queued, w.grown = 0, 0
		return false
	case s.Stalled:
		w.grown = 0
		return false
	}
	if w.queued, w.grown = w.queued+dt, w.grown+dt; age < w.looks.ago(span).Wait.Seconds()+jitter {
		w.grown = 0
	}
	rate := max(w.pace.rate, s.Rate)
	if w.queued < patience {
		rate = max(rate, min(in.offered, w.pace.known()))
	}
	if haste := max(s.Waiting/(rate*steep), 1); haste*w.queued < proof || haste*(age-w.path.delay) < target {
		return false
	}
	excess := max(min(in.offered, came(s))-rate, 0)
	return in.limited || s.Waiting+excess*(foresight+w.grown) > rate*width
}

// waits reports whether work waits longer than usual, or there is a limit.
func (w *window) waits() bool {
	now := w.looks.ago(0)
	return w.narrow() || w.doors.queued > 0 || now.Stalled || w.path.least > 0 && now.Wait.Seconds() > w.path.least+short
}

// strained reports whether there is, or may soon be, a limit.
func (w *window) strained() bool { return w.narrow() || w.path.wait > w.path.least+target+leastMargin }

// fitting returns the budget that keeps a backlog within a room of so many units. Usual rates may use all of it.
func (w *window) fitting(s backlog.State, room int, protected float64) float64 {
	if room == 0 || s.Units < room/4 {
		return unlimited
	}
	if s.Units >= room {
		protected = 0
	}
	left := s.Waiting * (roomShare*float64(room)/float64(s.Units) - 1)
	return max(w.pace.unstalled+left/roomTime, keptShare*w.pace.unstalled, protected/usualShare, minRate)
}
