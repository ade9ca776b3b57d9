package replica

import (
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

// editionState is what follows from the editions that blocks name.
type editionState struct {
	// outdated holds once a block needs a later release. Nothing is ordered or signed after that.
	outdated bool
	// marked is the version that this process has given the data folder.
	marked int
	// final is the last final block that this process has taken, or nil.
	final *consensus.Block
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
	if next.AllDebts {
		c.lanes.DemandAllDebts()
	}
	return !c.edition.outdated
}

// noteFinalRules takes a final block.
func (c *common) noteFinalRules(b *consensus.Block) {
	if c.Rules.Check(b) != nil {
		return
	}
	if c.edition.final = b; b.Edition != 0 {
		c.finalRules = c.Rules.Of(b, true)
	}
	c.requireRules(b)
}

// premature reports whether a header has marks that the rules are known not to take yet. Only a
// liar signs one. It is neither stored nor passed on, since the last release could not read it.
func (c *common) premature(h *lane.Header) bool {
	b := c.edition.final
	return h.Marked() && b != nil && !c.Rules.After(b).Marks && protocol.TermOfView(b.View) == c.Genesis.Latest().Term()
}

// markFolder keeps a release that could not read a block from opening the data folder. Call it before the block is logged.
func (c *common) markFolder(b *consensus.Block) { c.markVersion(c.Rules.DataVersion(b)) }

// bundlesVersion is the least of a data folder whose log has a bundle. A peer's segment can bring one before any block takes it.
const bundlesVersion = 5

// marksVersion is the same for a header with marks.
const marksVersion = 6

func (c *common) markVersion(version int) {
	if version > c.edition.marked && c.MarkFolder != nil {
		c.edition.marked = version
		c.failOn(c.MarkFolder(version))
	}
}
