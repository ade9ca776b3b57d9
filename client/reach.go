package client

import (
	"errors"
	"time"
)

// An operator that does not get a transaction from its client learns of it from the others, when they choose.
// If more than f are missed, one of them is honest, and the promises on order no longer protect the caller.

// audience returns the operators that f went to, as far as the client can tell when from proves its position.
// A standing connection counts though its copy is still to be written, since a repeat is answered at once.
// One that leaves a probe unanswered does not. It needs c.mu.
func (c *Client) audience(f *flight, from *link, now time.Time) (reached set) {
	for _, l := range c.links {
		copied := f.wrote != nil && f.wrote[l.number] != 0
		silent := l.up && l != from && !l.speaking(now)
		if (copied || l.carried(f.sent)) && !silent {
			reached.add(l.number)
		}
	}
	return reached
}

// reachedTooFew reports whether more than f operators are outside its audience or refused it,
// though its caller meant it for all. It needs c.mu.
func (c *Client) reachedTooFew(it *item, audience set) bool {
	if it.flight.forward || it.flight.named {
		return false
	}
	if !it.taken {
		audience = audience.without(it.refusers.without(it.takers))
	}
	return len(c.links)-audience.count() > c.genesis.F()
}

func (s set) without(other set) set { return set{s[0] &^ other[0], s[1] &^ other[1]} }

// Connecting reports whether the first attempt to reach the node is still under way.
func (s NodeStatus) Connecting() bool { return errors.Is(s.Err, errConnecting) }
