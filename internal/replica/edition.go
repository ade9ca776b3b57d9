package replica

import (
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/set"
)

// editionState is what follows from the editions that blocks name.
type editionState struct {
	// outdated holds once a block needs a later release. Nothing is ordered or signed after that.
	outdated bool
	// closed holds while the rules after the last final block admit no calls.
	closed bool
	// marked is the version that this process has given the data folder.
	marked int
	// markers have sent a segment of their own with marks.
	markers set.Set
	// sawUncapped and sawCapped say which rules for the tick blocks have named. A new network starts on the cap.
	sawUncapped, sawCapped bool
}

// requireRules stops the node if it lacks the rules of a block, and reports whether it may go on. The
// block's edition must be certified, approved or inherited, or one liar could stop every operator.
func (c *common) requireRules(b *consensus.Block) bool {
	if err := c.Rules.Check(b); err != nil {
		c.edition.outdated = true
		c.Env.Fail(err)
		return false
	}
	next := c.Rules.After(b)
	if next.Marks {
		c.lanes.TakeMarks()
	}
	if next.CapsTick {
		c.edition.sawCapped = true
	} else if b.Height > 0 {
		c.edition.sawUncapped = true
	}
	return !c.edition.outdated
}

// noteFinalRules takes a final block.
func (c *common) noteFinalRules(b *consensus.Block) {
	if c.Rules.Check(b) != nil {
		return
	}
	if b.Edition != 0 {
		c.finalRules = c.Rules.Of(b, true)
	}
	c.requireRules(b)
	closed := !c.Rules.After(b).Admits
	if closed && !c.edition.closed {
		c.Logger.Warn("the network's rules are too old to take calls; once all operators have upgraded, approve new ones with tidewater rules")
	}
	c.edition.closed = closed
}

// noteMarker takes a header from a peer. Marks from more than f peers tell the rules to an operator that has no block yet.
func (c *common) noteMarker(from int, h *lane.Header) {
	if from == h.Lane && c.lanes.Premature(h) {
		if c.edition.markers.Add(from); c.edition.markers.Len() > c.Genesis.F() {
			c.lanes.TakeMarks()
		}
	}
}

// markFolder keeps a release that could not read a block from opening the data folder. Call it before the block is logged.
func (c *common) markFolder(b *consensus.Block) {
	if version := c.Rules.DataVersion(b); version > c.edition.marked && c.MarkFolder != nil {
		c.edition.marked = version
		c.failOn(c.MarkFolder(version))
	}
}
