package ledger

import (
	"iter"
	"math/bits"
	"unsafe"

	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
)

// pendingSet finds pending transactions by slot and by name. Its index is a
// fifth the size of a map's, and so mostly stays in the cache.
type pendingSet struct {
	rule   *order.Order // which has the names
	held   []held       // by slot
	groups []pendingGroup
	count  int
	most   int // that count has been
}

type held struct {
	tx    *pool.Tx // nil where a slot is free
	lane  int16    // that made it pending, or unknownLane
	calls uint16   // saves loading a header again
	place
}

// A pendingGroup has the names whose hashes lead to it, and those that found the groups before it full.
type pendingGroup struct {
	// tags has a byte of the hash for each slot, or zero. Above those it counts the names that have passed the group by.
	tags  uint64
	slots [groupSlots]order.Slot
}

const (
	groupSlots = 6
	passedBy   = 1 << (8 * groupSlots)
	eachTag    = (passedBy - 1) / 0xff
)

func tagOf(hash uint32) uint64 { return uint64(max(hash>>24, 1)) }

// with returns the high bit of each byte that has a tag.
func (g *pendingGroup) with(tag uint64) uint64 {
	differing := g.tags ^ tag*eachTag
	return ^(differing&(0x7f*eachTag) + 0x7f*eachTag | differing) & (0x80 * eachTag)
}

func firstOf(found uint64) int { return bits.TrailingZeros64(found) / 8 }

func newPendingSet(rule *order.Order) *pendingSet {
	return &pendingSet{rule: rule, groups: make([]pendingGroup, 4)}
}

// slots lists those that are in use.
func (p *pendingSet) slots() iter.Seq[order.Slot] {
	return func(yield func(order.Slot) bool) {
		for slot := range p.held {
			if p.held[slot].tx != nil && !yield(order.Slot(slot)) {
				return
			}
		}
	}
}

// group returns where the search for a name begins, or with hash+i where it is after i steps.
func (p *pendingSet) group(hash uint32) *pendingGroup { return &p.groups[int(hash)&(len(p.groups)-1)] }

func (p *pendingSet) firstCell(hash uint32) *uint32 { return (*uint32)(unsafe.Pointer(p.group(hash))) }

// guess returns the slot that find is likely to.
func (p *pendingSet) guess(hash uint32) (order.Slot, bool) {
	g := p.group(hash)
	if found := g.with(tagOf(hash)); found != 0 {
		return g.slots[firstOf(found)], true
	}
	return 0, false
}

func (p *pendingSet) find(l *lookup) (order.Slot, bool) {
	for step := range uint32(len(p.groups)) {
		g := p.group(l.hash + step)
		for found := g.with(tagOf(l.hash)); found != 0; found &= found - 1 {
			if slot := g.slots[firstOf(found)]; p.rule.Has(slot, l.name) {
				return slot, true
			}
		}
		if g.tags < passedBy {
			break
		}
	}
	return 0, false
}

func (p *pendingSet) add(slot order.Slot, tx *pool.Tx, lane int, calls uint16, at *place) {
	for int(slot) >= len(p.held) {
		p.held = append(p.held, held{})
	}
	if p.count++; p.count > len(p.groups)*groupSlots/2 {
		p.groups = make([]pendingGroup, 2*len(p.groups))
		for other := range p.slots() {
			p.insert(other)
		}
	}
	p.most = max(p.most, p.count)
	h := &p.held[slot]
	h.tx, h.lane, h.calls, h.place = tx, int16(lane), calls, *at
	p.insert(slot)
}

// insert cannot overflow a count: at most half of the room is used, and no client knows the hash.
func (p *pendingSet) insert(slot order.Slot) {
	hash := p.held[slot].hash
	for at := hash; ; at++ {
		g := p.group(at)
		if free := g.with(0); free != 0 {
			g.tags, g.slots[firstOf(free)] = g.tags|tagOf(hash)<<(8*firstOf(free)&63), slot
			return
		}
		g.tags += passedBy
	}
}

func (p *pendingSet) remove(slot order.Slot) {
	h := &p.held[slot]
	h.tx, p.count = nil, p.count-1
	for at := h.hash; ; at++ {
		g := p.group(at)
		for found := g.with(tagOf(h.hash)); found != 0; found &= found - 1 {
			if g.slots[firstOf(found)] == slot {
				g.tags &^= 0xff << (8 * firstOf(found) & 63)
				return
			}
		}
		g.tags -= passedBy
	}
}
