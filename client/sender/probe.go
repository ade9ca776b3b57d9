package sender

import (
	"slices"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// A node that owes no receipt says nothing, so silence does not show a failure.
// A probe is a frame that the door answers at once with a Head, and then with a
// Tally of all earlier frames. TCP's acknowledgements do not show that a door
// runs, because they continue while it is paused. An idle client
// sends no probes.

const (
	// A write carries a probe after probeFrames frames without an answer, or
	// after probeAfter of silence, during which a laptop may have slept.
	probeFrames = 16
	probeAfter  = 30 * time.Second
	// A node that is lateAfter and a round trip late with a Head is not relied on.
	lateAfter = 100 * time.Millisecond
	// The client drops a connection if a probe has no answer within deadAfter
	// plus two round trips. A busy client moves to another door after only
	// moveAfter. Others do not, because a handshake costs a door as much as
	// dozens of calls.
	moveAfter = advice.Hiccup
	deadAfter = 3 * time.Second
	// Advice holds for adviceLife after the node last spoke. Otherwise a client
	// that missed its lifting would wait for ever as in an overload.
	adviceLife = 3 * time.Second
	// A client with work to do pauses for no more than busyBackoff between two dials.
	busyBackoff = 400 * time.Millisecond
)

var probeFrame = new(protocol.Watch).AppendFrame(nil)

// silence is how long the node has said nothing. The monotonic clock stops while the
// machine sleeps and the wall clock can be set, so it takes the one that says more.
func (h *health) silence(now time.Time) time.Duration {
	return max(now.Sub(h.spoke), time.Duration(now.UnixNano()-h.spoke.UnixNano()).Abs())
}

func (h *health) advising(now time.Time) bool { return h.advice > 0 && h.silence(now) < adviceLife }

// strained reports whether the node has lately said that it is overloaded, which would explain a delay.
func (h *health) strained(now time.Time) bool { return h.advising(now) || now.Sub(h.shed) < adviceLife }

// probe asks for a Head, unless one is on its way.
func (l *link) probe(now time.Time) {
	if !l.up || !l.probed.IsZero() {
		return
	}
	limit := deadAfter
	switch quick, strained := l.sender.queue.busy() && l.sender.transport.HasOtherDoor(l.number), l.strained(now); {
	case quick && !strained:
		limit = moveAfter
	case !quick && strained:
		limit = 3 * deadAfter
	}
	l.probed, l.mustProbe = now, true
	// A probe waits behind large frames on a thin line, so each miss in a row doubles its time.
	l.patience = (limit + 2*l.roundTrip) << min(l.misses, maxDoublings)
	l.sender.transport.Expect(l.number, now.Add(l.patience))
	l.wake()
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
	if now.Sub(l.lost) > busyBackoff<<min(l.misses, censorDoublings) {
		l.sender.transport.Redial(l.number)
	}
}

// mayConnect reports whether some node has another door to try, a Side, or a failure too old to refuse a call on. An idle client dials seldom.
func (s *Sender) mayConnect(now time.Time) bool {
	return slices.ContainsFunc(s.links, func(l *link) bool { return l.moving || l.side != nil || now.Sub(l.lost) > 2*busyBackoff })
}

// Refresh asks for the Heads that are old, and hurries the dials of the nodes that are down.
func (s *Sender) Refresh(now time.Time) {
	s.noteDesertion(now)
	for _, l := range s.links {
		l.refresh(now)
	}
}

func (s *Sender) noteDesertion(now time.Time) {
	if len(s.links)-s.view.ready > s.genesis.F() {
		s.transport.Deserted(now)
	}
}

// attend refreshes any old information that could hold up a new transaction: that a node is down or behind.
func (s *Sender) attend(now time.Time) {
	s.noteDesertion(now)
	for _, l := range s.links {
		if !l.up || l.turnedAway || !l.head.Ready && !l.strained(now) {
			l.refresh(now)
		}
	}
}

// noteWrite adds a probe to a write that needs one.
func (l *link) noteWrite(w *Load, now time.Time) {
	wrote := len(w.Frames) > 0
	l.unanswered += len(w.Frames)
	if l.mustProbe {
		l.unanswered++
	}
	if silence := l.silence(now); wrote && (l.unanswered >= probeFrames && silence > protocol.Heartbeat+lateAfter || silence > probeAfter) {
		l.probe(now)
	}
	if l.mustProbe {
		l.mustProbe, l.tallies.probed = false, l.tallies.written
		w.add(probeFrame)
	}
}

// Spoke notes that a node that is up has sent a frame of any kind. Call it after the frame's
// outcomes are delivered, so that their time is not held against the node.
func (s *Sender) Spoke(node int, now time.Time) {
	l := s.links[node]
	if !l.probed.IsZero() {
		s.transport.Expect(node, time.Time{})
	}
	l.spoke, l.probed, l.unanswered = now, time.Time{}, 0
}
