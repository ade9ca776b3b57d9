package sender

import (
	"cmp"
	"slices"

	"tidewater/protocol"
)

// An Unordered client writes its format 1 calls in order, but refusals, relays and liars can swap them.
// It compares their positions, and marks every swap OutOfOrder.

// A position whose time is repeatSlack before the call was given for an earlier call.
const repeatSlack = 100 * protocol.Millisecond

// placing is a call's rank among all the client's calls, and its position.
type placing struct{ rank, position uint64 }

// rank is its place in the order of all calls.
func (it *item) rank() uint64 {
	call := it.flight.call
	if it.flight.sequel != nil {
		call = it.flight.sequel.origin
	}
	return call*protocol.MaxFrameItems + uint64(it.place())
}

// earliest returns when f was made, by the nodes' clocks. A relay's clock may only make that earlier, or
// the relay could turn off the OutOfOrder marks.
func (s *Sender) earliest(f *Flight) protocol.Stamp {
	return f.born - protocol.SpanOf(max(s.clock.skew, 0))
}

// orderedBefore reports whether an entry surely predates f, so that an earlier call must have sent the transaction.
func (s *Sender) orderedBefore(f *Flight, entry *protocol.Entry) bool {
	return entry.Time < s.earliest(f)-repeatSlack
}

// notePosition records the position of an open item, and reports whether it breaks the order of the client's calls.
func (s *Sender) notePosition(it *item, entry *protocol.Entry) (outOfOrder bool) {
	if !it.ranked || s.orderedBefore(it.flight, entry) {
		return false
	}
	for len(s.placed) > 1 && s.placed[1].rank < s.oldestCall()*protocol.MaxFrameItems {
		s.placed = s.placed[1:]
	}
	at, _ := slices.BinarySearchFunc(s.placed, it.rank(), func(p placing, rank uint64) int { return cmp.Compare(p.rank, rank) })
	if at > 0 && s.placed[at-1].position > entry.Position || at < len(s.placed) && s.placed[at].position < entry.Position {
		return true
	}
	s.placed = slices.Insert(s.placed, at, placing{it.rank(), entry.Position})
	return false
}
