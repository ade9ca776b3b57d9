package client

import (
	"time"

	"tidewater/protocol"
)

const (
	// minJump is the least move of the wall clock that counts as a jump.
	minJump = 100 * time.Millisecond
	// jumpPatience is how long a call waits to hear the nodes' clocks after this machine's has jumped.
	jumpPatience = time.Second
)

// settleJump asks the operators for the time if the wall clock has jumped
// against the monotonic clock. After a sleep the wall clock is right. After the
// wall clock was set, the monotonic clock is right. Only the operators can tell
// which happened, and they send an idle client nothing. If none answers, the
// client trusts the wall clock, because a sleep has probably killed the
// connections.
func (c *Client) settleJump() {
	began := time.Now()
	jumps := began.Round(0).Sub(c.began) - began.Sub(c.began)
	unsettled := func() bool { return (jumps - time.Duration(c.jumps.Load())).Abs() > minJump }
	if !unsettled() {
		return
	}
	for unsettled() && c.askTheTime(began) && time.Since(began) < jumpPatience && c.ctx.Err() == nil {
		sleep(c.ctx, 2*time.Millisecond)
	}
	c.locked(func(time.Time) {
		if unsettled() {
			c.sender.Jumped(jumps-time.Duration(c.jumps.Swap(int64(jumps))), began)
		}
	})
}

// askTheTime probes the nodes whose last Head came before a given time, and reports whether to wait for them.
func (c *Client) askTheTime(since time.Time) bool {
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
