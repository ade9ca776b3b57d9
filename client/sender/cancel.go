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
// the dial or connection that it has, which may be only slow. If the new one opens while the node is Unheard, use that.
func (s *Sender) WantedDials(now time.Time) (nodes []int) {
	if !s.pressing {
		return nil
	}
	s.pressing = false
	s.Refresh(now)
	for _, l := range s.links {
		if l.unheard(now) && now.Sub(l.redialled) >= advice.RedialWithin {
			l.redialled, nodes = now, append(nodes, l.number)
		}
	}
	return nodes
}

// Unheard reports whether a node is down, or has long owed an answer.
func (s *Sender) Unheard(node int, now time.Time) bool {
	l := s.links[node]
	return !l.up || l.unheard(now)
}

// unheard waits longer after each connection that never spoke, since a probe waits behind large frames on a thin line.
func (l *link) unheard(now time.Time) bool {
	if !l.up {
		return now.Sub(l.lost) >= advice.RedialWithin
	}
	return !l.probed.IsZero() && now.Sub(l.probed) >= advice.RedialWithin<<min(l.mutes, maxDoublings)
}
