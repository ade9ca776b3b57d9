package ledger

import (
	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

// quantum is the most of one lane's reports that the first edition reads in a row.
const quantum = 256

// readFirstEdition replays a block of the first release, which had no bars and skipped new references
// at a cap. It reports the entries one by one, since who meets the cap depends on the quanta.
func (o *Orderer) readFirstEdition(segments [][]*lane.Segment, out *Ordered) {
	if !o.config.plain && !o.mayReachCap(segments) {
		o.read(segments, out)
		return
	}
	o.interleave(segments, func(lane int, c *cursor) {
		entries := &c.segments[0].Entries
		for left := o.config.quantum; left > 0 && c.entry < entries.Len(); {
			entry := entries.At(c.entry)
			if c.tx == len(entry.Run.Txs) {
				c.entry, c.tx = c.entry+1, 0
				continue
			}
			var s sight
			s.set(o.naming, entry.Run.Txs[c.tx])
			o.admit(lane, &s, entry.Stamp+protocol.Stamp(c.tx), o.rule.Lonely(lane) >= o.config.maxLonely, out)
			c.tx, left = c.tx+1, left-1
		}
	})
}

func (o *Orderer) mayReachCap(segments [][]*lane.Segment) bool {
	for i := range segments {
		lonely := o.rule.Lonely(i)
		for _, segment := range segments[i] {
			for _, entry := range segment.Entries.All() {
				lonely += len(entry.Run.Txs)
			}
		}
		if lonely > o.config.maxLonely {
			return true
		}
	}
	return false
}
