package inorder

import (
	"maps"
	"slices"
	"time"

	"tidewater/protocol"
)

// Review is what time does to a queue.
type Review[F any] struct {
	// Lapsed lifts the marks that expire before it.
	Lapsed protocol.Stamp
	// Stale ends the wait of the frames that came by then.
	Stale time.Duration
	// Pass takes a frame that goes on. Refuse takes one that cannot, and returns what must stand in its place.
	Pass   func(F)
	Refuse func(F) Refusal
}

// Review lifts the marks that have lapsed, and ends the waits that have run out. Such a frame
// is refused if it would pass a mark of one of its accounts, and otherwise goes on.
func (q *Queue[F]) Review(r Review[F]) {
	q.lapse(r.Lapsed)
	q.Advance(r.Pass)
	q.endWaits(r)
	q.tidy()
	q.Advance(r.Pass)
}

// standing goes through the marks that have not been lifted, oldest first.
func (q *Queue[F]) standing(yield func(*mark) bool) {
	for _, m := range q.outwaited {
		if m.stands() && !yield(m) {
			return
		}
	}
	for i := range q.places {
		if m := q.places[i].mark; m.stands() && !yield(m) {
			return
		}
	}
}

// endWaits clears the way up to the last stale frame. What the accounts of a refused frame have waiting behind that
// is refused too. Otherwise each frame in turn would wait out its time for the lifting of the one before.
func (q *Queue[F]) endWaits(r Review[F]) {
	stale := len(q.places)
	for stale > 0 && (q.places[stale-1].mark != nil || q.places[stale-1].Since > r.Stale) {
		stale--
	}
	if stale == 0 {
		return
	}
	barred, failed := q.barred, Accounts(0)
	for at := range q.places {
		p := &q.places[at]
		if p.Accounts&failed != 0 || at < stale && p.Accounts&barred != 0 {
			failed |= p.Accounts
			refusal := r.Refuse(p.Frame)
			q.charge(-p.Bytes)
			*p = place[F]{mark: q.newMark(refusal)}
		}
		if p.mark.stands() && at < stale {
			p.mark.outwaited, barred = true, barred|p.mark.accounts
		}
	}
}

// tidy forgets the marks that have been lifted, and the early IDs that no mark can have.
func (q *Queue[F]) tidy() {
	places, early := len(q.places), len(q.early)
	q.places = slices.DeleteFunc(q.places, func(p place[F]) bool { return p.mark != nil && !p.mark.stands() })
	oldest := q.made + 1
	q.refused = 0
	for m := range q.standing {
		oldest, q.refused = min(oldest, m.number), q.refused|m.accounts
	}
	maps.DeleteFunc(q.early, func(_ key, made uint64) bool { return made < oldest })
	q.charge((len(q.places)-places)*placeBytes + (len(q.early)-early)*earlyBytes)
}
