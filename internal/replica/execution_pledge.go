package replica

import (
	"slices"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/join"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// A commit is a promise to keep the block and all before it. The log has their segments and bodies by then, but they
// can be served only once they are in the archive, and a jump would pass over them. So the blocks up to the
// pledged height go through the ledger whatever the join's phase, and are archived first. See journal/a-vote-is-a-promise-to-keep.md.

// committed notes this operator's commit. The sync that lets it out is all that the block's page needs.
func (ex *execution) committed(block protocol.Hash) {
	for _, s := range ex.chain.steps[ex.chain.published:] {
		if s.hash == block {
			s.committed, ex.pledged = ex.Log.End(), max(ex.pledged, s.block.Height)
		}
	}
}

// mayBegin reports whether the join's phase lets a stage begin on a step.
func (ex *execution) mayBegin(s *step) bool {
	phase := ex.joining.Phase()
	return !phase.Waits() || phase != join.Restoring && s.block.Height <= ex.pledged
}

// lastPledged returns the highest of the chain's blocks that is not above the pledged height, or else its base.
func (ex *execution) lastPledged() *consensus.Block {
	c := &ex.chain
	return c.parentOf(min(max(int(ex.pledged)-int(c.base.Block.Height), 0), len(c.steps)))
}

// prove takes a verified certificate that came with catch-up, or nil. Its block can then be published, if it is one of the steps.
func (ex *execution) prove(certificate *protocol.Certificate) {
	if certificate == nil {
		return
	}
	ex.machine.Prove(ex.now.Since, certificate)
	for _, s := range ex.chain.steps[ex.chain.published:] {
		if s.hash == certificate.Block && s.final && s.certificate == nil {
			s.certificate = certificate
			ex.handOver(s.block, certificate)
		}
	}
}

// unproven returns the pledged steps with entries that a jump to a checkpoint would pass over.
func (ex *execution) unproven(checkpoint protocol.Result) (steps []*step) {
	c := &ex.chain
	for _, s := range c.steps[min(c.published, c.sealed):c.sealed] {
		if result := &s.sealed.Result; len(s.sealed.Entries) > 0 && result.Height <= min(ex.pledged, checkpoint.Height) && result.Size <= checkpoint.Size {
			steps = append(steps, s)
		}
	}
	return steps
}

// archivePledged archives the steps that a jump would pass over, given peers' proofs of their last entries.
// Those whose certificates came with the proofs are published as usual, and so keep their reports too.
func (ex *execution) archivePledged(checkpoint protocol.Result, proofs []*protocol.Proven) {
	for _, p := range proofs {
		ex.prove(p.Certificate)
	}
	ex.publishFinal()
	for _, s := range ex.unproven(checkpoint) {
		i := slices.IndexFunc(proofs, func(p *protocol.Proven) bool { return p.End() == s.sealed.Result.Size })
		if i < 0 {
			continue
		}
		block, locs := s.sealed, finalsOf([]*step{s}, nil).locs
		ex.store(func() {
			page := archive.Page{Span: block.Span}
			fillPage(&page, block, locs)
			ex.failOn(ex.Archive.AppendIfFinal(page, proofs[i]))
		})
	}
}
