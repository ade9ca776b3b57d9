package archive

import (
	"math"

	"tidewater/protocol"
)

// Peeker reads the feed for a caller that keeps nothing of it, and needs no proof. It takes
// recent pages a little at a time into the same memory, which stays in the cache.
type Peeker struct {
	Archive *Archive
	room    []byte
	page    protocol.Proven
}

// Peek returns some entries from a position on, with their bodies. They hold until the next call.
func (p *Peeker) Peek(from uint64) (*protocol.Proven, error) {
	a := p.Archive
	if recent, ok := a.Recent(from); ok {
		low := int(from - recent.Entries[0].Position)
		high := low
		for next, size := recent.unitOf(low), 0; size < unitsBytes && next < len(recent.units); next++ {
			size += int(recent.units[next].length)
			_, high = recent.entriesOf(next, low, len(recent.Entries))
		}
		bodies := protocol.Bodies{Txs: p.page.Txs[:0], Calls: p.page.Calls[:0]}
		if a.addBodies(&bodies, &recent, low, high, &p.room) == nil {
			p.page = protocol.Proven{Entries: recent.Entries[low:high], Txs: bodies.Txs, Calls: bodies.Calls}
			return &p.page, nil
		}
	}
	return a.Read(Range{from, math.MaxUint64}, FeedBytes, true)
}
