package replica

import "time"

// Backlog returns how long ago the oldest block that is now being ordered or
// sealed was certified, or zero if there is none. A block that waits for a peer
// does not count. Call it from an Event.
func (r *Replica) Backlog() time.Duration {
	c := &r.chain
	oldest := c.sealed
	if c.sealed == c.sealing {
		oldest = c.ordered
	}
	if oldest >= c.ordering {
		return 0
	}
	return max(r.now.Clock-c.steps[oldest].certifiedAt, 0).Duration()
}
