// Package backlog measures what a lane has listed and is not final yet. That is admission's one signal of trouble.
//
// Amounts are weights of calls: see advice.Weigh.
package backlog

import (
	"time"

	"tidewater/internal/fifo"
	"tidewater/protocol"
)

const (
	// Least is the weight that may always wait.
	Least = 2500
	// span is the time over which the rate is measured.
	span = 2 * protocol.Second / 5
	// A gap between blocks is a stall, and says nothing of the capacity, if it is over leastGap and over gapTimes those of about the last gapMemory.
	leastGap  = protocol.Second / 10
	gapTimes  = 3
	gapMemory = 2 * protocol.Second
	// A lane is full once an entry has waited for patience, and more waits than becomes final in depth.
	patience = time.Second
	depth    = 5 * time.Second / 2
)

// State is a look at a Window.
type State struct {
	// Waiting is the weight that is not final, and Units the frames and bundles that have it.
	Waiting float64
	Units   int
	// Final is the weight that has become final since the start.
	Final float64
	// Rate is what has lately become final in a second. It leaves stalls out.
	Rate float64
	// Wait is the age of the oldest entry that waits, and Took what the last to become final needed.
	Wait, Took time.Duration
	// Stalled says that entries wait, and that the next block is overdue.
	Stalled bool
	// The lane adds this.
	Forwards Forwards
}

// Forwards is a lane's part in the calls that clients send to one operator only.
type Forwards struct {
	// Own is the weight that its clients have forwarded since the start, and Relayed what it has taken from other lanes.
	Own, Relayed float64
	// Waiting is the part of Own that is not output or dead yet. The lane takes no more once that is at Bound.
	Waiting, Bound float64
	// Passed is the part of Waiting that the watermark has passed, and Overdue what it has passed by more than a relay takes.
	Passed, Overdue float64
	// Lanes is how many the network has.
	Lanes int
}

// Window follows one lane's entries until the final watermark has passed them. Its zero value is ready.
type Window struct {
	listed, marked, final tally
	waiting               fifo.Queue[tally] // listed, at each Mark that added any. The lane's room bounds it.

	now, block protocol.Stamp // the last look, and when an entry last became final
	lately     float64        // the weight that has become final, which fades over a second
	took       protocol.Stamp
	gap        protocol.Stamp // the longest between blocks of late, without stalls
	// worked is a clock that moves at each block, but not for stalls. recent has final by that clock, for about span.
	worked protocol.Stamp
	recent fifo.Queue[tally]
	before tally
}

// tally counts from the start.
type tally struct {
	at     protocol.Stamp
	weight float64
	units  int
}

// List adds entries.
func (w *Window) List(weight float64, units int) {
	w.listed.weight, w.listed.units = w.listed.weight+weight, w.listed.units+units
}

// Listed returns the weight of all entries since the start.
func (w *Window) Listed() float64 { return w.listed.weight }

// Mark stamps what has been listed since the last call.
func (w *Window) Mark(now protocol.Stamp) {
	if w.listed.units > w.marked.units {
		w.marked, w.marked.at = w.listed, now
		w.waiting.Push(w.marked)
	}
}

// Pass takes the final watermark, and the time.
func (w *Window) Pass(watermark, now protocol.Stamp) {
	w.now, w.lately = now, w.lately/(1+max(now-w.now, 0).Duration().Seconds())
	if oldest := w.waiting.First(); oldest == nil || oldest.at > watermark {
		return
	}
	for w.waiting.First() != nil && w.waiting.First().at <= watermark {
		w.lately += w.waiting.First().weight - w.final.weight
		w.final = w.waiting.Pop()
	}
	gap := min(max(now-w.block, 0), w.longestGap())
	w.worked, w.gap = w.worked+gap, max(gap, w.gap-w.gap*min(gap, gapMemory)/gapMemory)
	w.block, w.took = now, max(now-w.final.at, 1)
	w.recent.Push(tally{at: w.worked, weight: w.final.weight})
	for w.recent.First().at <= w.worked-span {
		w.before = w.recent.Pop()
	}
}

func (w *Window) longestGap() protocol.Stamp {
	return min(max(gapTimes*w.gap, leastGap), protocol.MaxLag)
}

// HasRoom reports whether the lane may list what the order does not need yet.
func (w *Window) HasRoom() bool {
	s := w.State()
	return s.Wait < patience || s.Waiting < Least+s.Rate*depth.Seconds()
}

// Shallow reports whether less waits than became final in about the last second.
func (w *Window) Shallow() bool { return w.listed.weight-w.final.weight < w.lately }

// State returns the present one.
func (w *Window) State() State {
	s := State{Waiting: w.listed.weight - w.final.weight, Units: w.listed.units - w.final.units, Final: w.final.weight, Took: w.took.Duration(),
		Rate: (w.final.weight - w.before.weight) / max(w.worked-w.before.at, span).Duration().Seconds()}
	if oldest := w.waiting.First(); oldest != nil {
		s.Wait, s.Stalled = max(w.now-oldest.at, 0).Duration(), w.now-w.block > w.longestGap()
	}
	return s
}
