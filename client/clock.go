package client

import (
	"time"

	"tidewater/client/sender"
	"tidewater/protocol"
)

// jumpPatience is how long a call waits to hear the operators' clocks after this machine's has jumped.
const jumpPatience = time.Second

// settleJump asks the operators for the time if the wall clock has jumped against the monotonic one. If the
// machine has slept, the wall clock is right, and if it was set, the other is. Only they can tell which, and an idle
// client hears nothing from them. If too few answer, the connections have most likely died in a sleep, and the wall clock stands.
func (c *Client) settleJump() {
	began := time.Now()
	jumps := began.Round(0).Sub(c.began) - began.Sub(c.began)
	unsettled := func() bool { return (jumps - time.Duration(c.jumps.Load())).Abs() > sender.MaxSkew }
	if len(c.config.Relays) > 0 || !unsettled() {
		return
	}
	for unsettled() && c.askTheTime(began) > c.genesis.F() && time.Since(began) < jumpPatience && c.ctx.Err() == nil {
		sleep(c.ctx, 2*time.Millisecond)
	}
	c.jumps.Store(int64(jumps))
}

// askTheTime probes the nodes whose last Head came before a given time, and counts them.
func (c *Client) askTheTime(since time.Time) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sender.AskTheTime(since, time.Now())
}

// SetClock tells a client with relays the operators' time, by which it signs and gives up from
// then on, in place of this machine's.
func (c *Client) SetClock(now protocol.Stamp) {
	if len(c.config.Relays) > 0 {
		c.sender.SetClock(now, time.Now())
	}
}
