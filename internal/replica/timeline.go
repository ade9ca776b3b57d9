package replica

import (
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/protocol"
)

// Milestone is a point that a block's watermark passes on its way to the feed.
type Milestone int

// The milestones, in their usual order.
const (
	Reported  Milestone = iota // the own lane has sealed that far
	Held                       // n-f lanes are held that far, with all that they name
	Proposed                   // a leader's block for it has come
	Voted                      // the block was found valid
	Certified                  // a quorum has voted for it
	Executed                   // it is ordered and sealed
	Published                  // it is final, and on its way to the archive

	Milestones = 7 // how many there are
)

// timelineTicks is how far back a timeline goes.
const timelineTicks = 512

// timeline remembers when each milestone reached each tick. It is only for monitoring.
type timeline [Milestones]struct {
	last protocol.Stamp // in ticks
	at   [timelineTicks]protocol.Stamp
}

// reach notes that a milestone has come as far as a time.
func (c *common) reach(m Milestone, upTo protocol.Stamp) {
	t, last := &c.timeline[m], max(upTo, 0)/c.tick()
	for tick := max(t.last, last-timelineTicks) + 1; tick <= last; tick++ {
		t.at[tick%timelineTicks] = c.now.trueClock()
	}
	t.last = last
}

func (c *common) noteProposal(b *consensus.Block, verdict consensus.Verdict) {
	watermark := b.Watermark()
	if c.reach(Proposed, watermark); verdict == consensus.Valid {
		c.reach(Voted, watermark)
	}
}

// waitsOf returns how long after a watermark each milestone passed it. One that has not counts as reached with the next.
func (c *common) waitsOf(watermark protocol.Stamp) (waits [Milestones]time.Duration) {
	at, tick := c.now.trueClock(), watermark/c.tick()
	for m := Milestones - 1; m >= 0; m-- {
		if t := &c.timeline[m]; tick <= t.last && t.last-tick < timelineTicks {
			at = t.at[tick%timelineTicks]
		}
		waits[m] = max(at-watermark, 0).Duration()
	}
	return waits
}
