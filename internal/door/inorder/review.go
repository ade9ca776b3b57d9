package inorder

import (
	"maps"
	"math"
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
	// Stalled says that no receipt or relay could have lifted a mark, so none is passed by other accounts.
	Stalled bool
	// Pass takes a frame that goes on. Refuse takes one that cannot, and returns what must stand in its place.
	Pass   func(F)
	Refuse func(F) Refusal
}

// leastUntidy is how many entries a queue may gain before it is worth tidying.
const leastUntidy = 16

// Review lifts the marks that have lapsed, and ends the waits that have run out. Such a frame
// is refused if it would pass a mark of one of its accounts, or any in a stall, and otherwise goes on.
// It costs nearly nothing unless one of those may be due, or the queue has doubled.
func (q *Queue[F]) Review(r Review[F]) {
	if r.Lapsed <= q.firstLapse && r.Stale < q.firstSince && q.entries() <= 2*q.tidied+leastUntidy {
		return
	}
	q.lapse(r.Lapsed)
	q.Advance(r.Stale, r.Pass)
	q.endWaits(r)
	q.tidy()
	q.Advance(r.Stale, r.Pass)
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

// endWaits passes or refuses every frame up to the last stale one. When it
// refuses a frame, it also refuses the later frames of the same accounts.
// Otherwise each would wait its full time behind the one before.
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
			q.refuse(p, r.Refuse(p.Frame))
		}
		switch {
		case !p.mark.stands() || at >= stale:
		case r.Stalled:
			barred = EveryAccount
		default:
			p.mark.outwaited, barred = true, barred|p.mark.accounts
		}
	}
}

// tidy forgets the marks that have been lifted, and the early IDs that no mark can have.
func (q *Queue[F]) tidy() {
	places, early := len(q.places), len(q.early)
	q.places = slices.DeleteFunc(q.places, func(p place[F]) bool { return p.mark != nil && !p.mark.stands() })
	oldest := q.made + 1
	q.bounds = noBounds
	for i := range q.places {
		q.include(q.places[i].mark, q.places[i].Since)
	}
	for m := range q.standing {
		oldest = min(oldest, m.number)
		q.include(m, 0)
	}
	maps.DeleteFunc(q.early, func(_ protocol.ID, made uint64) bool { return made < oldest })
	q.charge((len(q.places)-places)*placeBytes + (len(q.early)-early)*earlyBytes)
	q.tidyExpired()
	q.tidied = q.entries()
}

func (q *Queue[F]) entries() int { return q.Len() + len(q.early) + len(q.expired.marks) }

// bounds covers all that a queue has held since it was last tidied.
type bounds struct {
	refused    Accounts // of the marks
	firstLapse protocol.Stamp
	firstSince time.Duration
	tidied     int // the entries that were left then
}

var noBounds = bounds{firstLapse: protocol.MaxStamp, firstSince: math.MaxInt64}

// include takes a mark, or if that is nil, a frame's Since.
func (b *bounds) include(m *mark, since time.Duration) {
	if m == nil {
		b.firstSince = min(b.firstSince, since)
	} else {
		b.refused, b.firstLapse = b.refused|m.accounts, min(b.firstLapse, m.lapses)
	}
}
