package ledger

import (
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/order"
	"tidewater/protocol"
)

// Edition is the latest edition of the rule. The second brought bars, and the third changed the
// order's weights and valve. The fourth counts by ID and closes batches under the open valve: see Naming.
// The fifth abandons lonely IDs on a quiet network too.
const Edition = 5

// The releases of earlier editions started lanes at these heights.
const secondEditionHeight, thirdEditionHeight = 1 << 48, 1 << 49

// turn is the most of one lane's reports that the first edition reads in a row.
const turn = 256

// editionOf says by which edition a block is ordered, but gives 3 for the fourth. Each begins for
// good once n-f lanes have started under it, since a tip's height never falls.
func editionOf(b *consensus.Block) int {
	lacks := func(began func(height uint64) bool) bool {
		below := 0
		for _, tip := range b.Cut {
			if !began(tip.Height) {
				below++
			}
		}
		return below > len(b.Cut)/4
	}
	for i, start := range []uint64{secondEditionHeight, thirdEditionHeight} {
		if lacks(func(height uint64) bool { return height >= start }) {
			return i + 1
		}
	}
	if lacks(lane.Upgraded) {
		return 3
	}
	return 5
}

// readFirstEdition replays a block of the first release, which had no bars and skipped new references
// at a cap. It reports the entries one by one, since who meets the cap depends on the turns.
func (o *Orderer) readFirstEdition(segments [][]*lane.Segment, out *Ordered) {
	if !o.config.plain && !o.mayReachCap(segments) {
		o.read(segments, out)
		return
	}
	o.takeTurns(segments, func(lane int, c *cursor) {
		entries := c.segments[0].Entries
		for left := o.config.turn; left > 0 && c.entry < len(entries); {
			entry := entries[c.entry]
			if c.tx == len(entry.Run.Txs) {
				c.entry, c.tx = c.entry+1, 0
				continue
			}
			tx, at := entry.Run.Txs[c.tx], entry.Stamp+protocol.Stamp(c.tx)
			if slot := o.admit(lane, tx, at, nil, o.rule.Lonely(lane) >= o.config.maxLonely, out); slot != order.NoSlot {
				o.rule.Report(lane, slot, at)
			}
			c.tx, left = c.tx+1, left-1
		}
	})
}

func (o *Orderer) mayReachCap(segments [][]*lane.Segment) bool {
	for i := range segments {
		lonely := o.rule.Lonely(i)
		for _, segment := range segments[i] {
			for _, entry := range segment.Entries {
				lonely += len(entry.Run.Txs)
			}
		}
		if lonely > o.config.maxLonely {
			return true
		}
	}
	return false
}
