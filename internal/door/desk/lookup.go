package desk

import (
	"cmp"
	"container/heap"
	"slices"

	"tidewater/protocol"
)

// lookup asks for the receipt of an ID that may be final already.
type lookup struct {
	id protocol.ID
	// hint is where the backend says that it is, or NoPosition.
	hint uint64
	// orElse is the refusal to send if there is no receipt, or zero for none.
	orElse protocol.Code
}

// soonest is a heap of lookups, since one that must wait for the feed may not hold up one that need not.
type soonest []lookup

func (h *soonest) Len() int           { return len(*h) }
func (h *soonest) Less(a, b int) bool { return (*h)[a].id.UnitExpiry() < (*h)[b].id.UnitExpiry() }
func (h *soonest) Swap(a, b int)      { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *soonest) Push(l any)         { *h = append(*h, l.(lookup)) }

func (h *soonest) Pop() any { return popLast((*[]lookup)(h)) }

// popLast lets go of a list's memory with its last item.
func popLast[T any](list *[]T) T {
	end := len(*list) - 1
	last := (*list)[end]
	*list = slices.Delete(*list, end, end+1)
	if end == 0 {
		*list = nil
	}
	return last
}

// lookUp posts a lookup. It needs the desk's lock.
func (c *Client) lookUp(l lookup, prompt bool) {
	if !c.openMail() {
		return
	}
	d := c.line.desk
	if prompt || l.orElse == protocol.CodeExpired && l.id.UnitExpiry() >= d.decided {
		if heap.Push(&c.prompt, l); !c.undecided {
			c.undecided, d.undecided = true, append(d.undecided, c)
		}
	} else {
		c.lookups = append(c.lookups, l)
	}
	c.posted()
}

// promptDue reports whether some prompt lookup need wait no longer. It needs the desk's lock.
func (c *Client) promptDue() bool {
	return len(c.prompt) > 0 && c.prompt[0].id.UnitExpiry() < c.line.desk.decided
}

// takeLookups returns one permit's. It needs the desk's lock.
func (c *Client) takeLookups() (lookups []lookup) {
	for len(lookups) < lookupsPerPermit && c.promptDue() {
		lookups = append(lookups, heap.Pop(&c.prompt).(lookup))
	}
	return append(lookups, cut(&c.lookups, lookupsPerPermit-len(lookups))...)
}

// decidedBy returns the expiry below which an ID with no position is no longer on its way to one, unless it lingers.
// A node that is not ready has nothing to wait for, since it will say only that.
func (d *Desk) decidedBy(state State) protocol.Stamp {
	if d.unready(state) != "" {
		return protocol.MaxStamp
	}
	return d.passedBy(state)
}

// passedBy is decidedBy, whether or not the node is ready.
func (d *Desk) passedBy(state State) protocol.Stamp {
	decided := cmp.Or(state.Final, state.Clock-protocol.SpanOf(state.lag())) - d.config.Genesis.Latest().Params.Deadline
	if state.Lingering != nil {
		return min(decided, state.Lingering.Time)
	}
	return decided
}

// wakeDecided starts the lookups that were waiting for the feed to pass their expiry.
func (d *Desk) wakeDecided() {
	decided := d.decidedBy(d.state())
	d.mu.Lock()
	defer d.mu.Unlock()
	d.decided = decided
	d.undecided = slices.DeleteFunc(d.undecided, func(c *Client) bool {
		c.wake()
		c.undecided = len(c.prompt) > 0
		return !c.undecided
	})
}

// resolve carries out a client's lookup. It returns the receipt, or else the
// refusal to send, which may be zero.
func (d *Desk) resolve(l lookup) (*protocol.Proven, protocol.Code) {
	var before State
	if l.orElse != 0 {
		before = d.state()
	}
	found, err := d.find(l.id, l.hint)
	if err == nil {
		if found, err = d.widen(found); err != nil && l.orElse != 0 {
			return nil, protocol.CodeNotHeld
		}
	}
	if err == nil || l.orElse == 0 {
		return found, 0
	}
	if failure := d.readFailure(before, err); failure.Code != protocol.CodeNotFound {
		return nil, failure.Code
	}
	switch {
	case l.orElse != protocol.CodeExpired:
	case l.id.UnitExpiry() >= d.decidedBy(before):
		return nil, protocol.CodeBehind
	case l.id.InBundle():
		if l.id.UnitExpiry() >= before.Horizon {
			return nil, protocol.CodeTimeout
		}
	case before.Lingering == nil, before.Closed.Has(l.id.UnitExpiry()):
	case before.Lingering.Names == nil, before.Lingering.mayHold(l.id):
		return nil, protocol.CodeTimeout // it is ordered whenever its body turns up, so there is no end to wait for
	}
	return nil, l.orElse
}
