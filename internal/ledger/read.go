package ledger

import (
	"tidewater/internal/lane"
	"tidewater/protocol"
)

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

func (o *Orderer) takeTurn(lane int, c *cursor, out *Ordered) {
	for left := turn; left > 0 && len(c.segments) > 0; o.advance(lane, c) {
		txs, at := c.segments[0].Entries[c.entry].Run.Txs[c.tx:], c.stamp()
		txs = txs[:min(len(txs), left)]
		for i, tx := range txs {
			o.report(lane, tx, at+protocol.Stamp(i), out)
		}
		c.tx += len(txs)
		left -= len(txs)
	}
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
