package ledger

// warmSpan is how many transactions are warmed, and then worked on, at a time.
const warmSpan = 256

// warmer pulls index cells into the cache ahead of their use. Misses that would
// stall the real work one by one overlap when they are loaded in a tight loop.
// It never affects a result.
type warmer struct {
	cells []*uint32
	sum   uint64 // keeps the compiler from dropping the loads
}

func (w *warmer) name(t *table, name *[32]byte) {
	if b := t.bucket(bucketOf(name)); b != nil {
		w.cells = append(w.cells, &b.cells[uint32(t.hash(keyOf(name)))&b.mask()])
	}
}

func (w *warmer) pending(p *pendingSet, hash uint32) {
	w.cells = append(w.cells, &p.cells[hash&p.mask()].place)
}

// load reads the cells named since the last call.
func (w *warmer) load() {
	var sum uint32
	for _, cell := range w.cells {
		sum += *cell
	}
	clear(w.cells)
	w.cells, w.sum = w.cells[:0], w.sum+uint64(sum)
}
