package sender

import (
	"time"

	"tidewater/protocol"
)

// An operator that does not get a transaction from its client learns of it from the others, when they choose.
// If more than f are missed, one of them is honest, and the promises on order no longer protect the caller.

// audience returns the operators that f seems to have reached by the time its
// receipt came from the link from. An open connection counts even if its copy
// is not written yet, because the receipt of a repeat comes at once. A node
// that has left a probe unanswered since the call does not count. Later probes
// prove nothing: after a stall of the client's own line, their answers race the
// receipt.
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

// reachedTooFew reports whether more than f operators are outside its audience, refused it or held it back,
// though its caller meant it for all.
func (s *Sender) reachedTooFew(it *item, audience set) bool {
	if it.flight.forward || it.flight.named {
		return false
	}
	// The fate of a later copy says nothing if the operator took an earlier one.
	audience = audience.without(it.refusers.without(it.takers)).without(it.delayers.without(it.takers))
	return len(s.links)-audience.count() > s.genesis.F()
}

func (s *Sender) onHeld(from *link, ids []protocol.ID) {
	var newest *item
	for i := range ids {
		newest = s.find(&ids[i], newest)
		for it := newest; it != nil; it = it.twin {
			it.delayers.add(from.number)
		}
	}
}
