package check

import (
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/set"
	"tidewater/internal/store/history"
)

// A cut may stop reading a lane at this much of it.
const fullSegments, fullCalls = 256, 32768

// cutNote is what judgeCuts needs of a block.
type cutNote struct {
	*consensus.Block
	acks [][]uint64 // of each lane's tip, or nil if the block does not move it
	full set.Set
}

func noteCut(b history.Block) cutNote {
	note := cutNote{Block: b.Block, acks: make([][]uint64, len(b.Segments))}
	for i, segments := range b.Segments {
		calls := 0
		for _, s := range segments {
			note.acks[i], calls = s.Acks, calls+s.Calls
		}
		if len(segments) >= fullSegments || calls >= fullCalls {
			note.full.Add(i)
		}
	}
	return note
}

// hearer follows what one lane has acknowledged.
type hearer struct {
	next        int      // the first block that byWatermark has not read
	byWatermark []uint64 // in a segment up to the watermark, even if only a later block shows it
	atTip       []uint64
	current     bool // its tip is at or above the watermark
}

// holdsMore reports whether it had acknowledged more of a lane than a height, and has not gone back on that.
func (h *hearer) holdsMore(number int, height uint64) bool {
	return h.byWatermark != nil && h.byWatermark[number] > height && (!h.current || h.atTip != nil && h.atTip[number] > height)
}

// judgeCuts fails the run if a block censors an honest lane: it leaves out
// a segment that 2f+1 lanes had acknowledged by its watermark.
func (c *checker) judgeCuts() {
	hearers, censored := make([]hearer, c.n), set.Set{}
	for height := 1; height < len(c.blocks) && c.blocks[height].read; height++ {
		cut := &c.blocks[height].cut
		c.hear(hearers, cut)
		committee, err := c.genesis.AtView(cut.View)
		if err != nil {
			c.fail("block %d was not judged for censorship: %v", height, err)
			return
		}
		for _, number := range c.honesty.at(c.at(cut.Watermark())) {
			taken, holders := max(cut.Cut[number].Height, lane.LeastHeight(committee, number)), 0
			for i := range hearers {
				holders += int(one(hearers[i].holdsMore(number, taken)))
			}
			if holders > 2*c.f && !cut.full.Has(number) && !censored.Has(number) && !c.honesty.everLied(number) {
				censored.Add(number)
				c.fail("block %d, at %v, censors lane %d: %d lanes had acknowledged more of it", height, brief(c.at(cut.Watermark())), number, holders)
			}
		}
	}
}

// hear moves the hearers on to the next block.
func (c *checker) hear(hearers []hearer, cut *cutNote) {
	watermark := cut.Watermark()
	for i := range hearers {
		h := &hearers[i]
		if h.current = cut.Cut[i].Frontier >= watermark; cut.acks[i] != nil {
			h.atTip = cut.acks[i]
		}
		for h.next = max(h.next, 1); h.next < len(c.blocks) && c.blocks[h.next].read && c.blocks[h.next].cut.Cut[i].Frontier <= watermark; h.next++ {
			if acks := c.blocks[h.next].cut.acks[i]; acks != nil {
				h.byWatermark = acks
			}
		}
	}
}
