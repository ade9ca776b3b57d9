package replica

import (
	"slices"

	"tidewater/internal/core/consensus"
	"tidewater/protocol"
)

// A block is certified a round of votes after this operator has voted for it, and nearly always is. So the ledger
// begins on it at once, and the commit can leave as soon as the certificate is here. Until then the step is only
// foreseen, and nothing but the ledger learns what became of it. See journal/ordering-before-the-certificate.md.

// foresight is the part of a chain that is ahead of the certificates.
type foresight struct {
	foreseen int // how many of the last steps are
	// trusted is the least view whose blocks are foreseen. A leader that shows operators different blocks makes each rewind once.
	trusted uint64
	due     []Event // what the stages have found of certified steps, and the rest of the replica has yet to learn
}

// certified returns the steps that are.
func (c *chain) certified() []*step { return c.steps[:len(c.steps)-c.foreseen] }

// foresee adds a block that has no certificate, if it follows the last step. It reports whether it did.
func (c *chain) foresee(b *consensus.Block) bool {
	parent := c.parentOf(len(c.steps))
	// What follows a seam may be an echo, which is never ordered.
	if b == nil || b.View < c.trusted || parent.Next != nil || b.Parent != parent.Hash() {
		return false
	}
	c.steps, c.foreseen = append(c.steps, &step{block: b, hash: b.Hash(), foreseen: true}), c.foreseen+1
	return true
}

// confirm takes a certified block, and reports whether it is the first that is foreseen.
func (c *chain) confirm(b *consensus.Block, now protocol.Stamp) bool {
	if c.foreseen == 0 {
		return false
	}
	s := c.steps[len(c.steps)-c.foreseen]
	if s.hash != b.Hash() {
		if s.block.View == b.View {
			c.trusted = b.View + 1
		}
		return false
	}
	s.foreseen, s.certifiedAt, c.foreseen = false, now, c.foreseen-1
	c.due, s.findings = append(c.due, s.findings...), nil
	return true
}

// foresee gives the chain the blocks that this operator has voted for.
func (ex *execution) foresee() {
	for c, more := &ex.chain, true; more; {
		more = c.foresee(ex.machine.Voted(c.parentOf(len(c.steps)).Height + 1))
	}
}

// tell has the rest of the replica learn what a stage has found of a step, once that is certified.
func (ex *execution) tell(s *step, finding Event) {
	if s.foreseen {
		s.findings = append(s.findings, finding)
		return
	}
	ex.chain.due = append(ex.chain.due, finding)
	ex.tellDue()
}

// tellDue must not be called from within agreement, which a finding may call.
func (ex *execution) tellDue() {
	for c := &ex.chain; len(c.due) > 0; {
		finding := c.due[0]
		c.due = slices.Delete(c.due, 0, 1)
		finding()
	}
}
