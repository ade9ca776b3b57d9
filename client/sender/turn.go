package sender

import (
	"cmp"
	"slices"
	"time"

	"tidewater/protocol"
)

// Writing calls in order does not ensure their order in the feed: a relay may
// forward a call before it knows that the previous one was refused, and nodes
// may lie. Resending the earlier call could then put an order behind its own
// cancel, so the client tells the caller instead. Only a later call of the same
// account stops a resend, because a follower serves many traders. Every swap is
// marked OutOfOrder.

const (
	// refusalLag is how long after one refusal the next may come, since a door holds them for a heartbeat.
	refusalLag = 2 * protocol.Heartbeat
	// A position whose time is repeatSlack before the call was given for an earlier call.
	repeatSlack = 100 * protocol.Millisecond
)

// account is what the client keeps of one while it has open items.
type account struct {
	key    protocol.PublicKey
	open   int
	placed uint64 // the turn of its latest call that has a position
}

type placing struct{ turn, position uint64 }

// turn is its place in the order of all calls.
func (it *item) turn() uint64 {
	call := it.flight.call
	if it.flight.sequel != nil {
		call = it.flight.sequel.origin
	}
	return call*protocol.MaxFrameItems + uint64(it.index)
}

func (s *Sender) takeTurn(it *item) {
	if it.flight.named || it.flight.unasked || it.flight.needsProof() || it.question() {
		return
	}
	key := it.tx.Account()
	if it.account = s.accounts[key]; it.account == nil {
		it.account = &account{key: key}
		s.accounts[key] = it.account
	}
	it.account.open++
}

func (s *Sender) leaveTurn(it *item) {
	if a := it.account; a != nil {
		if a.open--; a.open == 0 {
			delete(s.accounts, a.key)
		}
		if len(s.accounts) == 0 {
			s.placed = nil
		}
	}
}

// orderedBefore reports whether an entry predates f, so that an earlier call
// must have sent the transaction. A relay's clock may only make that rarer, or
// the relay could turn off the OutOfOrder marks.
func (s *Sender) orderedBefore(f *Flight, entry *protocol.Entry) bool {
	return entry.Time < f.born-protocol.SpanOf(max(s.clock.skew, 0))-repeatSlack
}

// place notes the position of an open item, and reports whether it keeps the order of the client's calls.
func (s *Sender) place(it *item, entry *protocol.Entry) bool {
	a := it.account
	if a == nil || s.orderedBefore(it.flight, entry) {
		return true
	}
	if a.open > 1 {
		a.placed, s.lastOrdered = max(a.placed, it.turn()), max(s.lastOrdered, it.flight.call)
	}
	for len(s.placed) > 1 && s.placed[1].turn < s.oldestCall()*protocol.MaxFrameItems {
		s.placed = s.placed[1:]
	}
	at, _ := slices.BinarySearchFunc(s.placed, it.turn(), func(p placing, turn uint64) int { return cmp.Compare(p.turn, turn) })
	if at > 0 && s.placed[at-1].position > entry.Position || at < len(s.placed) && s.placed[at].position < entry.Position {
		return false
	}
	s.placed = slices.Insert(s.placed, at, placing{it.turn(), entry.Position})
	return true
}

// overtaken reports whether a later call of its account has a position.
func (it *item) overtaken() bool {
	return it.account != nil && it.account.placed > it.turn()
}

// quorum is how many refusers can cost an item of f its turn. Fewer could all be liars.
func (s *Sender) quorum(f *Flight) int {
	if f.roaming {
		return 1
	}
	return s.enough(f)
}

func (s *Sender) noteRefuser(it *item, from *link, now time.Time) {
	f := it.flight
	if (it.account != nil || f.bundle != nil) && f.wrote != nil && f.wrote[from.number] != 0 && !it.refusers.has(from.number) {
		if it.refusers.add(from.number); f.roaming && it.refusers.count() == 1 {
			f.disputed = now
		}
	}
}

// noteCopy records that f is being written to l.
func (s *Sender) noteCopy(f *Flight, l *link) {
	if f.wrote == nil {
		f.wrote = make([]uint64, len(s.links))
		if f.bundle != nil {
			for it := s.pending[f.items[0].id]; it != nil; it = it.twin {
				it.flight.bundle.left = true
			}
		}
	}
	if f.wrote[l.number] != 0 {
		for i := range f.items {
			if it := &f.items[i]; !it.passed {
				it.refusers.remove(l.number)
			}
		}
	}
	s.copies++
	f.wrote[l.number] = s.copies
}

// sift takes out of f's frame what has lost its turn. It reports whether the rest may
// be written now: it may not while the refusals of later calls may yet come.
func (s *Sender) sift(f *Flight, now time.Time) bool {
	again := !f.disputed.IsZero()
	switch {
	case !again && f.call > s.lastOrdered:
		return true
	case again && now.Sub(s.reviewed) >= SweepEvery:
		s.review(now)
	case again && s.reviewed.Before(f.disputed):
		return false
	}
	for i := range f.items {
		switch it := &f.items[i]; {
		case it.ended || it.passed:
		case it.overtaken():
			s.pass(it)
		case again && it.contested && now.Sub(f.disputed) < refusalLag:
			return false
		case again && it.contested:
			s.pass(it)
		}
	}
	return true
}

// pass stops an item from being resent. If every forwarder that got the item
// has refused it, the item ends as refused.
func (s *Sender) pass(it *item) {
	f := it.flight
	it.passed, f.anyPassed, f.frame = true, true, submitFrame{}
	s.releaseHolders(it)
	refused := f.roaming && f.refusals != nil && it.refusers.count() > 0
	for number, copied := range f.wrote {
		refused = refused && (copied == 0 || it.refusers.has(number))
	}
	if !refused {
		return
	}
	// One node's word that it has expired, or that it cannot tell, is no outcome.
	if code := Commonest(s.refusalsOf(it)); code != protocol.CodeExpired && !cannotKnow(code) {
		s.fail(it, s.refusal(it, code))
	}
}

// review finds the contested items, in one pass from the newest.
func (s *Sender) review(now time.Time) {
	s.reviewed = now
	// For each account and link, the latest copy of a later call that was not refused.
	admitted := make(map[*account][]uint64)
	for f := s.queue.newest; f != nil; f = f.older {
		for i := len(f.items) - 1; i >= 0 && f.wrote != nil; i-- {
			it := &f.items[i]
			if it.contested = false; it.ended || it.passed || it.account == nil || it.account.open == 1 {
				continue
			}
			latest, passers := admitted[it.account], 0
			if latest == nil {
				latest = make([]uint64, len(s.links))
				admitted[it.account] = latest
			}
			for number, copied := range f.wrote {
				if !it.refusers.has(number) {
					latest[number] = max(latest[number], copied)
				} else if latest[number] >= copied {
					passers++
				}
			}
			it.contested = f.roaming && passers > 0
		}
	}
}
