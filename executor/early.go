package executor

import (
	"tidewater/executor/internal/flat"
	"tidewater/protocol"
)

const (
	// maxEarly bounds the early cancels of one owner. The oldest gives way.
	maxEarly = 1024
	// maxAllEarly bounds those of all owners.
	maxAllEarly = 1 << 20
)

// earlyCancels stop orders of other keys, if those come within freshTime. By then, at the default max_expiry_ms,
// any order from before the cancel has expired. They spend no nonce, so they cannot shut a key out.
type earlyCancels struct {
	names  *flat.Map[Name, earlyCancel]
	owners *flat.Map[protocol.PublicKey, earlyList]
	visits *flat.Queue[visit] // one for each owner
	now    *protocol.Stamp
}

type earlyCancel struct {
	Until protocol.Stamp
	Next  flat.Ref
}

type earlyList struct {
	First, Last flat.Ref
	Count       uint32
}

func newEarlyCancels(store *flat.Store, now *protocol.Stamp) earlyCancels {
	return earlyCancels{
		flat.NewMap[Name, earlyCancel](store, "executor/early", maxAllEarly),
		flat.NewMap[protocol.PublicKey, earlyList](store, "executor/early-owners", maxAllEarly),
		flat.NewQueue[visit](store, "executor/early-visits", maxAllEarly), now,
	}
}

// add notes an early cancel, and reports whether there was room.
func (e *earlyCancels) add(name Name) bool {
	until := *e.now + freshTime
	if ref := e.names.Find(&name); ref != 0 {
		e.names.Value(ref).Until = until
		return true
	}
	if e.names.Full() {
		return false
	}
	owner := e.owners.Find(&name.Owner)
	if owner == 0 {
		owner = e.owners.Add(&name.Owner)
		e.visits.Push(visit{until, owner})
	}
	list, ref := e.owners.Value(owner), e.names.Add(&name)
	e.names.Value(ref).Until = until
	if e.push(list, ref); list.Count > maxEarly {
		e.names.Remove(e.pop(list))
	}
	return true
}

func (e *earlyCancels) push(list *earlyList, ref flat.Ref) {
	if list.Count == 0 {
		list.First = ref
	} else {
		e.names.Value(list.Last).Next = ref
	}
	list.Last, list.Count = ref, list.Count+1
}

func (e *earlyCancels) pop(list *earlyList) flat.Ref {
	first := list.First
	list.First, list.Count = e.names.Value(first).Next, list.Count-1
	return first
}

func (e *earlyCancels) stops(name Name) bool {
	holds := func(name Name) bool {
		ref := e.names.Find(&name)
		return ref != 0 && e.names.Peek(ref).Value.Until >= *e.now
	}
	return e.names.Len() > 0 && (holds(name) || holds(Name{Owner: name.Owner, Nonce: name.Nonce}))
}

// forget drops the cancels that have lapsed.
func (e *earlyCancels) forget() {
	for first := e.visits.Peek(0); first != nil && first.At < *e.now; first = e.visits.Peek(0) {
		owner := e.visits.Pop().Ref
		list := e.owners.Value(owner)
		for range list.Count {
			if ref := e.pop(list); e.names.Value(ref).Until < *e.now {
				e.names.Remove(ref)
			} else {
				e.push(list, ref)
			}
		}
		if list.Count == 0 {
			e.owners.Remove(owner)
		} else {
			e.visits.Push(visit{*e.now + freshTime, owner})
		}
	}
}
