package ledger

import (
	"slices"

	"tidewater/protocol"
)

// Legacy is a ledger that is to be replaced by one at a later checkpoint. It has the
// start of that one's window already, which is dear to read from the feed. The zero Legacy has nothing.
type Legacy struct {
	orderer *Orderer
	sealer  *Sealer
	final   *Checkpoint
}

// Bequeath takes both stages, and the last final checkpoint that they have passed, or were restored
// from. The Legacy must be used on the Orderer's goroutine, and leaves both as they are.
func Bequeath(o *Orderer, s *Sealer, final *Checkpoint) Legacy { return Legacy{o, s, final} }

// WindowAfter returns the first position that Restore reads, given a Legacy with that final checkpoint, or nil.
func (c *Checkpoint) WindowAfter(final *Checkpoint) uint64 {
	if final == nil || final.Size <= c.Window || final.Block.Height >= c.Block.Height || final.naming != c.naming {
		return c.Window
	}
	return final.Size
}

// tables returns the names that a later checkpoint must remember, as far as a position of its window.
func (l Legacy) tables(config Config, c *Checkpoint) (ordered, ids *table, upTo uint64) {
	if c.WindowAfter(l.final) == c.Window {
		return newTable(config), newTable(config), c.Window
	}
	ordered = l.orderer.ordered.copyFrom(config, c.Horizon)
	l.sealer.mutex.RLock()
	ids = l.sealer.ids.copyFrom(config, c.oldest)
	l.sealer.mutex.RUnlock()
	ordered.truncate(l.final.outputs)
	ids.truncate(seatOf(l.final.Size, false))
	return ordered, ids, l.final.Size
}

// copyFrom returns a copy of what forget(oldest) would keep.
func (t *table) copyFrom(config Config, oldest protocol.Stamp) *table {
	copied := newTable(config)
	for id, b := range t.buckets {
		if spanOf(id) >= uint64(oldest/bucketSpan) {
			copied.buckets[id] = b.clone()
		}
	}
	copied.index()
	return copied
}

func (b *bucket) clone() *bucket {
	if b == nil {
		return nil
	}
	copied := *b
	copied.cells, copied.chunks, copied.older = slices.Clone(b.cells), slices.Clone(b.chunks), b.older.clone()
	for i, chunk := range b.chunks {
		copied.chunks[i] = slices.Clone(chunk)
	}
	return &copied
}
