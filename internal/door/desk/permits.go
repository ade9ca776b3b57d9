package desk

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/spare"
	"tidewater/internal/tune"
)

const (
	// keptIdle is the share of the processors that work which can wait leaves idle, so that a trader's need not queue for one.
	keptIdle = 1.0 / 8
	// While the processors are crowded, each kind of reading gets crowdedShare of them. Work that
	// can wait has that at least, but only refusingShare while traders are being refused.
	crowdedShare, refusingShare = 1.0 / 8, 1.0 / 32
	// sortingCores is the most that an operator's sections get while the processors are crowded.
	sortingCores = 0.5
	// A look that comes lateLook off its time has had to wait for a processor.
	lateLook = 2 * time.Millisecond
)

// crowding tells whether reading the archive would take processors from traders.
type crowding struct {
	real       bool        // a simulation has no processors to crowd
	trading    atomic.Bool // a frame has come since the last look
	crowded    atomic.Bool
	overloaded atomic.Bool // traders are being refused, too
	idle       spare.Idle
	// traders says that clients have sent within a second.
	traders atomic.Bool

	busy         float64 // the share of the processors in use, lately
	last, traded time.Duration
	lateness     time.Duration // of recent looks, which shows other processes' load too
}

func (c *crowding) observe(now time.Duration, busy float64, shedding bool) {
	const full = 1 - keptIdle/2
	c.lateness += (min((now-c.last-admit.Interval).Abs(), 4*lateLook) - c.lateness) / 8
	c.busy += (min(busy, 1) - c.busy) / 4
	c.last = now
	if c.trading.Swap(false) {
		c.traded = now
	}
	trading := c.real && c.traded > 0 && now-c.traded < time.Second
	c.crowded.Store(trading && (shedding || c.lateness > lateLook || c.busy > full))
	c.overloaded.Store(trading && shedding)
	c.traders.Store(trading)
}

// ample reports whether the processors could do all their present work twice.
func (c *crowding) ample() bool { return c.busy < 0.5 && c.lateness <= lateLook }

// Crowded reports whether work that can wait would take processors from traders.
func (d *Desk) Crowded() bool { return d.crowding.crowded.Load() }

// Permits returns a function that waits for leave to do a new kind of reading, which so many callers may do at once.
func (d *Desk) Permits(slots int) func(ctx context.Context, address uint32) (end func(), _ error) {
	return d.crowding.spareTurns(slots).Await
}

// SpareTurns returns turns for a new kind of work that can wait, which may take all the cores that trading leaves.
// perCore is how many turns it takes to keep a core busy.
func (d *Desk) SpareTurns(perCore int) *spare.Turns {
	return spare.NewTurns(1, perCore*tune.Cores(), d.crowding.spareShare)
}

// promptTurns are for reading that traders wait for.
func (c *crowding) promptTurns(slots int) *spare.Turns {
	return spare.NewTurns(slots, slots, func(float64) float64 {
		if c.crowded.Load() {
			return crowdedShare * float64(tune.Cores())
		}
		return math.Inf(1)
	})
}

// spareTurns are for so many readers of the past.
func (c *crowding) spareTurns(slots int) *spare.Turns {
	return spare.NewTurns(slots, slots, c.spareShare)
}

func (c *crowding) spareShare(used float64) float64 {
	if !c.traders.Load() {
		return math.Inf(1)
	}
	return c.shareOf(float64(tune.Cores()), used+c.idle.Cores())
}

// shareOf takes the cores that there are, and those that would be idle without the work in question.
func (c *crowding) shareOf(cores, left float64) float64 {
	if c.overloaded.Load() {
		return refusingShare * cores
	}
	return max(left-keptIdle*cores, crowdedShare*cores)
}

// sortingShare is for all that an operator sorts, which one stranger can ask of every operator at once.
func (c *crowding) sortingShare(used float64) float64 {
	if c.crowded.Load() {
		return min(c.shareOf(float64(tune.Cores()), 0), sortingCores)
	}
	return c.spareShare(used)
}
