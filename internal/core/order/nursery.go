package order

// nursery holds the codes of entries that are not in the index, in tiles like its leaves. Its columns are
// handed out in order of arrival, so a lane's reports mostly fall in few cache lines. An entry's
// column is the complement of its place here.
type nursery struct {
	codes []int32
	free  freeSet
}

// cells returns the codes of an entry. Each lane's comes fan after the last.
func (o *Order) cells(e *entry) []int32 {
	if e.indexed() {
		return o.index.column(0, int(e.column))
	}
	return o.index.columnOf(o.nursery.codes, int(^e.column))
}

// enterNursery gives an entry a column in which every lane is missing.
func (o *Order) enterNursery(e *entry) {
	v, tileCells := &o.nursery, o.index.tileCells
	size := len(v.codes) / o.n
	column := v.free.take(size)
	if column == size {
		v.codes = extendWith(v.codes, tileCells, missingCode)
		for spare := column + 1; spare < column+fan; spare++ {
			v.free.give(spare)
		}
		v.free.cursor = column / 64
	}
	e.column = ^int32(column)
}

func (o *Order) leaveNursery(e *entry) {
	erase(o.cells(e))
	o.nursery.free.give(int(^e.column))
}

func erase(cells []int32) {
	for cell := 0; cell < len(cells); cell += fan {
		cells[cell] = missingCode
	}
}

// setStamps writes an entry's column. It leaves the entry a row only if one of them is far.
func (o *Order) setStamps(e *entry, stamps []Stamp, by scale) {
	codes, cells := o.encoded, o.cells(e)
	if e.far = by.encode(o.kernel, codes, stamps, 0); !e.far {
		o.freeRow(e)
	} else if e.row == nowhere {
		e.row = o.newRow(stamps)
	}
	for lane, code := range codes {
		cells[lane*fan] = code
	}
}

// stamps returns an entry's row, and gives it one if it has none.
func (o *Order) stamps(id entryID) []Stamp {
	e := &o.entries[id]
	if e.row == nowhere {
		e.row = o.newRow(o.blank)
		o.index.decode(o.row(e.row), o.cells(e))
	}
	return o.row(e.row)
}

// peek returns an entry's stamps. Unless it has a row, they last only until the next call.
func (o *Order) peek(id entryID) []Stamp {
	e := &o.entries[id]
	if e.row != nowhere {
		return o.row(e.row)
	}
	o.index.decode(o.peeked, o.cells(e))
	return o.peeked
}
