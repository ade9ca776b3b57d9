package ledger

import "slices"

// A checkpoint comes every two seconds, and a Rewind to one would have to order all that again. So the stages also
// save their state in between. A savepoint is a Checkpoint that has no bytes, and is good only for Rewind.
// Operators take them at different blocks, and none affects a result.

// A savepoint is taken once savepointWork units have been output for each that it may have to copy. It then costs about a
// fiftieth of the stage, and a Rewind orders again up to four times what it has to load.
const savepointWork = 4

// beginSavepoint ends a block that takes no checkpoint. It returns the Orderer's part of a savepoint, or nil if none is due.
func (o *Orderer) beginSavepoint(out *Ordered) *Checkpoint {
	if o.unsaved += len(out.Txs); o.unsaved <= savepointWork*o.pending.most {
		return nil
	}
	c := o.save(out)
	c.frozen = o.Freeze()
	return c
}

// save returns the Orderer's state after a block, but for what is pending, and lets it rewind to that.
func (o *Orderer) save(out *Ordered) *Checkpoint {
	o.chain, o.unsaved = append(o.chain, o.head), 0
	return &Checkpoint{Block: out.Block, Time: out.Watermark, Horizon: out.Horizon, floor: out.floor, orderState: o.clone()}
}

// save adds the Sealer's state after a block to the Orderer's, and lets it rewind to that.
func (s *Sealer) save(c Checkpoint) *Checkpoint {
	c.sealState, c.Size = s.sealState, s.edge.Size()
	c.unplaced = slices.Clone(s.unplaced)
	s.chain = append(s.chain, c.Block.Hash())
	return &c
}

// thawed returns c with what is pending encoded, which a savepoint puts off until it is needed.
func (c *Checkpoint) thawed() *Checkpoint {
	if c.frozen == nil {
		return c
	}
	whole := *c
	whole.snapshot, whole.signatures = c.frozen.encode(c.naming)
	return &whole
}
