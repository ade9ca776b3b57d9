package client

import (
	"context"
	"fmt"

	"tidewater/protocol"
)

// Clocks asks one node, by its place in Status, for operators' clocks that are signed over a nonce. It verifies none,
// but fetches the handovers that they need.
// The nonce may be passed on hops times. With none, an operator gives only its own clock.
func (c *Client) Clocks(ctx context.Context, node int, nonce protocol.Hash, hops int) ([]protocol.SignedClock, error) {
	if node < 0 || node >= len(c.links) {
		return nil, fmt.Errorf("there is no node %d", node)
	}
	var answer protocol.Clocks
	l := c.links[node]
	if err := l.get(ctx, protocol.ClockCall(nonce, hops), &answer); err != nil {
		return nil, err
	}
	var epoch uint64
	for _, clock := range answer.Clocks {
		epoch = max(epoch, clock.Epoch)
	}
	if lacks := func(latest *protocol.Genesis) bool { return latest.Epoch < epoch }; lacks(c.genesis.Latest()) {
		_ = l.fetchHandovers(ctx, l.lastWay(), lacks) // if this fails, so does Verify, for those clocks alone
	}
	return answer.Clocks, nil
}
