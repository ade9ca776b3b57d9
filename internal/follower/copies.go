package follower

import (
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
	fresh, old map[protocol.ID]int
}

// count adds a copy, and returns how many there have been.
func (c *copies) count(id protocol.ID, now time.Duration) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if period := now / copyMemory; period > c.period || c.fresh == nil {
		if c.fresh, c.old = map[protocol.ID]int{}, c.fresh; period > c.period+1 {
			c.old = nil
		}
		c.period = period
	}
	c.fresh[id]++
	return c.fresh[id] + c.old[id]
}
