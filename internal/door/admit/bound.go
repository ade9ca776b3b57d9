package admit

import (
	"time"
)

const (
	// fullLag is the lag at which a backlog may grow no more. It leaves time for clients to hear of that before the doors shut.
	fullLag = MaxLag - 350*time.Millisecond
	// outflowTime is the seconds over which what leaves the backlog is averaged.
	outflowTime = 0.7
	// A limit takes settled to show in the backlog.
	settled = time.Second
	// After the doors have shut, the horizon is awaited for at most reopenTime, which outlasts the longest grace. It has come once it is within nearHorizon.
	reopenTime  = 2500 * time.Millisecond
	nearHorizon = 250 * time.Millisecond
)

// bound keeps a backlog that has reached fullLag from growing, whatever the governor takes the capacity to be.
//
// The governor leaves stalls out, and would leave a long one to the shut doors. Clients would then go on signing. Each such call
// leaves a hole in its chain, and the operator that all wait for must read it. See journal/a-bound-through-stalls.md.
type bound struct {
	outflow float64 // the final rate, stalls and all
	final   float64 // backlog.State.Final at the last look
	// limited is for how long clients had been held back when the backlog was last short of fullLag.
	limited   time.Duration
	reopening time.Duration // what is left of reopenTime
}

// step returns the most that may be admitted. sheds says that the agreed level does.
func (b *bound) step(elapsed time.Duration, load Load, sheds bool) float64 {
	w, dt := load.Window, elapsed.Seconds()
	if w.Final == 0 { // it has no lane, or has only just started
		return unlimited
	}
	follow(&b.outflow, (w.Final-b.final)/dt, dt, outflowTime)
	if b.final, b.reopening = w.Final, b.reopening-elapsed; load.Lag > MaxLag {
		b.reopening = reopenTime
	}
	most := unlimited
	if b.reopening > 0 && w.HorizonLag > nearHorizon { // chains go on from bundles that have expired, and all that they send waits at the gate
		most = max(w.GateRoom/reopenTime.Seconds(), minRate)
	}
	switch full := load.Lag > fullLag; {
	case full && b.limited < settled: // it came at the clients' full rate, and will take longer to leave than its age shows
		return minRate
	case full:
		return min(max(b.outflow, minRate), most)
	case sheds:
		b.limited += elapsed
	default:
		b.limited = 0
	}
	return most
}
