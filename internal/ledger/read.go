package ledger

import (
	"tidewater/internal/lane"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

// report is one entry of a lane.
type report struct {
	tx *pool.Tx
	at protocol.Stamp
}

// cursor is a place in one lane's new segments.
type cursor struct {
	segments  []*lane.Segment
	entry, tx int
}

// read reports a block's entries. The lane whose next stamp is lowest takes a
// turn: were whole lanes read one after another, all of the first one's
// references would be lonely, and a large block would reach MaxLonely.
func (o *Orderer) read(segments [][]*lane.Segment, out *Ordered) {
	cursors := make([]cursor, len(segments))
	for i := range cursors {
		cursors[i].segments = segments[i]
		o.advance(i, &cursors[i])
	}
	for {
		next := -1
		var lowest protocol.Stamp
		for i := range cursors {
			if c := &cursors[i]; len(c.segments) > 0 && (next < 0 || c.stamp() < lowest) {
				next, lowest = i, c.stamp()
			}
		}
		if next < 0 {
			return
		}
		o.takeTurn(next, &cursors[next], out)
	}
}

func (c *cursor) stamp() protocol.Stamp {
	return c.segments[0].Entries[c.entry].Stamp + protocol.Stamp(c.tx)
}

// takeTurn reads on in one lane. It stops at the end of a segment, so that the
// lane's frontier is the same for the whole turn.
func (o *Orderer) takeTurn(lane int, c *cursor, out *Ordered) {
	o.reports = o.reports[:0]
	for entries := c.segments[0].Entries; c.entry < len(entries) && len(o.reports) < turn; {
		txs, at := entries[c.entry].Run.Txs, entries[c.entry].Stamp
		for ; c.tx < len(txs) && len(o.reports) < turn; c.tx++ {
			o.reports = append(o.reports, report{txs[c.tx], at + protocol.Stamp(c.tx)})
		}
		if c.tx == len(txs) {
			c.entry, c.tx = c.entry+1, 0
		}
	}
	o.warmReports()
	for _, r := range o.reports {
		o.admit(lane, r.tx, r.at, out)
	}
	o.advance(lane, c)
}

func (o *Orderer) warmReports() {
	var unknown uint64
	for _, r := range o.reports {
		unknown |= r.tx.Ledger ^ o.era
	}
	if unknown&^done == 0 {
		return
	}
	for _, r := range o.reports {
		if r.tx.Ledger&^done != o.era {
			o.warmer.pending(o.pending, o.pending.hash(&r.tx.Ref))
			o.warmer.name(o.ordered, (*[32]byte)(&r.tx.Ref))
		}
	}
	o.warmer.load()
}

// advance moves a cursor to an unread entry, raising the lane's frontier past
// each segment that it finishes. A restarted lane's frontier never falls.
func (o *Orderer) advance(lane int, c *cursor) {
	for len(c.segments) > 0 {
		switch segment := c.segments[0]; {
		case c.entry == len(segment.Entries):
			o.frontiers[lane] = max(o.frontiers[lane], segment.Frontier)
			c.segments, c.entry = c.segments[1:], 0
		case c.tx == len(segment.Entries[c.entry].Run.Txs):
			c.entry, c.tx = c.entry+1, 0
		default:
			return
		}
	}
}
