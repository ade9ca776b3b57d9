package archive

import (
	"slices"

	"tidewater/protocol"
)

// NextUnit returns the first position from the given one on that is not a later call of a bundle,
// or that cannot be read. It hashes nothing.
func (a *Archive) NextUnit(position uint64) uint64 {
	for position < a.Size() {
		var rest, first int
		if page, ok := a.Recent(position); ok {
			entries := page.Entries[position-page.Entries[0].Position:]
			rest, first = len(entries), slices.IndexFunc(entries, func(e protocol.Entry) bool { return !e.ID.InBundle() || e.Ref == protocol.Ref(e.ID) })
		} else if found, err := a.locate(position); err == nil {
			slots := found.piece.slots[found.From-found.piece.From : found.To-found.piece.From]
			rest, first = len(slots), slices.IndexFunc(slots, func(s slot) bool { return s.call == 0 })
		}
		if first >= 0 {
			return position + uint64(first)
		}
		position += uint64(rest)
	}
	return position
}

// ReadUnits is ReadAsStored for a caller that checks what it takes against hashes of its own. Where
// all are bundles, whose checksums show damage, it proves nothing, and gives the entries no names.
func (a *Archive) ReadUnits(r Range) (*protocol.Proven, error) {
	found, err := a.locate(r.From)
	if err != nil || r.From >= r.To {
		return a.ReadAsStored(r, FeedBytes)
	}
	slots, bytes := found.piece.slots[r.From-found.piece.From:min(r.To, found.To)-found.piece.From], 0
	entries := make([]protocol.Entry, 0, len(slots))
	for i := 0; i < len(slots) && slots[i].bundled && bytes < FeedBytes; i++ {
		if entries = append(entries, protocol.Entry{Position: r.From + uint64(i), Batch: slots[i].batch, Time: slots[i].time}); i == 0 || !slots[i].continues(slots[i-1]) {
			bytes += int(slots[i].length)
		}
	}
	if len(entries) > 0 {
		if bodies, err := readBodies(a.log, slots[:len(entries)], nil); err == nil {
			return &protocol.Proven{Entries: entries, Txs: bodies.Txs, Calls: bodies.Calls}, nil
		}
	}
	return a.ReadAsStored(r, FeedBytes)
}
