package replica

import (
	"slices"

	"tidewater/internal/core/standing"
	"tidewater/internal/net/budget"
	"tidewater/protocol"
)

// strainedBlocks is how many blocks wait for the order when it is not keeping up.
const strainedBlocks = 2

type breaks [protocol.MaxOperators]budget.Meter

// breakRate bounds the breaks in frames that one lane may make beyond the others. Any f lanes share
// 50,000 a second, which add a third to the order's work in a burst.
func (r *Replica) breakRate() budget.Rate {
	perSecond := 50_000 / max(r.Genesis.F(), 3)
	return budget.Rate{PerSecond: perSecond, Burst: perSecond}
}

// chargeBreaks puts out the lanes that overload the order by breaking up frames: one such lane triples
// its work. Clients can make an honest lane do that, by framing what they send it otherwise. So
// nothing is charged while the order keeps up, nor for what more than f lanes do.
func (r *Replica) chargeBreaks(breaks []int, watermark protocol.Stamp, waiting int) {
	if breaks == nil || waiting < strainedBlocks {
		return
	}
	now := watermark.Duration() // or an operator that catches up would find every rate too high
	usual := slices.Sorted(slices.Values(breaks))[len(breaks)-1-r.Genesis.F()]
	for lane, count := range breaks {
		if excess := count - 2*usual; excess > 0 && lane != r.Self {
			if r.breaks[lane].Fine(r.breakRate(), now, excess); !r.breaks[lane].Left(now) {
				r.putOut(lane, standing.Burdened, "it breaks up frames, and the order cannot keep up")
			}
		}
	}
}
