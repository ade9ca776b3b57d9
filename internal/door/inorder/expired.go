package inorder

import (
	"maps"
	"slices"

	"tidewater/protocol"
)

// A call that came just too late may have reached a nearer node in time, so its own account's next calls wait for the
// relay. Its client hears no refusal, and so cannot release it. No other account may be made to wait for that.

// ownerBytes is the memory of an entry in expired.owners.
const ownerBytes = 64

// expired is a queue's marks of such calls.
type expired struct {
	marks []*mark
	// owners has their accounts, whole because anyone can pick a key that shares a bit of Accounts.
	// Each has the mark of its own that lapses last.
	owners map[protocol.PublicKey]*mark
}

// MarkExpired is Mark for calls that came too late, whose accounts are owners.
func (q *Queue[F]) MarkExpired(r Refusal, owners map[protocol.PublicKey]bool) {
	q.Mark(r)
	m, e := q.places[len(q.places)-1].mark, &q.expired
	m.expired, e.marks = true, append(e.marks, m)
	if e.owners == nil {
		e.owners = map[protocol.PublicKey]*mark{}
	}
	before := len(e.owners)
	for owner := range owners {
		if last := e.owners[owner]; !last.stands() || last.lapses <= m.lapses {
			e.owners[owner] = m
		}
	}
	q.charge((len(e.owners) - before) * ownerBytes)
}

// HasExpired reports whether an account lately had such a mark.
func (q *Queue[F]) HasExpired(account protocol.PublicKey) bool {
	return q.expired.owners[account] != nil
}

// LiftExpired ends all such marks, and reports whether there were any.
func (q *Queue[F]) LiftExpired() bool {
	lifted := q.expired.marks
	for _, m := range lifted {
		if m.stands() {
			q.endAwaiting(m.keys[0], func(twin *mark) bool { return twin.expired })
		}
	}
	q.charge(-len(q.expired.owners) * ownerBytes)
	q.expired = expired{}
	return len(lifted) > 0
}

// tidyExpired forgets those that have ended.
func (q *Queue[F]) tidyExpired() {
	e := &q.expired
	before := len(e.owners)
	e.marks = slices.DeleteFunc(e.marks, func(m *mark) bool { return !m.stands() })
	maps.DeleteFunc(e.owners, func(_ protocol.PublicKey, m *mark) bool { return !m.stands() })
	q.charge((len(e.owners) - before) * ownerBytes)
}
