package client

import (
	"slices"
	"time"

	"tidewater/protocol"
)

// A node that has refused a transaction keeps the later ones waiting, since other nodes may have
// admitted it. Only the client hears from them all, so it releases the transaction once that has its outcome,
// has lost its turn, or is at a standstill.
// All of this needs Client.mu.

// A connection with maxReleases waiting is not being read, and is replaced.
const maxReleases = 1 << 20

// hold notes that l's node holds later calls back for id. it is the open item that has id, or nil.
func (l *link) hold(it *item, id protocol.ID) {
	if it != nil && !it.passed {
		it.holders.add(l.number)
		it.flight.held = true
	} else {
		l.release(id)
	}
}

func (c *Client) releaseHolders(it *item) {
	if it.holders == (set{}) {
		return
	}
	for _, l := range c.links {
		if it.holders.has(l.number) {
			l.release(it.id)
		}
	}
	it.holders = set{}
}

// releaseStalled releases what is refused as widely as a verdict takes, and yet has none: an earlier copy may
// have been admitted, or a forwarder is silent. Nothing else would end the wait before it expires.
func (c *Client) releaseStalled(f *flight) {
	for i := range f.items {
		it := &f.items[i]
		if it.holders == (set{}) {
			continue
		}
		awaited := slices.ContainsFunc(f.targets, func(l *link) bool { return l.up && !it.holders.has(l.number) })
		if f.roaming || !awaited || it.holders.count() >= len(f.targets)-c.genesis.F() {
			c.releaseHolders(it)
		}
	}
}

func (l *link) release(id protocol.ID) {
	if l.up && len(l.released) < maxReleases {
		l.released = append(l.released, id)
		signal(l.wake)
	} else if l.up {
		_ = l.stream.conn.SetWriteDeadline(time.Now())
	}
}

// takeReleases leaves a few for the next call if none is open, since nothing then waits for them.
func (l *link) takeReleases(w *load) {
	if l.client.queue.oldest == nil && len(l.released) < protocol.MaxFrameItems {
		return
	}
	for ids := range slices.Chunk(l.released, protocol.MaxFrameItems) {
		w.add((&protocol.Release{IDs: ids}).AppendFrame(nil))
	}
	l.released = nil
}
