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
	// A client is to blame if it offers more than usual, or gets over manyRefusals for each receipt.
	manyRefusals = 0.25
)

// Window bounds a client's open calls of format 1 in an overload, to as many as lately got receipts in one
// horizon: its usual wait and a limit on lag. More would only wait in some queue, or be refused.
//
// That holds while operators say busy and the client is to blame. Any other has room for two horizons, and loses nothing
// until its calls have been too many for one and the oldest has waited for two. So bursts, distance and short
// stalls cost nothing, and a flood from clients with no window starves no other.
// journal/client-window.md has the measurements.
//
// Times are on one monotonic clock. A Window is for one goroutine at a time.
type Window struct {
	lag   time.Duration
	usual time.Duration // the shortest recent wait
	// least is the shortest wait since sampled.
	least, sampled time.Duration
	receipted      time.Duration // when the last receipt came

	offer         offer
	rate, refused float64       // receipts a second, and refusals as busy
	answered      time.Duration // when the last receipt or busy came

	// overloaded is set when operators say busy, and stalled when calls are long overdue. Both last while there is a queue and no room.
	overloaded, stalled bool
	// When there was last room for a call, when there was none, and when the network last showed a queue.
	roomy, full, queued time.Duration
}

// NewWindow returns a window for a network with the given tick.
func NewWindow(now, tick time.Duration) Window {
	w := Window{least: math.MaxInt64, sampled: now, receipted: now, answered: now, roomy: now, offer: offer{at: now}}
	w.SetTick(tick)
	w.usual = 2 * w.lag
	return w
}

// SetTick gives the network's tick, which a handover can change.
func (w *Window) SetTick(tick time.Duration) { w.lag = lagLimit + 2*tick }

// horizon is the wait beyond which a call is late.
func (w *Window) horizon() time.Duration { return w.usual + w.lag }

// Overloaded reports whether operators have lately said busy, and the window has been full since.
func (w *Window) Overloaded() bool { return w.overloaded }

func (w *Window) blamed() bool {
	return w.overloaded && (w.offer.surging() || w.refused > manyRefusals*w.rate)
}

// reach is the wait for which the window has room.
func (w *Window) reach() time.Duration {
	if w.blamed() {
		return w.horizon()
	}
	return 2 * w.horizon()
}

// Admit reports whether to send a frame of so many calls, while open others await an outcome and the oldest has waited so long.
func (w *Window) Admit(now time.Duration, calls, open int, oldest time.Duration) bool {
	w.offer.add(now, calls, !w.overloaded)
	horizon := w.horizon()
	if oldest > w.usual+w.lag/2 {
		w.queued = now
	}
	if now-min(w.full, w.queued) > horizon {
		w.stalled, w.overloaded = false, false
	}
	if float64(open) < max(w.rate*w.reach().Seconds(), WindowFloor) {
		w.roomy = now
		return true
	}
	w.full = now
	if oldest > w.reach() && now-w.roomy > horizon {
		w.stalled = true
	}
	return !w.stalled && !w.blamed()
}

// Receipts notes that count calls got their receipts, the quickest after wait.
func (w *Window) Receipts(now time.Duration, count int, wait time.Duration) {
	// The first receipts after an outage are all late, and say nothing of the way. So they begin a sample, and end none.
	if now-w.receipted > 4*w.horizon() {
		w.sampled = now
	}
	w.receipted = now
	w.count(now, count, 0)
	w.least, w.usual = min(w.least, wait), min(w.usual, wait)
	if now-w.sampled < 4*w.horizon() {
		return
	}
	// A full window keeps waits near its reach, which must not pass for usual. If all are
	// beyond it, holding back has not helped: the way has grown longer.
	if !w.stalled && !w.overloaded || w.least > w.reach() {
		w.usual = w.least
	}
	w.least, w.sampled = math.MaxInt64, now
}

// Busy notes that more operators than can lie refused a call as busy.
func (w *Window) Busy(now time.Duration) {
	w.count(now, 0, 1)
	w.overloaded, w.full, w.queued = true, now, now
}

// count averages the answers over about a horizon. A long silence counts as a short one: it shows a
// stall or an idle client, and not what the network carries.
func (w *Window) count(now time.Duration, receipts, refusals int) {
	memory := w.horizon().Seconds()
	kept := math.Exp(-min(now-w.answered, w.lag/2).Seconds() / memory)
	w.rate, w.refused = w.rate*kept+float64(receipts)/memory, w.refused*kept+float64(refusals)/memory
	w.answered = now
}
