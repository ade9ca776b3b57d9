package order

import (
	"bytes"
	"math/bits"
	"slices"
	"unsafe"

	"tidewater/internal/core/order/simd"
	"tidewater/protocol"
)

// maxRun bounds the transactions in an entry, and so the cost of splitting one.
const maxRun = 255

const (
	noEntry  entryID = -1
	finished entryID = -2 // the slot has been output
	nowhere          = -1 // no row, column or place
)

type entryID int32

// An entry is a run of pending transactions that the same lanes list back to back, each one tick
// after the last: usually one client frame. No other stamp can lie between two members, so all
// have the same blockers and block the same transactions, and the head has a greater lead than the
// rest over anything. The rule can therefore only ever pick the head, and the entry stores and
// indexes the head's stamps alone. How transactions are grouped never affects the output.
//
// An entry's number is the slot of the transaction that it began with, so that one cache line holds
// all that a report of a frame needs.
type entry struct {
	slot
	key      Stamp   // the head's key, or Missing if that is not ready
	lanes    laneSet // that list it
	row      int32   // of the head's stamps: if one is far, or they were asked for
	column   int32   // in the index, or else in the nursery
	visit    int32   // in walk.visits, if that visit names this entry
	head     Slot
	length   uint8 // zero once all are output, and where no entry begins
	listings uint8
	owed     bool // until it is indexed
	far      bool // its column has a code that is not near
	unready  bool // it has risen above the watermark
	risen    bool // ready, and in Order.roots under a lower key than it has
}

func (e *entry) indexed() bool { return e.column >= 0 }

type laneSet [2]uint64

func (l *laneSet) add(lane int)      { l[lane>>6&1] |= 1 << (lane & 63) }
func (l *laneSet) has(lane int) bool { return l[lane>>6&1]>>(lane&63)&1 != 0 }

func (l *laneSet) lowest() int {
	if l[0] != 0 {
		return bits.TrailingZeros64(l[0])
	}
	return 64 + bits.TrailingZeros64(l[1])
}

// count adds by to counts[lane] for each lane in the set.
func (l *laneSet) count(counts []int, by int) {
	for half, lanes := range l {
		for ; lanes != 0; lanes &= lanes - 1 {
			counts[64*half+bits.TrailingZeros64(lanes)] += by
		}
	}
}

// slot is what is kept for each transaction.
type slot struct {
	entry entryID
	next  Slot   // in its entry
	life  uint32 // counts the transactions that it has held, and is never zero
	rank  uint8  // one more than that of the member before it, round and round
}

// store keeps slots, entries and rows of stamps in flat slices that hold no pointers.
type store struct {
	lanes, stride int

	refs    []protocol.Ref
	entries []entry
	rows    []Stamp
	pending int
	blank   []Stamp // a row with every lane missing
	peeked  []Stamp // see peek
	encoded []int32 // see setStamps

	freeSlots freeSet
	freeRows  []int32 // the last was used last, and may still be in the cache

	lonely   []int
	newest   Slot  // the last to get its first listing in this block
	newestAt Stamp // that listing
	open     openRun
	writer
}

func (s *store) initStore(lanes int) {
	s.lanes, s.stride = lanes, simd.Padded(lanes)
	s.blank = make([]Stamp, s.stride)
	for i := range s.blank {
		s.blank[i] = Missing
	}
	s.lonely, s.peeked = make([]int, lanes), slices.Clone(s.blank)[:lanes]
	s.encoded = make([]int32, lanes, s.stride)
	s.newest, s.open.next = NoSlot, NoSlot
}

// Add makes a transaction pending. The caller must not add a reference that is pending already.
func (o *Order) Add(ref protocol.Ref) Slot {
	s := Slot(o.freeSlots.take(len(o.entries)))
	if int(s) == len(o.entries) {
		o.entries, o.refs = extend(o.entries, 1), extend(o.refs, 1)
		o.entries[s].life = 1
	}
	o.entries[s].entry, o.entries[s].next, o.refs[s] = noEntry, NoSlot, ref
	o.pending++
	return s
}

// newEntry takes one with no stamps yet.
func (o *Order) newEntry(head Slot, length, listings uint8, lanes laneSet) *entry {
	e := &o.entries[head]
	e.entry, e.key, e.lanes, e.row, e.head = entryID(head), Missing, lanes, nowhere, head
	e.length, e.listings, e.owed, e.far, e.unready, e.risen = length, listings, false, false, false, false
	o.enterNursery(e)
	return e
}

// join puts a transaction after the last member of an entry.
func (s *store) join(last, member Slot) {
	before, m := &s.entries[last], &s.entries[member]
	before.next, m.entry, m.rank = member, before.entry, before.rank+1
	s.entries[m.entry].length++
}

// newRow returns a new row that starts as a copy of from.
func (s *store) newRow(from []Stamp) int32 {
	if len(s.freeRows) == 0 {
		s.freeRows, s.rows = append(s.freeRows, int32(len(s.rows)/s.stride)), extend(s.rows, s.stride)
	}
	left := len(s.freeRows) - 1
	row := s.freeRows[left]
	s.freeRows = s.freeRows[:left]
	copy(s.row(row)[:s.stride], from[:s.stride])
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
		simd.Touch(&s.entries[ids[i+2*lookahead]])
	}
	if i+lookahead < len(ids) {
		s.warmRow(ids[i+lookahead])
	}
}

func (s *store) warmRow(id entryID) {
	if row := s.entries[id].row; row != nowhere {
		simd.Prefetch(s.row(row))
	}
}

func (s *store) warmKeyed(records []keyed) {
	simd.TouchNumbered(s.entries, records, unsafe.Offsetof(keyed{}.id))
}

// offset is the number of transactions ahead of member in its entry.
func (s *store) offset(member Slot) int {
	m := &s.entries[member]
	return int(m.rank - s.entries[s.entries[m.entry].head].rank)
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

// freeEntry takes back an entry that has no members left.
func (s *store) freeEntry(id entryID) {
	e := &s.entries[id]
	e.length, e.lanes = 0, laneSet{}
	s.freeRow(e)
	s.freeSlots.give(int(id))
}

func (s *store) freeRow(e *entry) {
	if e.row != nowhere {
		s.freeRows, e.row = append(s.freeRows, e.row), nowhere
	}
}

// freeSlot takes back a transaction's slot, unless its entry goes by that number.
func (s *store) freeSlot(member Slot) {
	slot := &s.entries[member].slot
	if slot.entry != entryID(member) {
		s.freeSlots.give(int(member))
	}
	slot.entry = finished
	slot.life = max(slot.life+1, 1)
	s.pending--
}
