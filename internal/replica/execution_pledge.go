package replica

import (
	"slices"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/join"
	"tidewater/internal/store/catchup"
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

// archivePledged archives the steps that a jump would pass over, each under the first proof that it or a later one is final.
// Those whose certificates came with the proofs are published as usual, and so keep their reports too.
func (ex *execution) archivePledged(checkpoint protocol.Result, proofs []*catchup.Proof) {
	for _, p := range proofs {
		ex.prove(p.Certificate)
	}
	ex.publishFinal()
	var blocks []finals
	for _, s := range ex.unproven(checkpoint) {
		blocks = append(blocks, finalsOf([]*step{s}, nil))
	}
	ex.store(func() {
		var run finals
		for _, block := range blocks {
			run.blocks, run.locs = append(run.blocks, block.blocks...), append(run.locs, block.locs...)
			if proof := ex.proofOf(block.blocks[0].Result, proofs); proof != nil {
				run.certificate, run.beyond = proof.Certificate, proof.Span
				ex.failOn(run.appendTo(ex.Archive))
				run = finals{}
			}
		}
	})
}

// proofOf returns a proof that a block is final, or nil. If the peers gave none, the archive may have one.
func (ex *execution) proofOf(block protocol.Result, proofs []*catchup.Proof) *catchup.Proof {
	if i := slices.IndexFunc(proofs, func(p *catchup.Proof) bool { return p.Proves(block) }); i >= 0 {
		return proofs[i]
	}
	for _, position := range []uint64{block.Size - 1, block.Size} {
		if page, err := ex.Archive.At(position); err == nil {
			if proof, err := catchup.ProofOf(page); err == nil && proof.Proves(block) {
				return proof
			}
		}
	}
	return nil
}
