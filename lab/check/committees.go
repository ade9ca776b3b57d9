package check

import (
	"context"
	"fmt"

	"tidewater/lab/scene"
)

// readCommittees learns the handovers, by which all that follows is verified. A rotation that never took effect fails the run.
func (c *checker) readCommittees(ctx context.Context) error {
	for operator := range c.n {
		scene.Learn(ctx, c.run.Workload, c.genesis, operator)
	}
	for _, missed := range scene.Rotations(c.run.Workload)[c.genesis.Latest().Term():] {
		if missed.Start() < c.run.Workload.Duration() {
			c.report.Failures = append(c.report.Failures, fmt.Sprintf("the rotate_key at %v did not take effect", missed.Start()))
		}
	}
	for _, h := range c.genesis.Handovers() {
		result := h.Certificate.Result
		c.report.Notes = append(c.report.Notes, fmt.Sprintf("epoch %d began at %v, after %d positions", h.Committee.Epoch, brief(c.at(result.Time)), result.Size))
	}
	return nil
}
