package order

// A write is a code on its way to an entry's column. Many miss the cache, and in a tight loop of their own the misses overlap.
type write struct{ column, code int32 }

const maxWrites = 256

// writer holds the writes of one lane.
type writer struct {
	writes  [maxWrites]write
	written int
	lane    int

	// crossed has those of their entries that have just got f+1 listings.
	crossed   [maxWrites]entryID
	crossings int
}

// readyWriter makes room for so many writes of a lane.
func (o *Order) readyWriter(lane, count int) {
	if lane != o.lane || o.written+count > maxWrites {
		o.flush()
		o.lane = lane
	}
}

// flush does not branch on where each write goes, since neighbours in a lane come from different sites.
func (o *Order) flush() {
	if o.written == 0 {
		return
	}
	x := &o.index
	tables, first, tileCells := [2][]int32{x.levels[0].codes, o.nursery.codes}, o.lane*fan, x.tileCells
	indexed := 0
	for _, w := range o.writes[:o.written] {
		nursed := w.column >> 31
		column := int(w.column ^ nursed)
		tables[nursed&1][column>>4*tileCells+first+column&(fan-1)] = w.code
		o.writes[uint8(indexed)] = w
		indexed += int(nursed + 1)
	}
	if o.written = 0; indexed > 0 {
		x.lowerAbove(o.lane, o.writes[:indexed])
	}
}

// lowerAbove takes one lane's new codes in some leaves.
func (x *index) lowerAbove(lane int, writes []write) {
	above, wake, tileCells := x.levels[1].codes[lane*fan:], x.wake, x.tileCells
	for _, w := range writes {
		leaf := int(w.column >> 4)
		wake[leaf] = min(wake[leaf], w.code)
		if above[leaf>>4*tileCells+leaf&(fan-1)] > w.code {
			x.lower(1, leaf, lane, w.code)
		}
	}
}
