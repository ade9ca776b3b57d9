package replica

import "time"

// backlog is Replica.Backlog.
func (ex *execution) backlog() time.Duration {
	c := &ex.chain
	oldest := c.sealed
	if c.sealed == c.sealing {
		oldest = c.ordered
	}
	if oldest >= c.ordering || c.steps[oldest].foreseen {
		return 0
	}
	return max(ex.now.Clock-c.steps[oldest].certifiedAt, 0).Duration()
}

// waitingToExecute is how long the oldest unpublished block has been final.
func (ex *execution) waitingToExecute() time.Duration {
	if c := &ex.chain; c.published < len(c.steps) && c.steps[c.published].final {
		return ex.now.Since - c.steps[c.published].finalAt
	}
	return 0
}
