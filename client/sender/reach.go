package sender

import (
	"time"
)

// An operator that does not get a transaction from its client learns of it from the others, when they choose.
// If more than f are missed, one of them is honest, and the promises on order no longer protect the caller.

// audience returns the operators that f went to, as far as the client can tell when from proves its position.
// A standing connection counts though its copy is still to be written, since a repeat is answered at once.
// One that has left a probe unanswered since the call does not. A later probe proves nothing: after a
// stall of the client's own line, its answer races the receipt.
func (s *Sender) audience(f *Flight, from *link, now time.Time) (reached set) {
	for _, l := range s.links {
		copied := f.wrote != nil && f.wrote[l.number] != 0
		silent := l.up && l != from && !l.speaking(now) && l.probed.Sub(f.created) < lateAfter
		// A node that was behind may have been skipped.
		owed := l.carried(f.sent) && !l.turnedAway && f.created.After(l.rewound)
		if (copied || owed) && !silent {
			reached.add(l.number)
		}
	}
	return reached
}

// reachedTooFew reports whether more than f operators are outside its audience or refused it,
// though its caller meant it for all.
func (s *Sender) reachedTooFew(it *item, audience set) bool {
	if it.flight.forward || it.flight.named {
		return false
	}
	// The refusal of a later copy says nothing if the operator took an earlier one.
	audience = audience.without(it.refusers.without(it.takers))
	return len(s.links)-audience.count() > s.genesis.F()
}
