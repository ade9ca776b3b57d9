package sender

import (
	"slices"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// A node says nothing while it reads a frame, so a silent connection may be hung or only slow. To replace a slow one
// would begin its frame again. So it stays, and a side connection carries only the cancels, and brings their outcomes.

// Side is what a Sender keeps of one side connection.
type Side struct {
	link    *link
	upTo    uint64    // it has been offered the cancels up to this call
	round   time.Time // when it was last offered all of them
	written time.Time // when it last carried any
	probed  time.Time // when it was sent a probe that it has not answered, or zero
	// The cancels up to the call resting went on a side that fell silent. They may be too large for the line, so
	// they are only watched until rested.
	resting uint64
	rested  time.Time
}

// OpenSide takes a new connection to a node that is up, in place of any earlier Side. It returns nil if none is needed.
func (s *Sender) OpenSide(node int, now time.Time) *Side {
	l := s.links[node]
	if !l.unheard(now) {
		return nil
	}
	side := &Side{link: l, written: now}
	if old := l.side; old != nil && now.Before(old.rested) {
		side.resting, side.rested = old.resting, old.rested
	} else if old != nil {
		side.resting, side.rested = old.upTo, old.probed.Add(advice.ResendWithin)
		if l.up { // it has shared the line with that side
			s.transport.Expect(node, l.probed.Add(2*l.patience))
		}
	}
	l.side = side
	return side
}

// Close notes the end of the connection.
func (d *Side) Close() {
	if d.link.side == d {
		d.link.side = nil
	}
}

// Take replaces what w holds with the next write, and reports whether the connection is still needed. Call it each SweepEvery.
func (d *Side) Take(w *Load, now time.Time) (needed bool) {
	l, s := d.link, d.link.sender
	if *w = (Load{}); l.side != d || l.up && l.probed.IsZero() || now.Sub(d.written) > advice.ReplaceWithin {
		return false
	}
	if d.probed.IsZero() && now.Sub(d.round) >= quickRetry<<cancelDoublings { // the node may have refused some
		d.upTo, d.round = 0, now
	}
	var watched []protocol.ID
	for _, f := range d.due() {
		if !f.lapsed(s.Clock(now)) && (f.call > d.resting || !now.Before(d.rested)) {
			s.noteLeft(f)
			w.addCall(f.frame.asking, f.written)
		} else if !f.unsent() {
			watched = append(watched, f.items[0].id)
		}
	}
	for ids := range slices.Chunk(watched, protocol.MaxFrameItems) {
		w.add((&protocol.Watch{IDs: ids}).AppendFrame(nil))
	}
	if len(w.Frames) > 0 {
		if d.written = now; d.probed.IsZero() {
			d.probed = now
		}
		w.add(probeFrame)
	}
	return true
}

// due returns the cancels that are yet to be offered, oldest first.
func (d *Side) due() (cancels []*Flight) {
	l := d.link
	var first *Flight
	for f := l.sender.queue.newest; f != nil && f.call > d.upTo; f = f.older {
		first = f
	}
	for f := first; f != nil && (!f.urgent() || !f.unsigned()); f = f.newer {
		if d.upTo = f.call; f.urgent() && f.addressed.has(l.number) && (!f.roaming || f.carrier == l) {
			cancels = append(cancels, f)
		}
	}
	return cancels
}

// Hear is Sender.Hear for this connection. Only what proves itself counts, since the rest is of one connection.
func (d *Side) Hear(frame protocol.Frame, now time.Time) {
	d.probed = time.Time{}
	switch frame.(type) {
	case *protocol.Receipts, *protocol.Never:
		d.link.sender.Hear(d.link.number, frame, now)
	}
}
