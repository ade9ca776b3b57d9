package replica

import "tidewater/internal/core/consensus"

// editionState is what follows from the editions that blocks name.
type editionState struct {
	// outdated holds once a block needs a later release. Nothing is ordered or signed after that.
	outdated bool
	// marked is the version that this process has given the data folder.
	marked int
}

// requireRules stops the node if it lacks the rules of a block, and reports whether it may go on. The
// block's edition must be certified, approved or inherited, or one liar could stop every operator.
func (c *common) requireRules(b *consensus.Block) bool {
	if err := c.Rules.Check(b); err != nil {
		c.edition.outdated = true
		c.Env.Fail(err)
	}
	return !c.edition.outdated
}

// markFolder keeps a release that could not read a block from opening the data folder. Call it before the block is logged.
func (c *common) markFolder(b *consensus.Block) { c.markVersion(c.Rules.DataVersion(b)) }

// bundlesVersion is the least of a data folder whose log has a bundle. A peer's segment can bring one before any block takes it.
const bundlesVersion = 5

func (c *common) markVersion(version int) {
	if version > c.edition.marked && c.MarkFolder != nil {
		c.edition.marked = version
		c.failOn(c.MarkFolder(version))
	}
}
