package client

import (
	"context"
	"fmt"

	"tidewater/protocol"
)

// Clocks asks one node, by its place in Status, for operators' clocks that are signed over a nonce. It verifies none.
// The nonce may be passed on hops times. With none, an operator gives only its own clock.
func (c *Client) Clocks(ctx context.Context, node int, nonce protocol.Hash, hops int) ([]protocol.SignedClock, error) {
	if node < 0 || node >= len(c.links) {
		return nil, fmt.Errorf("there is no node %d", node)
	}
	var answer protocol.Clocks
	err := c.links[node].get(ctx, protocol.ClockCall(nonce, hops), &answer)
	return answer.Clocks, err
}
