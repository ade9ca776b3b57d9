package client

import (
	"time"

	"tidewater/protocol"
)

// Now returns the operators' time, by which the client sets expiries. A reader can tell from it how old its last entry or certificate is.
func (c *Client) Now() protocol.Stamp {
	c.settleJump()
	return c.sender.Clock(time.Now())
}
