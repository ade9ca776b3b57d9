package order

// Report records that a lane lists a pending transaction. Only the first stamp in each lane counts.
// Stamps must rise within a lane, from above its last frontier to below Missing; others are ignored.
func (o *Order) Report(lane int, s Slot, at Stamp) {
	if at <= o.frontiers[lane] || at >= Missing {
		return
	}
	if o.frontiers[lane] = at; o.bandOf(s).pending&bitOf(s) != 0 && !o.Reported(lane, s) {
		o.list(lane, s, at)
	}
}

// list takes a stamp that is above the lane's others since the last catchUp.
func (o *Order) list(lane int, s Slot, at Stamp) {
	m, code := &o.marks[lane][s>>6], o.grid.put(s, lane, at)
	if m.listed == m.counted {
		o.touched = append(o.touched, touch{int32(lane), int32(s >> 6), code})
	}
	m.listed |= bitOf(s)
}

// Lonely counts the pending transactions in a lane that f or fewer lanes list.
func (o *Order) Lonely(lane int) int {
	o.catchUp()
	return o.lonely[lane]
}

// Listers counts the lanes that list a pending transaction.
func (o *Order) Listers(s Slot) int {
	o.catchUp()
	return o.bandOf(s).countOf(s)
}

// Reported tells whether a lane lists a pending transaction.
func (o *Order) Reported(lane int, s Slot) bool { return o.marks[lane][s>>6].listed&bitOf(s) != 0 }

// oneIf compiles to no branch.
func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
