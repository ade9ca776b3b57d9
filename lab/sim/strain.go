package sim

import (
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/net/peer"
	"tidewater/internal/node"
)

// strained is the backend of a process with a processor, which admission can therefore measure.
type strained struct{ backend }

// Strain implements desk.Worker.
func (s strained) Strain() admit.Strain {
	return admit.Strain{Window: s.replica.Status().Window, Room: s.replica.Room(), Busy: s.processor.share(s.now), Quorum: s.poll.Quorum(s.since())}
}

// share is tune.Usage.Share.
func (c *processor) share(now time.Duration) float64 {
	last := c.looked
	c.looked.at, c.looked.used = now, c.used
	return float64(c.used-last.used) / float64(max(now-last.at, time.Millisecond))
}

func (p *process) agree(wish admit.Wish) admit.Wish {
	return node.Agree(p.poll, p.since(), p.clock, wish, func(class peer.Class, message []byte) {
		for operator := range p.Operators {
			if operator != p.operator {
				p.transmit(p, operator, class, message)
			}
		}
	})
}
