package sender

import (
	"sync"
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
	largest := sync.OnceValue(s.largestFrame)
	for _, l := range s.links {
		if now.Sub(l.redialled) >= advice.RedialWithin && l.unheard(now, largest) {
			l.redialled, nodes = now, append(nodes, l.number)
		}
	}
	return nodes
}

// Unheard reports whether a node is down, or has long owed an answer.
func (s *Sender) Unheard(node int, now time.Time) bool {
	l := s.links[node]
	return !l.up || l.unheard(now, s.largestFrame)
}

func (s *Sender) largestFrame() (largest int) {
	for f := s.queue.oldest; f != nil; f = f.newer {
		largest = max(largest, f.bytes)
	}
	return largest
}

// unheard takes the line to be half as fast after each connection that never spoke, since a probe waits behind large frames.
// That costs nothing while all are small. It asks for the largest last, since that walks the queue.
func (l *link) unheard(now time.Time, largest func() int) bool {
	if !l.up {
		return now.Sub(l.lost) >= advice.RedialWithin
	}
	owed := now.Sub(l.probed)
	return !l.probed.IsZero() && owed >= advice.RedialWithin && owed >= advice.AnswerWithin(largest()<<min(l.mutes, maxDoublings), len(l.sender.links))
}
