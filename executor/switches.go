package executor

import (
	"cmp"
	"container/heap"
	"errors"
	"time"

	"tidewater/executor/internal/flat"
	"tidewater/protocol"
)

// LongestSwitch is the longest wait that CancelAllAfter takes.
const LongestSwitch = time.Hour

// ErrLongSwitch means that a wait is negative, or over LongestSwitch.
var ErrLongSwitch = errors.New("the wait must be from 0 to 3,600,000 ms")

// CancelAllAfter sets the owner's dead man's switch: all its orders are cancelled once the settled time
// is wait past the call's time. A later call replaces it, and a wait of zero clears it. It spends the call's nonce.
func (o *Orders[T]) CancelAllAfter(call *Call, wait time.Duration) error {
	if wait < 0 || wait > LongestSwitch {
		return ErrLongSwitch
	}
	if err := o.x.Spend(call); err != nil {
		return err
	}
	owner := o.accounts.Find(&call.Owner)
	isNew := owner == 0 || o.accounts.Peek(owner).Value.Deadline == 0
	switch {
	case isNew && wait == 0:
		return nil
	case isNew && o.switches.Len() >= o.switchesFor(call), owner == 0 && o.accounts.Full():
		return ErrFull
	}
	owner = o.accountOf(&call.Owner)
	if o.switches.clear(owner); wait > 0 {
		o.switches.set(owner, call.Entry.Time+protocol.SpanOf(wait), call.Entry.Position)
	}
	o.dropIfIdle(owner)
	return nil
}

// switchesFor returns how many switches leave no room for a call's. Guests come and go without end, so they get less.
// Each other key has one owner, and so always finds room.
func (o *Orders[T]) switchesFor(call *Call) int {
	if o.x.nonces.signers.Peek(call.signer).Value.Guest {
		return o.config.Limit
	}
	return o.config.Limit + o.x.config.Keys
}

func (o *Orders[T]) trip(owner flat.Ref) {
	if o.config.Tripped != nil {
		o.config.Tripped(o.accounts.Peek(owner).Key)
	}
	o.sweep(owner) // the deadline keeps the account meanwhile
	o.switches.clear(owner)
	o.dropIfIdle(owner)
}

// switches is a heap of the accounts that have a deadline. It is not saved. No two have one SetAt, so its first is the same on every copy.
type switches struct {
	accounts *flat.Map[protocol.PublicKey, account]
	owners   []flat.Ref
	places   []int32 // in owners, by Ref
}

func (s *switches) load() {
	for owner := range s.accounts.Refs() {
		if s.accounts.Peek(owner).Value.Deadline != 0 {
			s.Push(owner)
		}
	}
	heap.Init(s)
}

func (s *switches) first() (flat.Ref, *account) {
	if len(s.owners) == 0 {
		return 0, nil
	}
	return s.owners[0], &s.accounts.Peek(s.owners[0]).Value
}

func (s *switches) set(owner flat.Ref, deadline protocol.Stamp, position uint64) {
	a := s.accounts.Value(owner)
	a.Deadline, a.SetAt = deadline, position
	heap.Push(s, owner)
}

func (s *switches) clear(owner flat.Ref) {
	if a := s.accounts.Value(owner); a.Deadline != 0 {
		heap.Remove(s, int(s.places[owner]))
		a.Deadline, a.SetAt = 0, 0
	}
}

func (s *switches) Len() int { return len(s.owners) }

func (s *switches) Less(i, j int) bool {
	a, b := &s.accounts.Peek(s.owners[i]).Value, &s.accounts.Peek(s.owners[j]).Value
	return cmp.Or(cmp.Compare(a.Deadline, b.Deadline), cmp.Compare(a.SetAt, b.SetAt)) < 0
}

func (s *switches) Swap(i, j int) {
	s.owners[i], s.owners[j] = s.owners[j], s.owners[i]
	s.places[s.owners[i]], s.places[s.owners[j]] = int32(i), int32(j)
}

func (s *switches) Push(element any) {
	owner := element.(flat.Ref)
	s.places = append(s.places, make([]int32, max(int(owner)+1-len(s.places), 0))...)
	s.places[owner], s.owners = int32(len(s.owners)), append(s.owners, owner)
}

func (s *switches) Pop() any {
	s.owners = s.owners[:len(s.owners)-1]
	return nil
}
