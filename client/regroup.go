package client

import "time"

// When a line comes back, its connections do so one by one. If the first got the backlog
// at once, it would see it early, and most operators would learn of it from their peers,
// which now and then swaps two transactions. So a client that has lost most operators
// writes to none until all but f are back and ready, or for regroupWait. Operators that are
// starting would refuse the first part of the backlog, and each a different part.
const regroupWait = time.Second

// maxHeld bounds the calls that wait out an outage, from the oldest to the newest. All clients
// come back at once, so whatever they have saved up is an overload, and new calls wait behind it.
// Operators that can be reached in an outage stop admitting after about as long.
const maxHeld = 2 * time.Second

// unsendable returns the error for a flight that no node has seen and none will, or nil. It needs c.mu.
func (c *Client) unsendable(f *flight, now time.Time) error {
	switch {
	case f.left:
	case f.lapsed(c.clock(now)):
		return errLapsed
	case (c.connected == 0 || now.Before(c.heldUntil)) && c.queue.newest.created.Sub(f.created) > maxHeld:
		return errOutage
	}
	return nil
}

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
