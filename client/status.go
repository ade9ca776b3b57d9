package client

import (
	"cmp"
	"errors"
	"time"

	"tidewater/protocol"
)

// NodeStatus is one node's unsigned account of itself, and the state of the
// connection to it.
type NodeStatus struct {
	// URL has no user or password.
	URL string
	// Door is the URL of the door that is in use, or was last.
	Door string
	// Err says why there is no connection. It is nil while there is one.
	Err       error
	RoundTrip time.Duration
	// Head is the last heartbeat, which came at Heard. Heard is zero if none has.
	Head  protocol.Head
	Heard time.Time
	// Asked is one round trip before Heard. An honest node made Head no earlier
	// than Asked.
	Asked time.Time
	// Healthy means connected, ready, in step with the others and not avoided.
	Healthy bool
	// Counts means that the node confirms which calls it has read. A node of 0.6.0 does
	// not, so it counts as missed toward Outcome.ReachedTooFew.
	Counts bool
	// Source marks the node that is asked for receipts.
	Source bool
}

// Connecting reports whether the first attempt to reach the node is still under way.
func (s NodeStatus) Connecting() bool { return errors.Is(s.Err, errConnecting) }

// Status returns the state of each node, in the order of the genesis. Nodes
// send an idle client no heartbeats, so Status also asks for new ones where
// they are old. Call it again to see the answers.
func (c *Client) Status() []NodeStatus {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.sender.Refresh(now)
	nodes := make([]NodeStatus, len(c.links))
	for i, l := range c.links {
		node := c.sender.Node(i)
		nodes[i] = NodeStatus{
			URL: l.doors.homeURL(), Door: l.way.door, RoundTrip: node.RoundTrip, Head: node.Head, Heard: node.Heard, Asked: node.Asked,
			Healthy: c.sender.Healthy(i, now), Source: node.Source, Counts: node.Counts,
		}
		if !node.Up {
			nodes[i].Err = cmp.Or(l.failure, errConnecting)
		} else if node.Heard.Sub(l.pinged) > pingEvery { // Asked needs the round trip as it is now
			l.mustPing = true
			signal(l.wake)
		}
	}
	return nodes
}

// Allowance returns how many calls a second the nodes let this client send, or zero if there is no limit. A call
// of over 256 bytes counts as several. A program that sends what others sign should share it among them.
func (c *Client) Allowance() float32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sender.Allowance()
}

// Advice returns a rate above zero while the nodes shed load. It is what they ask of each account of a client
// of release 0.6.0. The cutback is always zero: see Allowance.
func (c *Client) Advice() (rate float32, cutback protocol.Cutback) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sender.Advised(time.Now()), protocol.Cutback{}
}
