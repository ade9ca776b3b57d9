package sender

import (
	"time"

	"tidewater/protocol"
)

// An operator lists a bundle only once its predecessor is listed or decided. So all that follows a hole, a bundle that
// no operator has admitted, waits until the hole expires, and much of it expires too.
//
// A chain therefore signs nothing behind a hole. It offers the same bytes again where they were refused, and goes on once
// an honest node has confirmed them. A refusal ends nothing, since a liar can still list the bundle.
//
// What is offered again was signed before the first refusal came back, and each try waits for the last one's refusals.
// So a chain with a hole sends no faster than it did without.

// A bundle that keeps calls waiting is offered again after at most so many doublings of quickRetry. A cancel is within advice.ReofferWithin.
const wantedDoublings, cancelDoublings = 2, 3

// refused reports whether the last copy of f is refused by its carrier, or by too many nodes to count on a relay.
func (s *Sender) refused(f *Flight) bool {
	refusers := f.items[0].refusers
	if f.roaming {
		return f.carrier != nil && refusers.has(f.carrier.number)
	}
	return s.widely(f, refusers)
}

// noteHole takes a bundle that is refused.
func (s *Sender) noteHole(f *Flight, now time.Time) {
	if b := f.bundle; f.inLine() && !b.hole {
		b.hole, b.chain.holes, s.holedAt = true, append(b.chain.holes, f), now
	}
}

// handsBack reports whether f is a stranger's bundle that has been shed wherever it could go. It then ends with that
// refusal, since only its owner can stop signing behind it, and knows whether it is worth another copy.
func (s *Sender) handsBack(f *Flight) bool {
	refusers := f.items[0].refusers
	return s.config.ForStrangers && f.bundle.chain == nil && f.bundle.shed() && s.widely(f, refusers) && (!s.config.Relayed || !s.awaits(f, refusers))
}

func (f *Flight) isHole() bool { return f.bundle != nil && f.bundle.hole }

// filled reports whether a hole has an outcome, or has been admitted by more nodes than can lie.
func (s *Sender) filled(f *Flight) bool {
	if f.open == 0 || !f.inLine() {
		return true
	}
	takers := 0
	for _, l := range s.links {
		if f.carried.has(l.number) && l.hasRead(f) && !f.items[0].missers.has(l.number) {
			takers++
		}
	}
	return takers >= s.quorum(f)
}

// holed reports whether a chain has a hole.
func (s *Sender) holed(c *Chain) bool {
	for ; len(c.holes) > 0 && s.filled(c.holes[0]); c.holes[0], c.holes = nil, c.holes[1:] {
		c.holes[0].bundle.hole = false
	}
	return len(c.holes) > 0
}

// resendDue reports whether a bundle needs another copy. One that was shed gets it only if it is urgent or holds up others.
// If any node admitted it, the others get it by relay.
func (s *Sender) resendDue(f *Flight, now time.Time) bool {
	b, waited := f.bundle, now.Sub(f.sent)
	wanted := f.inLine() && b.chain.asked.After(f.sent)
	switch {
	case b.refusal == protocol.CodeNotEnabled:
		return false
	case !s.refused(f):
		return (b.alone || f.leads() && (wanted || b.next != nil)) && waited > (f.lastExpiry-f.born).Duration()/2
	case wanted:
		return waited > quickRetry<<min(b.resends, wantedDoublings)
	case b.alone:
		return waited > quickRetry<<min(b.resends, cancelDoublings)
	}
	return (!b.shed() || b.next != nil) && waited > quickRetry<<min(b.resends, maxDoublings)
}

// spares reports whether l needs no further copy of a bundle, since others refused it and l's node did not.
func (f *Flight) spares(l *link) bool {
	return f.bundle != nil && l.sender.refused(f) && f.carried.has(l.number) && !f.items[0].refusers.has(l.number)
}
