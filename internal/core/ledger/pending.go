package ledger

import (
	"iter"

	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
)

// pendingSet finds pending transactions by slot and by name. Its index is a
// quarter the size of a map's, and so mostly stays in the cache.
type pendingSet struct {
	rule  *order.Order // which has the names
	held  []held       // by slot
	cells []pendingCell
	count int
	most  int // that count has been
}

type held struct {
	tx    *pool.Tx // nil where a slot is free
	lane  int16    // that made it pending, or unknownLane
	calls uint16   // saves loading a header again
	key
}

type pendingCell struct {
	hash  uint32
	place uint32 // the slot plus one; zero in an empty cell
}

func newPendingSet(rule *order.Order) *pendingSet {
	return &pendingSet{rule: rule, cells: make([]pendingCell, firstCells)}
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

func (p *pendingSet) mask() uint32 { return uint32(len(p.cells) - 1) }

// firstCell returns where the search for a name begins.
func (p *pendingSet) firstCell(hash uint32) *uint32 { return &p.cells[hash&p.mask()].hash }

// guess returns the slot that find is likely to.
func (p *pendingSet) guess(hash uint32) (order.Slot, bool) {
	for i := hash & p.mask(); p.cells[i].place != 0; i = (i + 1) & p.mask() {
		if cell := p.cells[i]; cell.hash == hash {
			return order.Slot(cell.place - 1), true
		}
	}
	return 0, false
}

func (p *pendingSet) find(l *lookup) (order.Slot, bool) {
	mask, hash := p.mask(), l.hash
	for i := hash & mask; p.cells[i].place != 0; i = (i + 1) & mask {
		if cell := p.cells[i]; cell.hash == hash && p.rule.Has(order.Slot(cell.place-1), &l.name) {
			return order.Slot(cell.place - 1), true
		}
	}
	return 0, false
}

func (p *pendingSet) add(slot order.Slot, tx *pool.Tx, lane int, calls uint16, key *key) {
	for int(slot) >= len(p.held) {
		p.held = append(p.held, held{})
	}
	if p.count++; p.count > len(p.cells)/3 {
		old := p.cells
		p.cells = make([]pendingCell, 2*len(old))
		for _, cell := range old {
			if cell.place != 0 {
				p.insert(cell)
			}
		}
	}
	p.most = max(p.most, p.count)
	h := &p.held[slot]
	h.tx, h.lane, h.calls, h.key = tx, int16(lane), calls, *key
	p.insert(pendingCell{h.hash, uint32(slot) + 1})
}

func (p *pendingSet) insert(cell pendingCell) {
	i := cell.hash & p.mask()
	for p.cells[i].place != 0 {
		i = (i + 1) & p.mask()
	}
	p.cells[i] = cell
}

func (p *pendingSet) remove(slot order.Slot) {
	mask := p.mask()
	hole := p.held[slot].hash & mask
	for p.cells[hole].place != uint32(slot)+1 {
		hole = (hole + 1) & mask
	}
	// Later cells whose search passes over the hole move back into it.
	for i := (hole + 1) & mask; p.cells[i].place != 0; i = (i + 1) & mask {
		if (i-p.cells[i].hash)&mask >= (i-hole)&mask {
			p.cells[hole], hole = p.cells[i], i
		}
	}
	p.cells[hole], p.held[slot] = pendingCell{}, held{}
	p.count--
}
