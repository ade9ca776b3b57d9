package order

import (
	"bytes"
	"math/bits"
	"slices"
	"unsafe"

	"tidewater/internal/core/order/simd"
	"tidewater/protocol"
	"tidewater/protocol/prefetch"
)

// maxRun bounds the transactions in an entry, and so the cost of cutting one.
const maxRun = 255

const nowhere = -1 // no row, column or place

type entryID int32

const noEntry entryID = -1

// An entry is a run of ripe transactions in consecutive slots, which the same lanes list back to back, each
// one tick after the last: usually one client frame. No other stamp can lie between two members, so all
// have the same blockers and block the same transactions, and the head has a greater lead than the
// rest over anything. The rule can therefore only ever pick the head, and the entry stores and
// indexes the head's stamps alone. How transactions are grouped never affects the output.
//
// An entry's number is the slot of the transaction that it began with, which is not free until the entry ends.
type entry struct {
	key     Stamp // the head's key, or Missing if that is not ready
	row     int32 // of the head's stamps, if they were asked for
	column  int32 // in the index, or nowhere while it is fresh
	visit   int32 // in walk.visits, if that visit names this entry
	head    Slot
	length  uint8 // zero once all are output, and where no entry begins
	owed    bool  // while it is fresh
	far     bool  // its column may have a code that is not near
	unready bool  // it has risen above the watermark
	risen   bool  // ready, and in Order.roots under a lower key than it has
}

func (e *entry) indexed() bool { return e.column >= 0 }

// store keeps transactions, entries and rows of stamps in flat slices that hold no pointers.
type store struct {
	lanes, stride int

	grid      grid
	bands     []band
	marks     [][]mark // by lane and band
	lives     []uint32 // by slot: it counts the transactions that it has held, and is never zero
	ranks     []uint8  // by slot, if that has an entry: the slot less the entry's number
	refs      []protocol.Ref
	entries   []entry
	rows      []Stamp
	pending   int
	blank     []Stamp // a row with every lane missing
	peeked    []Stamp // see peek
	blankTile []int32

	freeSlots   freeSet
	clearedBand int
	cleared     uint64  // the slots of that band which Add hands out next
	freeRows    []int32 // the last was used last, and may still be in the cache

	lonely   []int
	touched  []touch
	late     []lateMark
	toLeaves []leafWrite
	plain    plainReader
}

func (o *Order) initStore(lanes int) {
	o.lanes, o.stride, o.grid = lanes, simd.Padded(lanes), newGrid(lanes, scale{})
	o.blank = slices.Repeat([]Stamp{Missing}, o.stride)
	o.blankTile = slices.Repeat([]int32{missingCode}, o.grid.tileCells)
	o.lonely, o.peeked, o.marks = make([]int, lanes), slices.Clone(o.blank)[:lanes], make([][]mark, lanes)
	o.takeBand()
}

// spareSlots is the most that stay free, unless that is under an eighth. Liars can keep millions pending.
const spareSlots = 1 << 18

// takeBand finds more slots for Add. While half are free, few transactions outlast a round, and so a frame's slots are consecutive.
func (o *Order) takeBand() {
	spare := min(len(o.refs)/2, max(len(o.refs)/8, spareSlots))
	if o.clearedBand, o.cleared = o.freeSlots.takeWord(spare); o.cleared == 0 {
		o.clearedBand, o.cleared = len(o.bands), ^uint64(0)
		o.bands, o.grid.codes = extendWith(o.bands, 1, band{}), extend(o.grid.codes, bandTiles*o.grid.tileCells)
		o.lives, o.ranks = extendWith(o.lives, bandSlots, 1), extend(o.ranks, bandSlots)
		o.entries, o.refs = extendWith(o.entries, bandSlots, entry{}), extend(o.refs, bandSlots)
		o.nursery.wake = extendWith(o.nursery.wake, bandTiles, missingCode)
		for lane, marks := range o.marks {
			o.marks[lane] = extend(marks, 1)
		}
	}
	o.clearBand(o.clearedBand, o.cleared)
}

// Add makes a transaction pending. The caller must not add a reference that is pending already.
func (o *Order) Add(ref protocol.Ref) Slot {
	if o.cleared == 0 {
		o.takeBand()
	}
	s := Slot(o.clearedBand*bandSlots + bits.TrailingZeros64(o.cleared))
	o.cleared &= o.cleared - 1
	o.bandOf(s).pending |= bitOf(s)
	o.refs[s] = ref
	o.pending++
	return s
}

// entryOf takes a transaction that has one.
func (s *store) entryOf(member Slot) entryID {
	return entryID(member) - entryID(s.ranks[member])
}

// cells returns the codes of an entry's head. Each lane's comes fan after the last.
func (o *Order) cells(e *entry) []int32 {
	if e.indexed() {
		return o.index.column(0, int(e.column))
	}
	return o.grid.column(e.head)
}

// stamps returns an entry's row, and gives it one if it has none.
func (o *Order) stamps(id entryID) []Stamp {
	e := &o.entries[id]
	if e.row == nowhere {
		e.row = o.newRow()
		o.readHead(o.row(e.row), e)
	}
	return o.row(e.row)
}

// peek returns an entry's stamps. Unless it has a row, they last only until the next call.
func (o *Order) peek(id entryID) []Stamp {
	e := &o.entries[id]
	if e.row != nowhere {
		return o.row(e.row)
	}
	o.readHead(o.peeked, e)
	return o.peeked
}

// readHead prefers the index, which a search has just loaded.
func (o *Order) readHead(row []Stamp, e *entry) {
	if e.far {
		o.grid.read(row, e.head)
	} else {
		o.index.decode(row, o.cells(e))
	}
}

// copyHead writes an entry's column again, from the grid.
func (o *Order) copyHead(e *entry) {
	cells, from := o.cells(e), o.grid.column(e.head)
	for cell := 0; cell < len(cells); cell += fan {
		cells[cell] = from[cell]
	}
	e.far = o.grid.far.has(e.head)
}

// newRow returns a row whose stamps are unspecified.
func (s *store) newRow() int32 {
	if len(s.freeRows) == 0 {
		s.freeRows, s.rows = append(s.freeRows, int32(len(s.rows)/s.stride)), extendWith(s.rows, s.stride, Missing)
	}
	left := len(s.freeRows) - 1
	row := s.freeRows[left]
	s.freeRows = s.freeRows[:left]
	return row
}

// row has one stamp for each lane. Its capacity is padded with Missing for the kernels.
func (s *store) row(row int32) []Stamp {
	start := int(row) * s.stride
	return s.rows[start : start+s.lanes : start+s.stride]
}

// isOwed reports whether an entry must be output before the batch can close.
func (o *Order) isOwed(e *entry) bool {
	if !e.indexed() {
		return e.owed
	}
	return !o.index.has(unowed, e.column)
}

// lookahead is how many rows a loop asks for before it needs them.
const lookahead = 8

// prefetch starts loading the entries and rows that a loop at ids[i] will soon come to.
func (s *store) prefetch(ids []entryID, i int) {
	if i+2*lookahead < len(ids) {
		prefetch.FarLine(&s.entries[ids[i+2*lookahead]])
	}
	if i+lookahead < len(ids) {
		s.warmRow(ids[i+lookahead])
	}
}

func (s *store) warmRow(id entryID) {
	if row := s.entries[id].row; row != nowhere {
		prefetch.FarList(s.row(row))
	}
}

func (s *store) warmKeyed(records []keyed) {
	prefetch.FarNumbered(s.entries, records, unsafe.Offsetof(keyed{}.id))
}

// lowerRef breaks every tie in the rule.
func (s *store) lowerRef(a, b entryID) bool {
	return bytes.Compare(s.refs[s.entries[a].head][:], s.refs[s.entries[b].head][:]) < 0
}

// before orders entries by key. One that has none comes before nothing.
func (s *store) before(a, b keyed) bool {
	return a.key < b.key || a.key == b.key && a.key != Missing && s.lowerRef(a.id, b.id)
}

// shift moves every real stamp in a row later.
func shift(row []Stamp, by Stamp) {
	for lane, at := range row {
		row[lane] = min(at+by, Missing)
	}
}

func (s *store) freeRow(e *entry) {
	if e.row != nowhere {
		s.freeRows, e.row = append(s.freeRows, e.row), nowhere
	}
}

// freeSlot ends a transaction's life. The caller gives the slot back.
func (s *store) freeSlot(member Slot) {
	if s.grid.far.count > 0 {
		s.grid.far.forget(member)
	}
	b := s.bandOf(member)
	b.pending, b.entered = b.pending&^bitOf(member), b.entered&^bitOf(member)
	s.lives[member] = max(s.lives[member]+1, 1)
	s.pending--
}
