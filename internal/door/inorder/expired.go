package inorder

import (
	"slices"

	"tidewater/protocol"
)

// A call that came just too late may have reached a nearer node in time, so its own account's next calls wait for the
// relay. Its client hears no refusal, and so cannot release it. No other account may be made to wait for that.

// expired is a queue's marks of such calls.
type expired struct {
	marks []*mark
	// owner is the account of them all, whole because anyone can pick a key that shares a bit of Accounts.
	owner protocol.PublicKey
}

// MarkExpired is Mark for calls that came too late. Call GiveWay for their owner first.
func (q *Queue[F]) MarkExpired(r Refusal, owner protocol.PublicKey) {
	q.Mark(r)
	m := q.places[len(q.places)-1].mark
	m.expired, q.expired = true, expired{append(q.expired.marks, m), owner}
}

// GiveWay ends all such marks unless they are the account's own. It reports whether it ended any.
func (q *Queue[F]) GiveWay(account protocol.PublicKey) bool {
	if len(q.expired.marks) == 0 || account == q.expired.owner {
		return false
	}
	for _, m := range q.expired.marks {
		if m.stands() {
			q.endAwaiting(m.ids[0], func(twin *mark) bool { return twin.expired })
		}
	}
	q.expired = expired{}
	return true
}

// tidyExpired forgets those that have ended.
func (q *Queue[F]) tidyExpired() {
	q.expired.marks = slices.DeleteFunc(q.expired.marks, func(m *mark) bool { return !m.stands() })
}
