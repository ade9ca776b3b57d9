package client

import (
	"time"

	"tidewater/client/sender"
	"tidewater/protocol"
)

// jumpPatience is how long a call waits to hear the operators' clocks after this machine's has jumped.
const jumpPatience = time.Second

// settleJump asks the operators for the time if the wall clock has jumped
// against the monotonic clock. After a sleep the wall clock is right. After the
// wall clock was set, the monotonic clock is right. Only the operators can tell
// which happened, and they send an idle client nothing. If too few answer, the
// client trusts the wall clock, because a sleep has probably killed the
// connections.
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

// SetClock gives the operators' time to a client that uses relays. The client
// then sets expiries and times out by that clock instead of this machine's.
// Without relays it does nothing.
func (c *Client) SetClock(now protocol.Stamp) {
	if len(c.config.Relays) > 0 {
		c.sender.SetClock(now, time.Now())
	}
}
