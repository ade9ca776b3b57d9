package replica

import (
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// detached stands for a pending transaction away from the pool's goroutine.
// pool.Best later trades it for the one with the body.
func detached(item pool.Item) *pool.Tx { return item.Tx() }

func (ex *execution) certified(b *consensus.Block) {
	ex.requireRules(b)
	if ex.chain.certify(b, ex.now.Clock) {
		ex.rewind()
	}
}

// rewind orders the steps again from a savepoint, after one of them lost.
func (ex *execution) rewind() {
	orderer, sealer, from := ex.chain.orderer, ex.sealer.Load(), ex.chain.startOver()
	ex.Env.Go(Order, func() Event { return ex.failOn(orderer.Rewind(from, detached)) })
	ex.Env.Go(Seal, func() Event { return ex.failOn(sealer.Rewind(from)) })
	ex.counts.Rewinds++
}

func (ex *execution) finalized(blocks []*consensus.Block, certificate *protocol.Certificate) {
	ex.chain.finalize(blocks, certificate, ex.now.Since)
	for _, b := range blocks {
		ex.takeFinal(b)
	}
	ex.handOver(blocks[len(blocks)-1], certificate)
}

func (ex *execution) takeFinal(b *consensus.Block) {
	ex.lanes.Finalize(b)
	ex.listing.noteFinal(b)
}

// execute moves every step as far as it can go.
func (ex *execution) execute() {
	if ex.tellDue(); ex.edition.outdated {
		return
	}
	ex.foresee()
	c := &ex.chain
	for s, parent := c.toOrder(); s != nil && ex.mayBegin(s) && ex.order(s, parent); s, parent = c.toOrder() {
		c.ordering++
	}
	for s := c.toSeal(); s != nil && ex.mayBegin(s) && ex.seal(s); s = c.toSeal() {
		c.sealing++
	}
	ex.publishFinal()
	c.notePace(ex.now.Since)
}

// watermarks returns those of the last blocks that were ordered and sealed.
func (ex *execution) watermarks() (ordered, sealed protocol.Stamp) {
	c := &ex.chain
	return c.parentOf(c.ordered).Watermark(), c.parentOf(c.sealed).Watermark()
}

// inEpoch returns an Event that does f unless the steps were started over.
func (ex *execution) inEpoch(epoch int, f func()) Event {
	return func() {
		if ex.chain.epoch == epoch {
			f()
		}
	}
}

// order passes a step on once its segments are held.
func (ex *execution) order(s *step, parent *consensus.Block) bool {
	if protocol.TermOfView(s.block.View) > ex.seat.committee.Term() {
		return false // the disk has lost the handover, and with it the parameters
	}
	segments, verdict := ex.lanes.Between(parent.Cut, s.block.Cut, consensus.Leader(ex.Genesis, s.block.View))
	if verdict != consensus.Valid {
		return false
	}
	lane.Keep(segments, s.block.Cut)
	orderer, epoch := ex.chain.orderer, ex.chain.epoch
	ex.Env.Go(Order, func() Event {
		ordered, lonely := orderer.Order(ledger.Input{Block: s.block, Segments: segments}), orderer.Lonely(ex.Self)
		return ex.inEpoch(epoch, func() {
			ex.chain.takeOrdered(ordered)
			ex.tell(s, func() { ex.listing.noteOrdered(ordered, segments[ex.Self], lonely) })
		})
	})
	return true
}

// seal passes a step on once the bodies of its output are in the log.
func (ex *execution) seal(s *step) bool {
	txs := s.ordered.Txs
	for s.whole < len(txs) {
		pool.WarmAhead(txs, s.whole)
		contenders := s.ordered.Contenders(s.whole)
		if !ex.pool.Share(contenders) {
			ex.chaseBodies()
			return false
		}
		s.whole += len(contenders)
	}
	ex.recorder.Bodies(txs)
	sealer, epoch, ordered := ex.sealer.Load(), ex.chain.epoch, s.ordered
	ex.Env.Go(Seal, func() Event {
		ex.checker.Settle(txs)
		sealed := sealer.Seal(ordered)
		return ex.inEpoch(epoch, func() {
			if ex.chain.takeSealed(sealed, ex.now.Clock); ex.chain.sealed == ex.chain.published { // the sealer has made up for a rewind
				ex.listing.reviewHeld()
			}
			ex.tell(s, func() {
				ex.guardCheckpoint()
				ex.machine.Executed(ex.now.Since, s.hash, sealed.Result)
			})
		})
	})
	return true
}

// guardCheckpoint keeps the last checkpoint that peers can join from among those
// retained. A liar whom the quorum needs could otherwise commit all blocks but the
// checkpoints until it is gone, and whoever was away could never come back.
func (ex *execution) guardCheckpoint() {
	ex.machine.CommitOnlyCheckpoints(ex.chain.uncertified() >= maxRetained)
}

func (ex *execution) checkpointDue() protocol.Stamp { return ex.chain.checkpointDue(ex.Genesis) }
