package sim

import (
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
)

// strained is the backend of a process with a processor, which admission can therefore measure.
type strained struct {
	backend
	used, at time.Duration // at the last look
}

// Strain implements desk.Worker.
func (s *strained) Strain() admit.Strain {
	const passes = 3 // a transaction waits for the voter with its segment, its prepare and its commit
	wait := s.passWait
	if s.passDue {
		wait = max(wait, s.now-s.passAsked)
	}
	busy := float64(s.processor.used-s.used) / float64(max(s.now-s.at, 1))
	s.used, s.at = s.processor.used, s.now
	return admit.Strain{Queueing: passes*wait + s.replica.Backlog(), Busy: min(busy, 1), Room: s.replica.Room(), Listed: s.replica.Counts().Listed}
}

// agree shares the level that a process wishes for, and returns the one that all apply.
func (p *process) agree(wish admit.Level) admit.Level {
	level, message := p.poll.Agree(p.since(), p.clock.Now(), wish)
	for operator := range p.Operators {
		if message != nil && operator != p.operator {
			p.transmit(p, operator, peer.Urgent, append([]byte{replica.TagLevel}, message...))
		}
	}
	return level
}
