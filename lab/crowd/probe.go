package crowd

import (
	"time"

	"tidewater/protocol"
)

// A client finds out a door that hangs as package client does, and with the same times.
const (
	// It probes with the probeFrames-th frame that has had no word, if that has lasted for lateAfter.
	probeFrames = 16
	lateAfter   = protocol.Heartbeat + 100*time.Millisecond
	// It moves if no word comes in moveAfter and two round trips. Each miss in a row doubles that.
	moveAfter    = 300 * time.Millisecond
	maxDoublings = 6
)

// probe drops the connection unless its door soon speaks. With no other door to go to, it does nothing.
func (c *conn) probe() {
	l, k := c.loop, c.link
	if c.probed || l.now-c.heard < lateAfter || l.Scene.Workload.Doors < 2 {
		return
	}
	c.probed = true
	c.send(l.encode(new(protocol.Watch)), nil)
	heard, roundTrip := c.heard, k.roundTrip()
	l.timers.Add(l.now+(moveAfter+2*roundTrip)<<min(k.misses, maxDoublings), func() {
		if c.heard == heard {
			k.misses++
			c.drop()
		} else {
			k.misses = 0
		}
	})
}

func (k *operatorLink) roundTrip() time.Duration {
	l, path := k.client.loop, &k.client.site.paths[k.operator]
	return path.Arrival(path.Arrival(l.now, 1, l.random), 1, l.random) - l.now
}

// probe is for a client whose receipt is late. It also hurries its dials.
func (c *Client) probe() {
	for i := range c.links {
		if conn := c.links[i].conn; conn != nil {
			conn.probe()
		} else {
			c.links[i].hurry(busyBackoff)
		}
	}
}
