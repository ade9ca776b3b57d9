package crowd

import (
	"time"

	"tidewater/protocol"
)

// A connection that is new or full takes its frames from a queue, as in package client and at the same pace.
const (
	writeBytes       = 256 << 10
	replaySpeed      = 2
	maxReplayPause   = 25 * time.Millisecond
	leastReplayBytes = 4 << 10
)

// offer has the connection carry f after all that it was offered before. The queue holds each flight once at most.
func (c *conn) offer(f *flight) {
	if len(c.queue) == 0 && c.backlogBytes < writeBytes {
		c.carry(f)
	} else if c.queue = append(c.queue, f); !c.pumping {
		c.pump()
	}
}

// rewind has the connection carry all that is awaited anew.
func (c *conn) rewind() {
	c.queue, c.turnedAway, c.replaying = nil, false, true
	for _, f := range c.link.client.flights {
		if f.launched && f.open > 0 && f.targets(c.link.operator) {
			c.queue = append(c.queue, f)
		}
	}
	if !c.pumping {
		c.pump()
	}
}

// pump makes one write's worth of frames, and plans the next. A loop that is late makes up for it, since a
// real client would have had a processor of its own.
func (c *conn) pump() {
	l := c.loop
	if c.pumping = len(c.queue) > 0 && !c.closed && !c.link.client.regrouping; !c.pumping {
		c.queue, c.replaying, c.pumpDue = nil, false, 0
		return
	}
	first, pause, writes := c.queue[0], nap, 1
	if c.replaying && c.pumpDue > 0 {
		writes += int((l.now - c.pumpDue) / maxReplayPause)
	}
	for bytes := 0; len(c.queue) > 0 && c.backlogBytes < writeBytes && bytes < writes*writeBytes; c.queue[0], c.queue = nil, c.queue[1:] {
		if c.replaying && bytes >= leastReplayBytes && c.queue[0].left-first.left >= time.Duration(writes)*replaySpeed*maxReplayPause {
			break
		}
		bytes += c.carry(c.queue[0])
	}
	if c.replaying = c.replaying && len(c.queue) > 0; c.replaying {
		pause = max(pause, min((c.queue[0].left-first.left)/replaySpeed, maxReplayPause))
	}
	c.pumpDue = l.now + pause
	l.timers.Add(c.pumpDue, c.pump)
}

// carry sends what is open of f, and returns how many bytes that is. If nobody has been asked for the receipts
// and this operator is the best one to ask, its copy asks.
func (c *conn) carry(f *flight) int {
	l, operator := c.loop, c.link.operator
	if f.open == 0 {
		return 0
	}
	if c.turnedAway {
		for i := range f.items {
			f.items[i].refuse(operator)
		}
		l.report()
		return 0
	}
	asking := !f.Unasked && f.watchers.count() == 0 && f.client.best(set{}) == operator
	frame := f.frame(asking)
	if frame == nil {
		if asking {
			f.ask(1) // it has expired, but an earlier copy may have been ordered
		}
		return 0
	}
	if f.noteAttempt(c); asking {
		f.watchers.add(operator)
	}
	c.send(frame, &f.Handed[operator])
	return len(frame)
}

// frame returns nil if all that is open has expired while it waited.
func (f *flight) frame(asking bool) []byte {
	l := f.client.loop
	if !asking && l.framed == f && l.framedAt == l.now {
		return l.plainFrame
	}
	txs := f.Txs
	if again := f.left != l.now; again || f.open < len(txs) {
		txs = nil
		for i, tx := range f.Txs {
			if !f.items[i].ended && (!again || tx.Expiry() > protocol.StampOf(l.clock.Wall(l.now))) {
				txs = append(txs, tx)
			}
		}
	}
	if len(txs) == 0 {
		return nil
	}
	frame := l.encode(&protocol.Submit{Receipts: asking, Txs: txs})
	if !asking {
		l.framed, l.framedAt, l.plainFrame = f, l.now, frame
	}
	return frame
}
