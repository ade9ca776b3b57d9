// Package backlog limits what a lane has listed and is not final yet, so that all of it is final in time for promise 4.
//
// The limit is what has just become final. It needs no estimate of anybody's capacity: whatever slows the
// watermark, such as one slow operator that the quorum needs, shrinks every lane's limit.
// journal/one-limit-on-the-backlog.md has the reasons for this design.
package backlog

import (
	"cmp"

	"tidewater/internal/fifo"
	"tidewater/protocol"
)

const (
	// Least is the cost that may always wait.
	Least = 2500
	// The limit is what becomes final in span, at the present rate.
	span = 5 * protocol.Second / 2
	// A wait that is under slack longer than the usual one is no sign of a queue.
	slack = 2 * protocol.Second / 5
	// The usual wait is the least of late. It rises by at most one part in drift of the time that passes.
	drift = 10
	// A light load says little of the capacity. So Least doubles with each second in which nothing queues, up to maxDoublings times.
	maxDoublings = 12
	// Blocks that nothing holds up come within blockGap of each other.
	blockGap = protocol.Second / 10
	// With no operator to spare, firstBurst may wait however light the load has been.
	firstBurst = 4 * Least
	// The backlog of a pause may take catchUp times as long to clear.
	catchUp = 4
	// The highest rate fades over about peakMemory.
	peakMemory = 15 * protocol.Second
)

// Hold is what the next block waits for.
type Hold int

const (
	// Work is the operators' work, which they all find slow alike.
	Work Hold = iota
	// Leader says that they have done their part.
	Leader
	// Straggler is an operator that is needed, and trails most others. They have no queue to warn their
	// doors, and it may be many times slower than they are. So the load may only double.
	Straggler
)

// State is a look at a Window, in units of Cost.
type State struct {
	Waiting, Limit float64
	// Rate is what has lately become final in a second. It falls quickly in a stall, and Mean does not.
	Rate, Mean float64
	// Growth is a second limit, and Pace the rate that keeps to it. They are zero while the quorum has an operator to spare.
	Growth, Pace float64
	// Late is how much longer than usual the oldest entry has waited.
	Late protocol.Stamp
}

// Room returns how much more the doors may admit.
func (s State) Room() float64 { return min(s.Limit, cmp.Or(s.Growth, s.Limit)) - s.Waiting }

// Window follows one lane's entries until the final watermark has passed them. Its zero value is ready.
type Window struct {
	// worked is a clock that stands still while only a leader is missing, since that time says nothing of the capacity.
	worked, now protocol.Stamp
	hold        Hold
	bare        bool // the quorum has no operator to spare

	listed, marked, final float64           // since the start
	waiting               fifo.Queue[tally] // listed, at each Mark that added any. The lane's room bounds it.

	proven float64 // the part of final that counts towards the rate
	// The rate is the lower of two, so it falls quickly in a stall, and one large block does not raise it.
	brief, long recent
	peak        float64 // of brief
	pulse       float64 // the deepest backlog that was final in time, less what the mean rate explains. It fades as peak does.

	watermark protocol.Stamp
	block     protocol.Stamp // when that came
	usual     protocol.Stamp // see drift. It is zero until something has become final.
	wary      protocol.Stamp // how long it will take Least to double maxDoublings times
	paused    protocol.Stamp // how much of a wait for a leader may still be being worked off
	straggled protocol.Stamp // a Straggler that has caught up is no faster, and counts for as long as it trailed
}

type tally struct {
	at, worked protocol.Stamp
	cost       float64
	depth      float64 // all that waited then
}

// List adds an entry.
func (w *Window) List(cost float64) { w.listed += cost }

// Mark stamps what has been listed since the last call.
func (w *Window) Mark(now protocol.Stamp) {
	if w.listed > w.marked {
		w.marked = w.listed
		w.waiting.Push(tally{now, w.worked, w.listed, w.listed - w.final})
	}
}

// Tick takes the time, what the next block waits for, and whether f operators are out.
func (w *Window) Tick(now protocol.Stamp, hold Hold, bare bool) {
	elapsed := max(now-cmp.Or(w.now, now), 0)
	if w.now, w.hold, w.bare = now, hold, bare; hold == Leader && now-w.block > blockGap && w.waiting.Len() > 0 {
		w.paused = min(w.paused+elapsed, span)
		return
	}
	w.paused = max(w.paused-elapsed/catchUp, 0)
	w.worked, w.wary = w.worked+elapsed, max(w.wary-elapsed, 0)
	if hold == Straggler {
		w.straggled = min(w.straggled+elapsed, span)
	} else {
		w.straggled = max(w.straggled-elapsed, 0)
	}
	if w.usual > 0 {
		w.usual += elapsed / drift
	}
	w.brief.forget(w.worked - protocol.Second)
	w.long.forget(w.worked - span)
	kept := float64(peakMemory) / float64(peakMemory+elapsed)
	w.peak, w.pulse = max(w.peak*kept, w.proven-w.brief.before), w.pulse*kept
	if oldest := w.waiting.First(); oldest != nil && w.worked-oldest.worked > min(cmp.Or(w.usual, protocol.Second)+slack, span) {
		w.wary = maxDoublings * protocol.Second
	}
}

// Pass takes the final watermark. What took longer than span counts for that much less, or one
// block that ends a long wait would make room for another such wait.
func (w *Window) Pass(watermark, now protocol.Stamp) {
	if watermark <= w.watermark {
		return
	}
	w.watermark = watermark
	if oldest := w.waiting.First(); oldest != nil && oldest.at <= watermark {
		w.usual = min(cmp.Or(w.usual, span), max(w.worked-oldest.worked, 1))
	}
	for w.block = now; w.waiting.First() != nil && w.waiting.First().at <= watermark; {
		t := w.waiting.Pop()
		w.proven += (t.cost - w.final) * float64(span) / float64(max(w.worked-t.worked, span))
		w.final = t.cost
		if waited := w.worked - t.worked; waited <= w.usual+slack {
			w.pulse = max(w.pulse, t.depth-w.mean()*waited.Duration().Seconds())
		}
	}
	w.brief.Push(tally{at: now, worked: w.worked, cost: w.proven})
	w.long.Push(tally{at: now, worked: w.worked, cost: w.proven})
}

// Oldest returns the stamp of the first entry that waits, or zero.
func (w *Window) Oldest() protocol.Stamp {
	if w.waiting.Len() == 0 {
		return 0
	}
	return w.waiting.First().at
}

// HasRoom reports whether the lane may list what the order does not need yet. Growth is only for the doors:
// what one has admitted is ordered anyway, and a late relay would cost it another round.
func (w *Window) HasRoom() bool {
	s := w.State()
	return s.Waiting < s.Limit
}

// Shallow reports whether less waits than became final in the last second.
func (w *Window) Shallow() bool { return w.listed-w.final < w.proven-w.brief.before }

func (w *Window) mean() float64 { return (w.proven - w.long.before) / span.Duration().Seconds() }

// State returns the present one.
func (w *Window) State() State {
	mean := w.mean()
	rate := min(w.proven-w.brief.before, mean)
	least, earned := Least<<(maxDoublings-(w.wary+protocol.Second-1)/protocol.Second), rate*span.Duration().Seconds()
	if w.hold == Straggler || w.straggled > 0 {
		// A long wait is mostly its queue by now, and must not be doubled.
		wait := max(min(2*w.usual, 2*slack), w.usual) + slack
		least, earned = Least, min(earned, rate*wait.Duration().Seconds())
	}
	s := State{Waiting: w.listed - w.final, Limit: float64(least) + earned, Rate: rate, Mean: mean}
	if oldest := w.waiting.First(); oldest != nil {
		s.Late = w.worked - oldest.worked - w.usual
	}
	if w.bare {
		s.Growth, s.Pace = w.growth()
	}
	return s
}

// growth lets the load grow by about half in one usual wait. If any one operator can hold up the order, nobody knows of its slowdown for about
// that long, and all that is listed meanwhile must be ordered at its pace. A steady load outlasts a change of leader.
func (w *Window) growth() (limit, pace float64) {
	wait := w.usual + max(w.usual, slack)/2
	if oldest := w.waiting.First(); oldest != nil {
		wait = max(wait, min(wait+w.paused, w.now-oldest.at+blockGap))
	}
	limit = max(w.peak*wait.Duration().Seconds(), w.pulse*3/2+w.mean()*w.usual.Duration().Seconds(), firstBurst)
	return limit, limit / max(w.usual, blockGap).Duration().Seconds()
}

// recent has Window.proven at each of the last few blocks, and before them.
type recent struct {
	fifo.Queue[tally]
	before float64
}

func (r *recent) forget(until protocol.Stamp) {
	for r.First() != nil && r.First().worked < until {
		r.before = r.Pop().cost
	}
}
