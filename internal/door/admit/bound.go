package admit

import (
	"os"
	"strconv"
	"time"

	"tidewater/internal/core/backlog"
)

var xp, _ = strconv.ParseFloat(os.Getenv("XP"), 64)

const (
	// fullAge is the age at which a backlog may grow no more. It leaves time for clients to hear of that before the doors shut.
	fullAge = MaxLag - 350*time.Millisecond
	// outflowTime is the seconds over which what leaves the backlog is averaged.
	outflowTime = 0.7
	// A limit takes settled to show in the backlog.
	settled = time.Second
)

// bound keeps a backlog that has reached fullAge from growing, whatever the governor takes the capacity to be.
//
// The governor leaves stalls out, and would leave a long one to the shut doors. Clients would then go on signing. Each such call
// leaves a hole in its chain, and the operator that all wait for must read it. See journal/a-bound-through-stalls.md.
type bound struct {
	outflow float64 // the final rate, stalls and all
	final   float64 // backlog.State.Final at the last look
	// limited is for how long clients had been held back when the backlog was last short of fullAge.
	left    time.Duration
	limited time.Duration
}

// step returns the most that may be admitted. sheds says that the agreed level does.
func (b *bound) step(elapsed time.Duration, w backlog.State, lag, excused time.Duration, sheds bool) float64 {
	dt := elapsed.Seconds()
	follow(&b.outflow, (w.Final-b.final)/dt, dt, outflowTime)
	b.final = w.Final
	if w.Final > 0 {
		w.Wait = lag + excused
	}
	if b.left -= elapsed; w.Wait-excused > MaxLag {
		b.left = 2500 * time.Millisecond
	}
	switch full := w.Wait-excused > fullAge; {
	case os.Getenv("XA") != "" && b.left > 0 && w.Gap > 250*time.Millisecond:
		return minRate
	case full && b.limited < settled: // it came at the clients' full rate, and will take longer to leave than its age shows
		return minRate
	case full:
		return max(b.outflow, minRate)
	case sheds:
		b.limited += elapsed
	default:
		b.limited = 0
	}
	return unlimited
}
