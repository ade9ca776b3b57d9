package order

import "slices"

// Drop forgets pending transactions between two blocks, and frees their slots. They block nothing
// from then on, and are owed no longer.
func (o *Order) Drop(slots ...Slot) {
	o.catchUp()
	queued := false
	for _, s := range slots {
		if o.entries[s].entry != noEntry {
			id := o.isolate(s)
			e := &o.entries[id]
			if int(e.listings) <= o.f {
				e.lanes.count(o.lonely, -1)
			} else if !e.indexed() {
				queued = true
			}
			o.retire(id)
		}
		o.freeSlot(s)
		o.newest = NoSlot
	}
	if queued {
		gone := func(id entryID) bool { return o.entries[id].length == 0 }
		o.fresh = slices.DeleteFunc(o.fresh, gone)
	}
}

// isolate gives a listed transaction an entry of its own.
func (o *Order) isolate(s Slot) entryID {
	id := o.entries[s].entry
	if o.entries[id].head != s {
		id = o.split(id, o.offset(s))
	}
	if o.entries[id].length > 1 {
		o.split(id, 1)
	}
	return id
}

// Owes reports whether the last batch is still open.
func (o *Order) Owes() bool { return o.owed > 0 }
