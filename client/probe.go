package client

import (
	"time"

	"tidewater/protocol"
)

// A quiet stream says nothing unless it owes a receipt, so silence alone means nothing.
// A probe is a frame that the door answers at once with a Head. It shows that the door
// has read all before it, which the kernel's acknowledgements do not: those go on while
// a door is paused. An idle client sends none. All of this needs Client.mu.

const (
	// A probe goes with a write if that is the probeFrames-th with no word from the
	// node, or if there has been none for probeAfter, in which a laptop may have slept.
	probeFrames = 16
	probeAfter  = 30 * time.Second
	// A node that is lateAfter and a round trip late with a Head is not relied on.
	lateAfter = 100 * time.Millisecond
	// A connection is given up if a probe has no answer in moveAfter and two round
	// trips, or in deadAfter if the node has no other door.
	moveAfter = 300 * time.Millisecond
	deadAfter = 3 * time.Second
	// Advice holds for adviceLife after the node last spoke, or one that was lifted
	// unheard could hold a client back for ever.
	adviceLife = 3 * time.Second
)

var probeFrame = new(protocol.Watch).AppendFrame(nil)

// silence is how long the node has said nothing. The monotonic clock stops while the
// machine sleeps and the wall clock can be set, so it takes the one that says more.
func (h *health) silence(now time.Time) time.Duration {
	return max(now.Sub(h.spoke), now.Round(0).Sub(h.spoke).Abs())
}

func (h *health) advising(now time.Time) bool { return h.advice > 0 && h.silence(now) < adviceLife }

// probe asks for a Head, unless one is on its way.
func (l *link) probe(now time.Time) {
	if !l.up || !l.probed.IsZero() {
		return
	}
	limit := deadAfter
	if l.doors.several() {
		limit = moveAfter
	}
	l.probed, l.mustProbe = now, true
	// A probe waits behind large frames on a thin line, so each miss in a row doubles its time.
	l.patience = (limit + 2*l.roundTrip) << min(l.misses, maxDoublings)
	_ = l.stream.conn.SetReadDeadline(now.Add(l.patience)) // the reader finds a closed connection itself
	signal(l.wake)
}

// refresh has a Head come soon, or a connection be tried soon.
func (l *link) refresh(now time.Time) {
	if !l.up {
		l.hurry(now)
	} else if now.Sub(l.heard) > protocol.Heartbeat+lateAfter || l.silence(now) > probeAfter {
		l.probe(now)
	}
}

// hurry ends the long pause that an idle client makes between two dials.
func (l *link) hurry(now time.Time) {
	if now.Sub(l.lost) > busyBackoff {
		signal(l.redial)
	}
}

func (c *Client) refresh(now time.Time) {
	c.seekHandovers(now)
	for _, l := range c.links {
		l.refresh(now)
	}
}

// attend renews whatever old word of a node's stands in a transaction's way.
func (c *Client) attend(now time.Time) {
	c.seekHandovers(now)
	advised := false
	for _, l := range c.links {
		if !l.up || l.turnedAway || !l.head.Ready {
			l.refresh(now)
		}
		advised = advised || l.up && l.advising(now)
	}
	// It takes f+1 to advise, and only one or two speak unasked.
	if advised && now.Sub(c.polled) > protocol.Heartbeat {
		c.polled = now
		for i, l := range c.ranked(now, c.view()) {
			if i <= 2*c.genesis.F() || l.advising(now) {
				l.refresh(now)
			}
		}
	}
}

// noteWrite adds a probe to a write that needs one.
func (l *link) noteWrite(w *load, now time.Time) {
	if len(w.frames) > 0 {
		l.unanswered += len(w.frames)
		if silence := l.silence(now); l.unanswered >= probeFrames && silence > protocol.Heartbeat+lateAfter || silence > probeAfter {
			l.probe(now)
		}
	}
	if l.mustProbe {
		l.mustProbe = false
		w.add(probeFrame)
	}
}

// listen notes that l's node has spoken. It comes after a frame's callbacks, so that
// their time is not held against the node.
func (c *Client) listen(l *link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !l.probed.IsZero() {
		_ = l.stream.conn.SetReadDeadline(time.Time{})
	}
	l.spoke, l.probed, l.unanswered = time.Now(), time.Time{}, 0
}
