package follower

import (
	"cmp"
	"sync"
	"time"

	"tidewater/protocol"
)

// copyMemory is how long an ID is counted at least. It is forgotten in twice that, which
// is sooner than a client sends it again.
const copyMemory = 500 * time.Millisecond

// copies counts how often each ID has come lately. Admission bounds their number.
type copies struct {
	mu         sync.Mutex
	period     time.Duration // the number of the present one
	fresh, old map[protocol.ID]tally
}

// tally is what became of an ID's copies in one period.
type tally struct {
	count   int
	refusal protocol.Code // the last, or zero
}

// count adds a copy, and returns how many there have been.
func (c *copies) count(id protocol.ID, now time.Duration) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if period := now / copyMemory; period > c.period || c.fresh == nil {
		if c.fresh, c.old = map[protocol.ID]tally{}, c.fresh; period > c.period+1 {
			c.old = nil
		}
		c.period = period
	}
	t := c.fresh[id]
	t.count++
	c.fresh[id] = t
	return t.count + c.old[id].count
}

// refuse notes the refusals of IDs that are still counted. A final one becomes busy, since
// copies with one ID may differ in their signatures.
func (c *copies) refuse(refusals []protocol.Refusal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, refusal := range refusals {
		if refusal.Code.Final() {
			refusal.Code = protocol.CodeBusy
		}
		for _, tallies := range []map[protocol.ID]tally{c.fresh, c.old} {
			if t, counted := tallies[refusal.ID]; counted {
				tallies[refusal.ID] = tally{t.count, refusal.Code}
			}
		}
	}
}

// refusal returns the last refusal of a copy, or zero.
func (c *copies) refusal(id protocol.ID) protocol.Code {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.fresh[id].refusal, c.old[id].refusal)
}
