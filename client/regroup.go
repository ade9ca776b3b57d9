package client

import "time"

// When a line comes back, its connections do so one by one. If the first got the backlog
// at once, it would see it early, and most operators would learn of it from their peers,
// which now and then swaps two transactions. So a client that has lost most operators
// writes to none until all but f are back and ready, or for regroupWait. Operators that are
// starting would refuse the first part of the backlog, and each a different part.
const regroupWait = time.Second

// regroup follows a change in the number of connections, or of those that are ready. It needs c.mu.
func (c *Client) regroup(change int, now time.Time) {
	c.connected += change
	f := c.genesis.F()
	switch {
	case c.config.Forward:
	case change > 0 && c.connected == 1:
		for _, l := range c.links {
			signal(l.redial)
		}
		c.holdWrites(now)
	case change != 0 && c.connected == 2*f && c.regrouped: // once, or liars could renew the wait by coming and going
		c.holdWrites(now)
	case !c.regrouped && c.ready() >= len(c.links)-f:
		c.heldUntil, c.regrouped = time.Time{}, true
		c.wakeLinks()
	}
}

func (c *Client) ready() (count int) {
	for _, l := range c.links {
		if l.up && l.head.Ready {
			count++
		}
	}
	return count
}

func (c *Client) holdWrites(now time.Time) {
	if len(c.links) > 1 {
		c.heldUntil, c.regrouped = now.Add(regroupWait), false
		time.AfterFunc(regroupWait, c.wakeLinks)
	}
}

func (c *Client) wakeLinks() {
	for _, l := range c.links {
		signal(l.wake)
	}
}
