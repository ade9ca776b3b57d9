package sender

import (
	"time"

	"tidewater/protocol/advice"
)

// After a stall, takers wait only so long for makers. So nothing that a client does to spare the nodes may keep a cancel
// waiting: neither the patience of a dial or a probe, nor a budget for copies, nor the slow search for proofs in an overload.

// urgent reports whether f is a cancel.
func (f *Flight) urgent() bool { return f.bundle != nil && advice.Urgent(f.lastExpiry) }

// noteCancel takes each flight that a sweep visits.
func (s *Sender) noteCancel(f *Flight, now time.Time) {
	s.pressing = s.pressing || f.urgent() && (f.wrote == nil || now.Sub(f.created) > alarmAfter)
}

// WantedDials returns the nodes to which a cancel needs another way. Call it after each Sweep. Dial each of them beside
// the dial or connection that it has, which may be only slow. If the node is still down once the new one opens, use
// that in place of its dial. If it is up, give it to OpenSide.
func (s *Sender) WantedDials(now time.Time) (nodes []int) {
	if !s.pressing {
		return nil
	}
	s.pressing = false
	s.Refresh(now)
	for _, l := range s.links {
		if now.Sub(l.redialled) >= advice.RedialWithin && l.unheard(now) {
			l.redialled, nodes = now, append(nodes, l.number)
		}
	}
	return nodes
}

// unheard reports whether no connection to the node has answered in time.
func (l *link) unheard(now time.Time) bool {
	overdue := func(since time.Time) bool { return !since.IsZero() && now.Sub(since) >= advice.RedialWithin }
	if !l.up {
		return now.Sub(l.lost) >= advice.RedialWithin
	}
	return overdue(l.probed) && (l.side == nil || overdue(l.side.probed))
}
