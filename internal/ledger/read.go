package ledger

import (
	"math"

	"tidewater/internal/lane"
	"tidewater/internal/order/simd"
	"tidewater/protocol"
)

// runsAhead is how many runs are asked for before they are needed.
const runsAhead = 16

// cursor is a place in one lane's new segments.
type cursor struct {
	segments  []*lane.Segment
	entry, tx int
}

// read reports a block's entries. The lane whose next stamp is lowest takes a
// turn: were whole lanes read one after another, all of the first one's
// references would be lonely, and a large block of the first edition would
// reach MaxLonely.
func (o *Orderer) read(segments [][]*lane.Segment, out *Ordered) {
	// A turn that ends inside a run makes the order split it. If no lane can reach
	// the cap, the length of turns changes nothing else.
	length := math.MaxInt
	cursors := make([]cursor, len(segments))
	for i := range cursors {
		if o.config.plain || o.capped && o.rule.Lonely(i)+countReports(segments[i]) > o.config.maxLonely {
			length = o.config.turn
		}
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
		o.takeTurn(next, &cursors[next], length, out)
	}
}

func countReports(segments []*lane.Segment) (count int) {
	for _, segment := range segments {
		for _, entry := range segment.Entries {
			count += len(entry.Run.Txs)
		}
	}
	return count
}

func (c *cursor) stamp() protocol.Stamp {
	return c.segments[0].Entries[c.entry].Stamp + protocol.Stamp(c.tx)
}

// takeTurn reads up to length reports of one lane. It stops at the end of a
// segment, so that the lane's frontier is the same for the whole turn.
func (o *Orderer) takeTurn(lane int, c *cursor, length int, out *Ordered) {
	for entries := c.segments[0].Entries; c.entry < len(entries) && length > 0; {
		o.pieces = o.pieces[:0]
		for work := 0; c.entry < len(entries) && length > 0 && work < warmSpan; work++ {
			if ahead := c.entry + runsAhead; ahead < len(entries) {
				simd.Touch(&entries[ahead].Run.Ledger)
				simd.Touch(&entries[ahead].Run.Txs)
			}
			entry := entries[c.entry]
			count := min(len(entry.Run.Txs)-c.tx, length)
			o.pieces = append(o.pieces, piece{c.entry, c.tx, c.tx + count})
			if !o.knows(entry.Run) {
				work += count
			}
			if length, c.tx = length-count, c.tx+count; c.tx == len(entry.Run.Txs) {
				c.entry, c.tx = c.entry+1, 0
			}
		}
		o.warmPieces(entries)
		for _, p := range o.pieces {
			o.admitPiece(lane, entries[p.entry], p, out)
		}
	}
	o.advance(lane, c)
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
