package order

// openRun is an entry whose first members a lane has just reported, back to back. The listing is
// recorded once for all of them, when the run ends.
type openRun struct {
	entry entryID
	lane  int
	first Stamp
	count int  // zero when no run is open
	next  Slot // the report that would continue the run, or NoSlot
}

// Report records that a lane lists a pending transaction. Only the first stamp in each lane counts.
// Stamps must rise within a lane, from above its last frontier to below Missing; others are ignored.
//
// Transactions that every lane reports one after another with consecutive stamps, as those of one
// client frame are, cost little more than a single one.
func (o *Order) Report(lane int, s Slot, at Stamp) {
	run := &o.open
	if s == run.next && lane == run.lane && at == run.first+Stamp(run.count) && at < Missing {
		run.count++
		run.next = o.entries[s].next
		o.frontiers[lane] = at
		return
	}
	o.startRun(lane, s, at)
}

// Lonely counts the pending transactions in a lane that f or fewer lanes list.
func (o *Order) Lonely(lane int) int {
	lonely := o.lonely[lane]
	if run := &o.open; run.count > 0 {
		e := &o.entries[run.entry]
		if int(e.listings) < o.f && lane == run.lane {
			lonely += run.count
		} else if int(e.listings) == o.f && e.lanes.has(lane) {
			lonely -= run.count
		}
	}
	return lonely
}

func (o *Order) startRun(lane int, s Slot, at Stamp) {
	o.endRun()
	if at <= o.frontiers[lane] || at >= Missing {
		return
	}
	o.frontiers[lane] = at
	member := o.entries[s].slot
	id := member.entry
	if id < 0 {
		if id == noEntry {
			o.listFirst(lane, s, at)
		}
		return
	}
	e := &o.entries[id]
	if e.lanes.has(lane) {
		return
	}
	if e.head != s {
		id = o.split(id, o.offset(s))
	}
	if member.next == NoSlot {
		o.list(id, lane, at)
		return
	}
	o.open = openRun{entry: id, lane: lane, first: at, count: 1, next: member.next}
}

func (o *Order) endRun() {
	if o.open.count > 0 {
		o.listOpenRun()
	}
}

func (o *Order) listOpenRun() {
	run := &o.open
	if run.next != NoSlot {
		o.split(run.entry, run.count)
	}
	o.list(run.entry, run.lane, run.first)
	run.count, run.next = 0, NoSlot
}

// listFirst gives a transaction its first listing, in the entry before it if it continues that.
func (o *Order) listFirst(lane int, s Slot, at Stamp) {
	last, follows := o.newest, at == o.newestAt+1
	o.newest, o.newestAt = s, at
	if last != NoSlot && follows {
		if e := &o.entries[o.entries[last].entry]; e.listings == 1 && e.lanes.has(lane) && e.length < maxRun {
			o.lonely[lane]++
			o.join(last, s)
			return
		}
	}
	o.newEntry(s, 1, 0, laneSet{})
	o.list(entryID(s), lane, at)
}

// list adds a lane's stamp to a whole entry.
func (o *Order) list(id entryID, lane int, at Stamp) {
	e := &o.entries[id]
	e.lanes.add(lane)
	o.lonely[lane] += int(e.length) * oneIf(int(e.listings) <= o.f)
	if e.listings++; int(e.listings) == o.f+1 {
		o.endLoneliness(id)
	}
	if !e.far && !isNear(at-o.index.base) {
		o.flush()
		o.stamps(id)
		e.far = true
	}
	if e.row != nowhere {
		o.row(e.row)[lane] = at
	}
	o.readyWriter(lane, 1)
	o.writes[o.written] = write{e.column, o.index.code(at)}
	o.written++
}

// endLoneliness takes an entry that f+1 lanes now list. With fewer it could block nothing that has a key.
func (o *Order) endLoneliness(id entryID) {
	e := &o.entries[id]
	e.lanes.count(o.lonely, -int(e.length))
	o.nursery.await(id, e.column)
}

// oneIf compiles to no branch.
func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// catchUp brings the rows up to date with every report so far.
func (o *Order) catchUp() {
	o.endRun()
	o.flush()
}

// split leaves an entry with its first keep members, and returns a new entry with the rest.
func (o *Order) split(id entryID, keep int) entryID {
	o.flush()
	front := &o.entries[id]
	last := front.head
	for range keep - 1 {
		last = o.entries[last].next
	}
	back := o.newEntry(o.entries[last].next, front.length-uint8(keep), front.listings, front.lanes)
	rest, stamps := back.entry, o.peeked
	copy(stamps, o.peek(id))
	shift(stamps, Stamp(keep))
	o.setStamps(back, stamps, o.index.scale)
	o.entries[last].next, front.length, back.owed = NoSlot, uint8(keep), o.isOwed(front)
	for s := back.head; s != NoSlot; s = o.entries[s].next {
		o.entries[s].entry = rest
	}
	if back.owed {
		o.owed++
	}
	if int(back.listings) > o.f {
		o.nursery.await(rest, back.column)
	}
	return rest
}

// Listers counts the lanes that list a pending transaction.
func (o *Order) Listers(s Slot) int {
	o.endRun()
	if id := o.entries[s].entry; id >= 0 {
		return int(o.entries[id].listings)
	}
	return 0
}

// Reported tells whether a lane lists a pending transaction. It leaves a run open, since to end one splits its entry.
func (o *Order) Reported(lane int, s Slot) bool {
	id := o.entries[s].entry
	if run := &o.open; run.count > 0 && id == run.entry && lane == run.lane {
		return o.offset(s) < run.count
	}
	return id >= 0 && o.entries[id].lanes.has(lane)
}
