package check

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"tidewater/internal/set"
	"tidewater/lab/record"
	"tidewater/protocol"
)

// missing is the stamp in a lane that does not list a transaction. It is later
// than any other, and package rivals writes it the same way.
const missing = protocol.MaxStamp

// rowNumber names a row. A row below table.placed is that position of the feed.
type rowNumber = int32

const (
	noRow      rowNumber = -1
	unknownRow rowNumber = -2
	maxRows              = math.MaxInt32
)

// row is one transaction.
type row struct {
	id, ref [32]byte

	// From the feed, if it is placed.
	batch  uint64
	agreed protocol.Stamp

	// From the lanes: its (f+1)-th and (2f+1)-th lowest stamps.
	low, key protocol.Stamp

	// From its client, if recorded.
	scheduled, sent, answered record.Time
	nextInFrame               rowNumber
	lateMicros                int32  // how long after it was due it was sent
	index                     uint16 // in its frame
	signatures                uint16
	site                      int16
	kind                      record.Kind
	outcome                   record.Outcome
	recorded, streamed        bool
	notSent, never, inOrder   bool
}

func (r *row) bundled() bool { return protocol.ID(r.ref).InBundle() && !r.marked() }

// marked reports whether r's names are only a record.Mark.
func (r *row) marked() bool { return r.streamed && r.notSent }

// continues reports whether r is a call of a bundle, but not its first.
func (r *row) continues() bool { return r.id != r.ref && r.bundled() }

func (r *row) wellBehaved() bool { return r.recorded && r.kind.WellBehaved() }

// table holds every position of the feed, and after them the valid transactions
// that were sent and took none.
type table struct {
	rows        []row
	placed      int
	lanes       int
	stamps      []protocol.Stamp // for each row, each lane's first
	byID, byRef index
	// follows has the row of each position's predecessor. It has unknownRow if
	// the predecessor is unknown, and noRow if there is none.
	follows []rowNumber
	// unheard has the lanes whose report of a bundle may not have counted: see findUnheard.
	unheard map[int]set.Set
}

func (t *table) vector(number int) []protocol.Stamp {
	return t.stamps[number*t.lanes : (number+1)*t.lanes]
}

func (t *table) place(position uint64) record.Place {
	r := &t.rows[position]
	return record.Place{Position: position, Batch: r.batch, Stamp: int64(r.agreed)}
}

// calls returns how many positions the unit at a position takes.
func (t *table) calls(position int) int {
	end := position + 1
	for end < t.placed && t.rows[end].continues() {
		end++
	}
	return end - position
}

// holds reports whether the feed has id exactly where a receipt says.
func (t *table) holds(id [32]byte, place record.Place) bool {
	return place.Position < uint64(t.placed) && t.rows[place.Position].id == id && t.place(place.Position) == place
}

// when is the time by which a row is given to a phase.
func (c *checker) when(r *row) record.Time {
	switch {
	case r.recorded:
		return r.scheduled
	case r.low != missing:
		return c.at(r.low)
	default:
		return c.at(r.agreed)
	}
}

// index finds rows by ID or by reference, with open addressing. A Go map of 60
// million names would be larger than the rows.
type index struct {
	name  func(rowNumber) *[32]byte
	slots []rowNumber // each a row number plus one, or zero
}

// newIndex indexes the first count rows, and calls repeat, from any goroutine,
// for each whose name a lower row has too.
func newIndex(count int, name func(rowNumber) *[32]byte, repeat func(first, again rowNumber)) index {
	x := index{name, make([]rowNumber, 1<<bits.Len(uint(count+count/2)))}
	inParts(count, func(from, to int) {
		for number := from; number < to; number++ {
			x.insert(rowNumber(number), repeat)
		}
	})
	return x
}

// start skips the expiry that opens every name; the rest is a hash already.
func (x index) start(name *[32]byte) int {
	return int(binary.LittleEndian.Uint64(name[8:]) & uint64(len(x.slots)-1))
}

func (x index) insert(number rowNumber, repeat func(first, again rowNumber)) {
	name := x.name(number)
	for at := x.start(name); ; {
		switch held := atomic.LoadInt32(&x.slots[at]) - 1; {
		case held != noRow && *x.name(held) != *name:
			at = (at + 1) & (len(x.slots) - 1)
		case held != noRow && held < number:
			repeat(held, number)
			return
		case atomic.CompareAndSwapInt32(&x.slots[at], held+1, number+1):
			if held != noRow {
				repeat(number, held)
			}
			return
		}
	}
}

func (x index) find(name *[32]byte) rowNumber {
	for at := x.start(name); ; at = (at + 1) & (len(x.slots) - 1) {
		if held := x.slots[at] - 1; held == noRow || *x.name(held) == *name {
			return held
		}
	}
}

// ranks returns the (f+1)-th and (2f+1)-th lowest of a row's stamps in some lanes.
func ranks(vector []protocol.Stamp, lanes []int, f int) (low, key protocol.Stamp) {
	var buffer [protocol.MaxOperators]protocol.Stamp
	sorted := buffer[:len(lanes)]
	for i, lane := range lanes {
		sorted[i] = vector[lane]
	}
	slices.Sort(sorted)
	return sorted[f], sorted[2*f]
}
