package admit

import (
	"math"
	"time"

	"tidewater/internal/core/backlog"
)

// These times are in seconds. journal/one-window.md says how they were chosen.
const (
	// A wide window is this long, which leaves time for clients to hear of a limit before the doors shut. It is shorter
	// with no operator to spare: a machine that falls to a third must then finish all of it within promise 4.
	widest, widestWithNoSpare = 2.19, 1.5
	// A step fills it sooner, once the backlog is so many seconds of the rate that has been carried.
	deepest, deepestWithNoSpare = 4, 3
	// Either width is at least leastMargin longer than a narrow one.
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
	queue standing

	// A narrow one has been so for narrowed, which is otherwise zero. It has held nobody back for idle, and has widened by slack.
	narrowed, idle, slack float64
	// fitted is the pace until a stall narrowed it. It is zero if a load did that, or has risen since.
	fitted float64
	// split is all that had been listed when the quorum was last split.
	split float64
}

// standing is a wide window's queue. It has stood for age, stalls left out, and been growing for grown.
// stood is like age, but the time in which it was under target counts for less.
type standing struct{ age, stood, grown float64 }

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
	if load.Quorum.Split {
		w.split = s.Final + s.Waiting
	}
	load.Quorum.Split = s.Final < w.split // it explains the wait of all those, though some operators are back
	w.looks.add(dt, s)
	w.doors.observe(dt, in.doorWait, w.narrow())
	if in.offered > usualRise*w.fitted { // for good, since a limit then hides the rest
		w.fitted = 0
	}
	w.pace.rate = max(w.pace.rate, w.path.observe(dt, w.looks, w.pace.best, w.narrow(), w.fitted > 0, load.Quorum.NoSpare))
	age := s.Wait.Seconds()
	aim, width := w.bounds(load)
	queue := age - aim + target
	// A backlog that the least rate would leave says nothing of the pace, however long it waits.
	w.pace.observe(dt, w.looks, in.offered, load.Busy, w.narrowed, queue > target && s.Waiting > minRate*(w.path.delay+target))
	full := age > width
	if !w.narrow() {
		switch carried := max(w.pace.best, s.Rate, minRate); {
		case w.doors.late():
			w.pace.rate = in.offered
		case w.fills(dt, s, in, max(width, widest)), full:
		case load.Quorum.NoSpare && w.path.delay > 0 && queue > target && s.Waiting > deepestWithNoSpare*max(w.pace.rate, s.Rate):
		case w.queue.age > patience && s.Waiting > deepest*carried: // whatever the load was taken to fit
			w.pace.rate = carried
		default:
			return unlimited
		}
		w.queue, w.idle, w.slack, w.fitted = standing{}, 0, 0, 0
		if s.Stalled {
			w.fitted = w.pace.rate
		}
	}
	if w.narrowed += dt; w.doors.late() { // they pass on all that they can
		follow(&w.pace.rate, min(w.pace.rate, in.offered), dt, doorProof)
	}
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
	case in.limited && (!load.Quorum.NoSpare || s.Took.Seconds() < aim): // a machine in fits must first show that it keeps up
		w.slack = min(w.slack+dt*growth*min(1-queue/target, 1), widest)
	}
	aim, _ = w.bounds(load)
	budget := w.budget(s, aim, in.protected, full)
	if !in.limited && !full && in.offered < w.pace.flow && w.doors.queued == 0 { // the queue is going by itself
		return max(budget, w.pace.flow)
	}
	return budget
}

// bounds returns the wait that the window aims at, and the one at which it is full.
//
// With no operator to spare, the feed moves in the fits of the slowest machine. A narrow window then stays nearly full,
// or it would take each fit for an overload, and leave that machine idle after it.
func (w *window) bounds(load Load) (aim, width float64) {
	aim, width = w.path.delay+target, widest
	if load.Quorum.NoSpare && !load.Quorum.Split {
		width = widestWithNoSpare
	}
	width = max(width+load.Excused.Seconds(), aim+leastMargin)
	if load.Quorum.NoSpare && w.narrow() {
		aim = max(aim, widestWithNoSpare-target)
	}
	return aim, width
}

// budget is the pace, and what brings the backlog to a narrow window's size within the horizon.
func (w *window) budget(s backlog.State, aim, protected float64, full bool) float64 {
	rate := w.pace.rate
	room := min(max(aim, w.path.delay+target+w.slack)-s.Waiting/rate, w.doors.room())
	budget, flow := rate*(1+room/horizon), min(w.pace.flow, rate)
	least, kept := max(leastShare, firstShare-shareFall*w.narrowed)*flow, min(protected/usualShare, max(keptShare*flow, smallShare*came(s)))
	switch {
	case !full:
		return max(budget, least, kept, minRate)
	case s.Stalled: // the doors may soon shut, and what is signed then leaves holes in chains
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
		w.queue = standing{}
		return false
	case s.Stalled:
		w.queue.grown = 0
		return false
	}
	if w.queue.age, w.queue.grown = w.queue.age+dt, w.queue.grown+dt; age < w.looks.ago(span).Wait.Seconds()+jitter {
		w.queue.grown = 0
	}
	rate := max(w.pace.rate, s.Rate)
	if w.queue.stood += dt * min((age-w.path.delay)/target, 1); w.queue.stood < patience {
		rate = max(rate, min(in.offered, w.pace.known()))
	}
	if haste := max(s.Waiting/(rate*steep), 1); haste*w.queue.age < proof || haste*(age-w.path.delay) < target {
		return false
	}
	excess := max(min(in.offered, came(s))-rate, 0)
	return in.limited || s.Waiting+excess*(foresight+w.queue.grown) > rate*width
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
