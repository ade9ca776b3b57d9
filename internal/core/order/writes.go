package order

import (
	"unsafe"

	"tidewater/internal/core/order/simd"
)

// A write is a stamp on its way to an entry's row, its column, or both. Many miss the cache, and in
// tight loops of their own the misses overlap.
type write struct {
	at          Stamp
	row, column int32
}

const maxWrites = 256

// writer holds the writes of one lane.
type writer struct {
	writes  [maxWrites]write
	written int
	lane    int

	// crossed has those of their entries that have just got f+1 listings.
	crossed   [maxWrites]entryID
	crossings int

	toRows  [maxWrites]write
	toCells [maxWrites]cellWrite
}

// readyWriter makes room for so many writes of a lane.
func (o *Order) readyWriter(lane, count int) {
	if lane != o.lane || o.written+count > maxWrites {
		o.flush()
		o.lane = lane
	}
}

func (o *Order) flush() {
	if o.written == 0 {
		return
	}
	x, lane := &o.index, o.lane
	toRows, toCells := o.sortWrites()
	simd.TouchStrided(o.rows[lane:], o.stride, toRows, unsafe.Offsetof(write{}.row))
	simd.TouchNumbered(x.levels[0].codes, toCells, 0)
	rows, stride := o.rows[lane:], o.stride
	for _, w := range toRows {
		rows[int(w.row)*stride] = w.at
	}
	if len(toCells) > 0 {
		x.write(lane, toCells)
	}
	o.written = 0
}

// sortWrites does not branch on where each goes, since neighbours in a lane come from different sites.
func (o *Order) sortWrites() ([]write, []cellWrite) {
	scale, tileCells, first := o.index.scale, int32(o.index.tileCells), int32(o.lane*fan)
	var rows, cells uint
	for _, w := range o.writes[:o.written] {
		o.toRows[rows%maxWrites] = w
		leaf := w.column >> 4
		o.toCells[cells%maxWrites] = cellWrite{leaf*tileCells + first + w.column&(fan-1), leaf, scale.code(w.at)}
		rows, cells = rows+uint(uint32(^w.row)>>31), cells+uint(uint32(^w.column)>>31)
	}
	return o.toRows[:rows], o.toCells[:cells]
}
