package client

import (
	"time"

	"tidewater/protocol"
)

// Any relay may claim a longer feed than there is. If that counted against the others, a reader would leave the honest ones.
// So a relay owes only what it claims itself, and what a certificate proves.

// seekPause follows each search for a certificate, so that a liar causes few.
const seekPause = time.Second

// progress is how far a feed has got.
type progress struct {
	size uint64
	time protocol.Stamp
}

// proved is how far certificates show the feed to be. Client.mu guards it.
type proved struct {
	progress
	seeking bool
}

// claimed returns what the nodes' Heads say together.
func (c *Client) claimed() progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	return progress{c.sender.FeedSize(), c.sender.FeedTime()}
}

// owed returns what l's node can give by now, if it is honest and current.
func (l *link) owed() progress {
	c := l.client
	if len(c.config.Relays) == 0 {
		return c.claimed()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	head := c.sender.Node(l.number).Head
	return progress{max(head.Size, c.proved.size), max(head.Time, c.proved.time)}
}

// seekProgress asks relays, in the background, to prove that the feed is past a reader.
func (c *Client) seekProgress(reader progress) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.config.Relays) < 2 || c.closed || c.proved.seeking {
		return
	}
	c.proved.seeking = true
	c.running.Go(func() {
		defer c.locked(func(time.Time) { c.proved.seeking = false })
		certificate, err := c.latestCertificate(c.ctx, func(result *protocol.Result) bool { return result.Size > reader.size || result.Time > reader.time })
		if err == nil {
			c.locked(func(time.Time) {
				c.proved.progress = progress{max(c.proved.size, certificate.Result.Size), max(c.proved.time, certificate.Result.Time)}
			})
		}
		sleep(c.ctx, seekPause)
	})
}
