package replica

import (
	"cmp"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/rules"
	"tidewater/protocol"
)

// Every lane seals as its frontier passes a multiple of the tick, and the leader proposes as the watermark
// does. So a block waits for no lane's timer, nor for its own. Only speed rests on the clocks' agreeing.
// See journal/aligned-ticks.md.

// A network that has listed nothing for idleAfter spares disks and processors: see period and Dozing.
const idleAfter = 2 * time.Second

func (c *common) tick() protocol.Stamp {
	return rules.Rules{CapsTick: c.edition.sawCapped || !c.edition.sawUncapped}.Tick(c.seat.committee.Params.Tick)
}

func (c *common) idle() bool { return c.now.Since-c.lastWork > idleAfter }

func (c *common) idlePeriod() protocol.Stamp {
	return c.finalRules.LongestStep(c.tick())
}

// period returns the time from one segment, or block, to the next.
func (c *common) period() protocol.Stamp {
	if c.idle() {
		return c.idlePeriod()
	}
	return c.tick()
}

// rest returns how much longer than a tick healthy peers may be silent. The news of work takes time to reach them.
func (r *Replica) rest() time.Duration {
	period := r.idlePeriod()
	if r.idle() {
		r.restUntil = r.now.Since + 2*period.Duration()
	}
	if r.now.Since >= r.restUntil {
		return 0
	}
	return (period - r.tick()).Duration()
}

// sameTick reports whether no multiple of the period lies between two times.
func (c *common) sameTick(a, b protocol.Stamp) bool { return a/c.period() == b/c.period() }

// sealTime is the time by which the own lane seals: its frontier, unless a door holds that back by over two ticks.
// A segment that stopped short of a multiple would leave that to the next, a whole tick later.
func (c *common) sealTime() protocol.Stamp {
	return max(c.now.Clock, c.now.trueClock()-min(2*c.tick(), maxSealDelay))
}

// maxSealDelay bounds how much later than usual peers hear from a lane whose door has hung.
const maxSealDelay = 50 * protocol.Millisecond

// Dozing reports whether the replica has nothing to do but keep time. Its ticks are then
// far apart, so a Pass should follow any client's frame.
func (r *Replica) Dozing() bool {
	return r.idle() && r.state == InStep && !r.exchange.hasWaiting()
}

// NextTick returns when, by the steered clock, Tick is next needed. Any Pass may bring that forward.
func (r *Replica) NextTick() protocol.Stamp {
	step := r.tick() / 2
	if r.Dozing() {
		step = r.period() / 2
	}
	now := r.now.trueClock()
	next := now - now%step + step
	if r.lead.until > now {
		return min(next, r.lead.until)
	}
	return next
}

// AwaitsDoors reports whether the own lane is due to seal, and waits for the frames
// that were read over age ago. A Pass should then follow as soon as the doors let the frontier go so much further.
func (r *Replica) AwaitsDoors() (age, further time.Duration, awaits bool) {
	now, period := r.now.trueClock(), r.period()
	return (now % period).Duration(), (period - r.now.Clock%period).Duration(), !r.sameTick(now, r.sealTime())
}

// lead is the timing of this operator's proposals.
type lead struct {
	proposed time.Duration
	// until is when the next block stops waiting for lanes. It is zero before that block is due.
	until protocol.Stamp
}

// blockDue reports whether the leader may propose a block with this watermark. One that is still in
// its parent's tick waits for another period. In a backlog it does not, since a full cut may reach no further.
func (r *Replica) blockDue(parent, watermark protocol.Stamp) bool {
	patience := 2 * r.period()
	if r.lanes.Supported()-parent > patience {
		patience = r.tick()
	}
	return watermark > parent && !r.sameTick(parent, watermark) || r.now.Since-r.lead.proposed >= patience.Duration()
}

// awaitsLanes reports whether a block that is due should wait for a lane that is about to report the same tick, to judge
// by when it last did. Otherwise the order would never see over n-f lanes in time. No lane can hold it for over a quarter tick.
func (r *Replica) awaitsLanes(b *consensus.Block) bool {
	now, period, grace := r.now.trueClock(), r.period(), r.tick()/4
	r.lead.until = cmp.Or(r.lead.until, now+grace)
	if now >= r.lead.until {
		return false
	}
	previous := b.Watermark() - period
	for lane, tip := range b.Cut {
		expected := now - protocol.SpanOf(r.lanes.Silent(lane)) + period
		coming := tip.Frontier == r.lanes.Frontier(lane) && now-grace < expected && expected < r.lead.until
		if (coming || lane == r.Self) && tip.Height > 0 && r.sameTick(tip.Frontier, previous) {
			return true
		}
	}
	return false
}
