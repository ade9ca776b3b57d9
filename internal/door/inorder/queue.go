// Package inorder keeps one connection's frames in the order in which they were sent.
//
// What this node refuses, another may admit, and this one then relays it. If it had listed the
// connection's next frame meanwhile, a cancel would be ahead of its order. So a refused frame leaves
// a mark in the connection's Queue, and later frames wait behind that until it is lifted.
//
// The work is done once for each frame, and does not grow with the length of the queue, but in Review.
// The package has no clock, lock or goroutine.
package inorder

import (
	"math"
	"slices"
	"time"

	"tidewater/protocol"
)

// Accounts is a set of them, which may hold a few more than were put in.
type Accounts uint64

// EveryAccount stands for those of a frame that nobody has looked into.
const EveryAccount = ^Accounts(0)

// AccountOf returns the set that has tx's.
func AccountOf(tx protocol.Tx) Accounts { return 1 << (tx.Account()[0] % 64) }

// placeBytes is the memory of a place in a queue, apart from its frame or its mark.
const placeBytes = 96

// Group is what all the queues of a node share. The zero value is ready for use.
type Group struct {
	bytes int
	// awaiting has, for the ID that each mark awaits, the last queue that came to await it.
	awaiting map[protocol.ID]*marks
}

// Bytes returns the memory that all its queues hold.
func (g *Group) Bytes() int { return g.bytes }

// Queue is one connection's marks and waiting frames, oldest first.
type Queue[F any] struct {
	marks
	places []place[F]
	// outwaited has the marks for which a frame has waited in vain. They hold back only their own
	// accounts, or one account could shut out all the others of a gateway.
	outwaited []*mark
	barred    Accounts // those of outwaited
	left      uint64   // how many frames have gone on
	expired   expired
	bounds
}

// place has a mark, or else a frame.
type place[F any] struct {
	mark *mark
	Waiter[F]
	passed uint64 // zero, or one more than the frames that had left when MarkPassed made it
}

// Waiter is a frame that waits for its turn.
type Waiter[F any] struct {
	Frame    F
	Accounts Accounts
	Since    time.Duration
	Bytes    int
}

// New returns an empty queue. stir is called whenever a mark has been lifted, so that Advance may be due.
func New[F any](group *Group, stir func()) *Queue[F] {
	return &Queue[F]{marks: marks{group: group, stir: stir}, bounds: noBounds}
}

// Len returns the number of its marks and frames.
func (q *Queue[F]) Len() int { return len(q.places) + len(q.outwaited) }

// Bytes returns the memory that it holds. Its owner sets the limit.
func (q *Queue[F]) Bytes() int { return q.bytes }

// Holds reports whether a new frame of these accounts would have to wait.
func (q *Queue[F]) Holds(accounts Accounts) bool { return len(q.places) > 0 || accounts&q.barred != 0 }

// Refused returns the accounts that have a mark, or lately had one.
func (q *Queue[F]) Refused() Accounts { return q.refused }

// Mark puts a refusal at the end.
func (q *Queue[F]) Mark(r Refusal) { q.insert(len(q.places), place[F]{mark: q.newMark(r)}) }

// MarkPassed records the refusal of a frame that had already left the queue.
// Its mark goes ahead of everything queued, except other such marks made since
// the last frame left.
func (q *Queue[F]) MarkPassed(r Refusal) {
	if len(q.outwaited) > 0 {
		q.requeue(0)
	}
	at := len(q.places)
	for at > 0 && q.places[at-1].passed != q.left+1 {
		at--
	}
	q.insert(at, place[F]{mark: q.newMark(r), passed: q.left + 1})
}

// Wait puts a frame at the end.
func (q *Queue[F]) Wait(w Waiter[F]) { q.insert(len(q.places), place[F]{Waiter: w}) }

// Replace puts another copy of a refused frame in the place of its mark, and lifts that for the IDs that
// are admitted now. first is the copy's first ID. It reports false unless one mark has them all. Call Advance after it.
func (q *Queue[F]) Replace(w Waiter[F], first protocol.ID, admitted []protocol.ID) bool {
	former := func(m *mark) bool { return m.stands() && m.ids[0] == first }
	if at := slices.IndexFunc(q.outwaited, former); at >= 0 {
		q.requeue(at)
	}
	at := slices.IndexFunc(q.places, func(p place[F]) bool { return former(p.mark) })
	if at < 0 {
		return false
	}
	old := q.places[at]
	later, found := old.mark.idsAfter(admitted)
	if !found {
		return false
	}
	q.Lift(admitted)
	if len(old.mark.ids) > later { // it still stands for an earlier call
		at++
	}
	q.insert(at, place[F]{Waiter: w, passed: old.passed})
	return true
}

// Refuse puts a mark in the place of each waiting frame that picks accepts. refuse is as in Review.
func (q *Queue[F]) Refuse(picks func(F) bool, refuse func(F) Refusal) {
	for at := range q.places {
		if p := &q.places[at]; p.mark == nil && picks(p.Frame) {
			q.refuse(p, refuse(p.Frame))
			q.include(p.mark, 0)
		}
	}
}

func (q *Queue[F]) refuse(p *place[F], r Refusal) {
	q.charge(-p.Bytes)
	*p = place[F]{mark: q.newMark(r)}
}

// requeue gives the outwaited marks from one on their places again, until the next Advance.
func (q *Queue[F]) requeue(from int) {
	var places []place[F]
	for _, m := range q.outwaited[from:] {
		places = append(places, place[F]{mark: m})
	}
	q.places, q.outwaited, q.unbarred = append(places, q.places...), q.outwaited[:from], true
}

func (q *Queue[F]) insert(at int, p place[F]) {
	q.include(p.mark, p.Since)
	q.places = slices.Insert(q.places, at, p)
	q.charge(placeBytes + p.Bytes)
}

func (q *Queue[F]) pop() place[F] {
	p := q.places[0]
	q.places[0], q.places = place[F]{}, q.places[1:]
	q.charge(-placeBytes - p.Bytes)
	if p.mark == nil {
		q.left++
	}
	return p
}

// Advance passes on the frames whose turn has come, as far as they came by a time.
func (q *Queue[F]) Advance(until time.Duration, pass func(F)) {
	if q.unbarred {
		q.dropOutwaited()
	}
	for len(q.places) > 0 && !q.blocks(&q.places[0]) && (q.places[0].mark != nil || q.places[0].Since <= until) {
		p := q.pop()
		if p.mark == nil {
			pass(p.Frame)
		} else if p.mark.stands() {
			q.outwaited, q.barred = append(q.outwaited, p.mark), q.barred|p.mark.accounts
			q.charge(placeBytes)
		}
	}
	if q.Len() == 0 { // an idle connection keeps no memory
		q.places, q.outwaited, q.awaiting, q.early, q.expired, q.bounds = nil, nil, nil, nil, expired{}, noBounds
		q.charge(-q.bytes)
	}
}

// Next reports whether the oldest frame's turn has come, and returns its Since.
func (q *Queue[F]) Next() (since time.Duration, inTurn bool) {
	q.Advance(math.MinInt64, nil)
	if len(q.places) == 0 || q.blocks(&q.places[0]) {
		return 0, false
	}
	return q.places[0].Since, true
}

// Take removes the frame that Next has just found in turn.
func (q *Queue[F]) Take() F { return q.pop().Frame }

func (q *Queue[F]) blocks(p *place[F]) bool {
	return p.mark.stands() && !p.mark.outwaited || p.Accounts&q.barred != 0
}

// Empty forgets all marks, and gives up all frames.
func (q *Queue[F]) Empty(drop func(F)) {
	for first, m := range q.awaiting {
		q.unawait(first)
		for ; m != nil; m = m.twin {
			m.ids = nil
		}
	}
	q.unbarred = true
	q.Advance(math.MaxInt64, drop)
}

// dropOutwaited forgets the outwaited marks that have been lifted.
func (q *Queue[F]) dropOutwaited() {
	before := len(q.outwaited)
	q.outwaited = slices.DeleteFunc(q.outwaited, func(m *mark) bool { return !m.stands() })
	q.charge((len(q.outwaited) - before) * placeBytes)
	q.barred, q.unbarred = 0, false
	for _, m := range q.outwaited {
		q.barred |= m.accounts
	}
}
