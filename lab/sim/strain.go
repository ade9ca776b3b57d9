package sim

import (
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/net/peer"
	"tidewater/internal/node"
)

// strained is the backend of a process with a processor, which admission can therefore measure.
type strained struct {
	backend
	used, at time.Duration // at the last look
}

// Strain implements desk.Worker.
func (s *strained) Strain() admit.Strain {
	wait := s.passWait
	if s.passDue {
		wait = max(wait, s.now-s.passAsked)
	}
	busy := float64(s.processor.used-s.used) / float64(max(s.now-s.at, 1))
	s.used, s.at = s.processor.used, s.now
	return admit.Strain{Queueing: node.Queueing(wait, 0, s.replica.Backlog()), Busy: min(busy, 1),
		Room: s.replica.Room(), Listed: s.replica.Counts().Listed, Window: s.replica.Status().Window}
}

func (p *process) agree(wish admit.Level) admit.Level {
	return node.Agree(p.poll, p.since(), p.clock, wish, func(class peer.Class, message []byte) {
		for operator := range p.Operators {
			if operator != p.operator {
				p.transmit(p, operator, class, message)
			}
		}
	})
}
