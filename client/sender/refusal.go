package sender

import (
	"fmt"
	"time"

	"tidewater/protocol"
)

// A caller who is told that a transaction has expired signs another, so that answer must
// come from nodes that have looked for it and would know.

// A node that refuses to forward is not the first choice for restAfterRefusal.
const restAfterRefusal = time.Second

func (s *Sender) onRefusals(from *link, refusals []protocol.Refusal, now time.Time) {
	from.refusals += len(refusals)
	var newest *item
	for i := range refusals {
		refusal := &refusals[i]
		if refusal.Code == protocol.CodeBadSignature {
			from.accused = now
		}
		if refusal.Code.Sheds() {
			from.limit = refusal.Code
		}
		if AboutTheClock(refusal.Code) {
			from.refresh(now)
		}
		newest = s.find(&refusal.ID, newest)
		if len(s.awaited) > 0 && cannotKnow(refusal.Code) {
			for it := s.awaited[refusal.ID]; it != nil; it = it.twin {
				it.unsure = refusal.Code
				if refusal.Code == protocol.CodePruned && it.hasTurn() {
					it.turn.pruned.add(from.number)
				}
			}
		}
		if refusal.Code == protocol.CodeNoPass && newest != nil && !newest.ended {
			from.noteLacked(newest)
		}
		if turnsAway(refusal.Code) {
			s.noteMiss(refusal.ID, newest, from)
		}
		// Copies with one ID may differ in their signatures.
		ambiguous := refusal.Code == protocol.CodeBadSignature && newest != nil && newest.twin != nil
		for it := newest; it != nil && !ambiguous; it = it.twin {
			s.onRefusal(it, from, refusal.Code, now)
			if it.flight.bundle != nil {
				s.heed(it, from, now)
			} else if err := s.verdict(it, false); err != nil {
				s.fail(it, err)
			}
		}
	}
	if s.source == from && from.rested.After(now) {
		s.chooseSource(now)
	}
}

func (s *Sender) onRefusal(it *item, from *link, code protocol.Code, now time.Time) {
	f := it.flight
	if f.due = now; f.roaming {
		s.upset = now
	}
	switch {
	case code == 0, code == protocol.CodeLimit: // a limit refuses the watch, not the transaction
		return
	case code == protocol.CodeExpired && f.bundle != nil:
		return
	case code == protocol.CodeExpired && !f.looked.has(from.number):
		if f.carried.has(from.number) && !f.asking.has(from.number) {
			f.asking.add(from.number)
			f.reached.remove(from.number)
			from.resend(f)
		}
		return
	case code == protocol.CodeExpired:
	case cannotKnow(code) || it.question():
		if it.unsure = code; code == protocol.CodePruned && f.bundle != nil {
			f.bundle.pruned.add(from.number)
		}
	default:
		if f.wrote != nil && f.wrote[from.number] != 0 {
			it.refusers.add(from.number)
		}
		if f.roaming && (code == protocol.CodeBusy || code == protocol.CodeBehind) {
			from.rested = now.Add(restAfterRefusal)
		}
	}
	s.noteRefusal(it, from, code)
	it.shedders.remove(from.number)
	switch code {
	case protocol.CodeBehind:
		s.turnAway(it, from)
	case protocol.CodeBusy:
		it.shedders.add(from.number)
		from.shed = now
	}
}

// turnAway marks the nodes that refused an item as behind, so that they get
// another copy once they are ready. If only a few nodes trail the rest, it
// leaves them unmarked, because they will have the item from their peers.
func (s *Sender) turnAway(it *item, from *link) {
	if it.taken { // a chain keeps its order without the copies, which would only make a slow node slower
		from.turnedAway = from.turnedAway || it.flight.bundle == nil || it.refusers.count() >= s.enough(it.flight)
	} else if f := it.flight; !f.roaming && f.refusals != nil && it.refusers.count() >= s.enough(f) {
		for number, code := range s.refusalsOf(it) {
			l := s.links[number]
			l.turnedAway = l.turnedAway || l.up && code == protocol.CodeBehind && it.refusers.has(number)
		}
	}
}

// cannotKnow reports whether a node's answer says only that it cannot tell.
func cannotKnow(code protocol.Code) bool {
	return code == protocol.CodePruned || code == protocol.CodeNotHeld || code == protocol.CodeTimeout
}

// turnsAway reports whether a node's answer says that it did not admit a copy.
func turnsAway(code protocol.Code) bool {
	return code != 0 && code != protocol.CodeLimit && !cannotKnow(code)
}

// coversEveryCopy reports whether a node that answers so has nothing of an earlier copy either.
func coversEveryCopy(code protocol.Code) bool { return code.Final() || AboutTheClock(code) }

// question reports whether the item had expired before it was submitted, so
// that the caller is only asking what became of it.
func (it *item) question() bool { return it.flight.bundle == nil && it.id.Expiry() < it.flight.born }

// noteAttempt records that f is being written to l.
func (s *Sender) noteAttempt(f *Flight, l *link, now time.Time) {
	if !f.roaming && (l.replaying || f.created.Before(l.intact)) && f.carried.count() < s.enough(f) {
		f.sent = now // no receipt was to be expected so far
	}
	s.noteCopy(f, l)
	f.reached.add(l.number)
	f.carried.add(l.number)
	s.forgetRefusals(f, l)
}

// forgetRefusals is for a node that is to answer anew.
func (s *Sender) forgetRefusals(f *Flight, l *link) {
	if f.refusals == nil || f.roaming {
		return
	}
	for i := range f.items {
		if row := s.refusalsOf(&f.items[i]); row[l.number] != 0 {
			row[l.number] = 0
			f.items[i].answers.remove(l.number)
		}
	}
}

// noteTaker records, before f is resent, that l's node may have admitted the
// items that it did not refuse.
func (s *Sender) noteTaker(f *Flight, l *link) {
	for i := range f.items {
		it := &f.items[i]
		if it.noteReach(l); !f.roaming && (f.refusals == nil || s.refusalsOf(it)[l.number] == 0) {
			it.takers.add(l.number)
			it.taken = it.taken || it.takers.count() >= s.enough(f)
		}
	}
}

// noteTaken marks the items of f that enough nodes were sent and did not refuse.
func (s *Sender) noteTaken(f *Flight) {
	for i := range f.items {
		it, silent := &f.items[i], f.reached.count()
		if f.refusals != nil {
			silent -= it.answers.count()
		}
		it.taken = it.taken || !f.roaming && silent >= s.enough(f)
	}
}

func (s *Sender) refusalsOf(it *item) []protocol.Code {
	return it.flight.refusals[int(it.index)*len(s.links):][:len(s.links)]
}

func (s *Sender) noteRefusal(it *item, from *link, code protocol.Code) {
	f := it.flight
	switch {
	case it.taken && !coversEveryCopy(code):
		return
	case !f.addressed.has(from.number), f.roaming && !f.tried.has(from.number):
		return
	}
	if f.refusals == nil {
		f.refusals = make([]protocol.Code, len(f.items)*len(s.links))
		for i := range f.items {
			f.items[i].answers = set{}
		}
	}
	it.answers.add(from.number)
	s.refusalsOf(it)[from.number] = code
}

func occurrences(row []protocol.Code, code protocol.Code) (count int) {
	for _, given := range row {
		if given == code {
			count++
		}
	}
	return count
}

// enough returns how many of the flight's targets must agree for one to be
// honest, or all of them if they are fewer.
func (s *Sender) enough(f *Flight) int { return min(s.genesis.F()+1, len(f.targets)) }

// quorum is how many nodes must have a copy of f, or refuse it, for that to mean something. Fewer could all be liars.
func (s *Sender) quorum(f *Flight) int {
	if f.roaming {
		return 1
	}
	return s.enough(f)
}

// widely reports whether refusers has every reachable target of the flight, or
// all but as many as can be faulty.
func (s *Sender) widely(f *Flight, refusers set) bool {
	return refusers != (set{}) && (refusers.count() >= len(f.targets)-s.genesis.F() || !s.awaits(f, refusers))
}

// awaits reports whether a target of f that is up is not among those that have answered.
func (s *Sender) awaits(f *Flight, answered set) bool {
	silent := f.addressed.without(answered)
	return silent.without(s.up) != silent
}

// verdict returns the refusal that ends an item, or nil. Every reachable node
// must have refused the item, or all but f nodes once it is late.
func (s *Sender) verdict(it *item, late bool) error {
	f := it.flight
	if f.refusals == nil || it.answers == (set{}) {
		return nil
	}
	refused, awaited := it.answers.count(), s.awaits(f, it.answers)
	// Relays come with no bound on liars, so one that is down would add nothing.
	if refused < s.enough(f) && (awaited || !s.config.Relayed) {
		return nil
	}
	if awaited && !f.roaming && (!late || refused < len(f.targets)-s.genesis.F()) {
		return nil
	}
	row := s.refusalsOf(it)
	switch code := Commonest(row); {
	case occurrences(row, protocol.CodeExpired) >= s.enough(f):
		return s.refusal(it, protocol.CodeExpired)
	case code == protocol.CodeExpired, cannotKnow(code), it.question() && !code.Final():
		return nil
	default:
		return s.refusal(it, code)
	}
}

// refusal returns the error for a refused item. It passes on a final code only
// if the client confirms the fault itself. Send has already checked everything
// but the signature.
func (s *Sender) refusal(it *item, code protocol.Code) error {
	if code.Final() {
		if !it.tx.Verify(s.genesis.Network(), it.id) {
			return protocol.CodeBadSignature.Err()
		}
		code = protocol.CodeInternal
	}
	return &RefusedError{Code: code, Count: it.answers.count(), skew: s.clock.skew}
}

// noReceipt says why it ends with neither a receipt nor a refusal.
func (it *item) noReceipt() error {
	switch {
	case it.unsure != 0:
		return fmt.Errorf("%w (a node that could not tell said %v)", ErrNoReceipt, it.unsure)
	case it.flight.wrote == nil:
		return fmt.Errorf("%w (this call sent nothing, since no node could be reached in time: %w)", ErrNoReceipt, ErrNotSent)
	}
	return ErrNoReceipt
}
