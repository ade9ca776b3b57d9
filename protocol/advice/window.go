package advice

import (
	"math"
	"time"
)

const (
	// WindowFloor is how many calls a client may always have open.
	WindowFloor = 64
	// lagLimit and two ticks are how much longer than usual a receipt may take. The deaths of
	// f operators can add 300 ms, and that is no overload.
	lagLimit = 500 * time.Millisecond
)

// Window bounds a client's open calls in an overload, to as many as lately got receipts in one
// horizon: its usual wait and a limit on lag. More would only wait in some queue, or be refused.
//
// It holds nothing back until operators say busy, or calls have been too many for two horizons and the
// oldest is late. So bursts, distance and short stalls cost nothing. journal/client-window.md has the measurements.
//
// Times are on one monotonic clock. A Window is for one goroutine at a time.
type Window struct {
	lag   time.Duration
	usual time.Duration // the shortest recent wait
	// least is the shortest wait since sampled.
	least, sampled time.Duration

	rate     float64       // receipts a second
	answered time.Duration // when the last receipt or busy came

	engaged bool
	// When there was last room for a call, when there was none, and when the network last showed a queue.
	roomy, full, queued time.Duration
}

// NewWindow returns a window for a network with the given tick.
func NewWindow(now, tick time.Duration) Window {
	lag := lagLimit + 2*tick
	return Window{lag: lag, usual: 2 * lag, least: math.MaxInt64, sampled: now, answered: now, roomy: now}
}

// Horizon is the wait beyond which a call is late.
func (w *Window) Horizon() time.Duration { return w.usual + w.lag }

// Admit reports whether to send a frame, while open calls await an outcome and the oldest has waited so long.
func (w *Window) Admit(now time.Duration, open int, oldest time.Duration) bool {
	horizon := w.Horizon()
	if oldest > w.usual+w.lag/2 {
		w.queued = now
	}
	if now-min(w.full, w.queued) > horizon {
		w.engaged = false
	}
	if float64(open) < max(w.rate*horizon.Seconds(), WindowFloor) {
		w.roomy = now
		return true
	}
	w.full = now
	if oldest > horizon && now-w.roomy > 2*horizon {
		w.engaged = true
	}
	return !w.engaged
}

// Receipts notes that count calls got their receipts, the quickest after wait.
func (w *Window) Receipts(now time.Duration, count int, wait time.Duration) {
	w.count(now, count)
	w.least, w.usual = min(w.least, wait), min(w.usual, wait)
	if now-w.sampled < 4*w.Horizon() {
		return
	}
	// An engaged window keeps waits near the horizon, which must not pass for usual. If all are
	// beyond it, holding back has not helped: the way has grown longer.
	if !w.engaged || w.least > w.Horizon() {
		w.usual = w.least
	}
	w.least, w.sampled = math.MaxInt64, now
}

// Busy notes that more operators than can lie refused a call as busy.
func (w *Window) Busy(now time.Duration) {
	w.count(now, 0)
	w.engaged, w.full, w.queued = true, now, now
}

// count averages the receipts over about a horizon. A long silence counts as a short one: it shows a
// stall or an idle client, and not what the network carries.
func (w *Window) count(now time.Duration, receipts int) {
	memory := w.Horizon().Seconds()
	w.rate = w.rate*math.Exp(-min(now-w.answered, w.lag/2).Seconds()/memory) + float64(receipts)/memory
	w.answered = now
}
