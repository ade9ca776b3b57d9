package order

import (
	"slices"

	"tidewater/protocol"
)

// Frozen is a copy of the state between two blocks. It never changes, so another goroutine can sort
// and encode it while the Order goes on. Its methods take a transaction's index in Slots and Refs.
type Frozen struct {
	Slots []Slot
	Refs  []protocol.Ref

	debt      Stamp
	frontiers []Stamp
	entries   []frozenEntry
	entryOf   []int32 // by transaction
	rows      []Stamp // with no padding
}

// frozenEntry is an entry, or a transaction that no lane lists.
type frozenEntry struct {
	first    Stamp // in the lowest lane that lists it
	head     int32
	row      int32 // from the second listing on
	lane     uint8
	length   uint8
	listings uint8
	owed     bool
}

// Freeze copies the state after the last Advance. It reads each table once, and nearly in sequence.
func (o *Order) Freeze() *Frozen {
	o.catchUp()
	z := &Frozen{
		Slots: make([]Slot, 0, o.pending), Refs: make([]protocol.Ref, 0, o.pending), entryOf: make([]int32, 0, o.pending),
		debt: o.valve.debt, frontiers: slices.Clone(o.frontiers),
		entries: make([]frozenEntry, 0, o.pending), rows: make([]Stamp, 0, o.countShared()*o.n),
	}
	for id := range o.entries {
		e := &o.entries[id]
		if e.length == 0 && e.entry != noEntry {
			continue
		}
		z.entries = z.entries[:len(z.entries)+1]
		frozen := &z.entries[len(z.entries)-1]
		if frozen.head, frozen.row, frozen.length = int32(len(z.Slots)), nowhere, 1; e.length == 0 {
			z.add(Slot(id), &o.refs[id])
			continue
		}
		row := o.peek(entryID(id))
		frozen.lane, frozen.length, frozen.listings, frozen.owed = uint8(e.lanes.lowest()), e.length, e.listings, o.isOwed(e)
		if frozen.first = row[frozen.lane]; e.listings > 1 {
			frozen.row, z.rows = int32(len(z.rows)/o.n), append(z.rows, row...)
		}
		for s := e.head; s != NoSlot; s = o.entries[s].next {
			z.add(s, &o.refs[s])
		}
	}
	return z
}

// countShared counts the entries that more than one lane lists.
func (o *Order) countShared() (count int) {
	for id := range o.entries {
		count += oneIf(o.entries[id].length > 0) & oneIf(o.entries[id].listings > 1)
	}
	return count
}

func (z *Frozen) add(s Slot, ref *protocol.Ref) {
	z.Slots, z.Refs, z.entryOf = append(z.Slots, s), append(z.Refs, *ref), append(z.entryOf, int32(len(z.entries)-1))
}

func (z *Frozen) row(e *frozenEntry) []Stamp {
	return z.rows[int(e.row)*len(z.frontiers):][:len(z.frontiers)]
}

// Listers is Order.Listers.
func (z *Frozen) Listers(i int) int { return int(z.entries[z.entryOf[i]].listings) }

// Reported is Order.Reported.
func (z *Frozen) Reported(lane, i int) bool {
	e := &z.entries[z.entryOf[i]]
	if e.row == nowhere {
		return e.listings == 1 && int(e.lane) == lane
	}
	return z.row(e)[lane] != Missing
}

// Stamps is Order.Stamps.
func (z *Frozen) Stamps(i int, into []Stamp) []Stamp {
	e, from := &z.entries[z.entryOf[i]], len(into)
	if e.row != nowhere {
		into = append(into, z.row(e)...)
	} else {
		for range z.frontiers {
			into = append(into, Missing)
		}
	}
	if e.listings == 1 {
		into[from+int(e.lane)] = e.first
	}
	if behind := i - int(e.head); behind > 0 {
		shift(into[from:], Stamp(behind))
	}
	return into
}
