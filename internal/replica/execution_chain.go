package replica

import (
	"fmt"
	"slices"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// maxInFlight bounds the blocks handed to a stage and not yet back.
const maxInFlight = 8

// chain is the blocks since the last final checkpoint, on their way through the
// ledger. Each cursor counts the steps that have reached its point.
type chain struct {
	orderer *ledger.Orderer // used on its stage only, like the sealer
	base    *ledger.Checkpoint
	steps   []*step
	// epoch changes when the steps are started over, and voids work in flight.
	epoch int

	ordering, ordered, sealing, sealed, published int

	result   protocol.Result // of the last block published
	horizon  protocol.Stamp  // likewise
	retained []retained

	// moved trails the clock by the time lost in waiting for peers: see notePace.
	moved, looked time.Duration
	starved       bool
}

type step struct {
	block *consensus.Block
	hash  protocol.Hash

	certifiedAt, executedAt protocol.Stamp

	final       bool
	finalAt     time.Duration
	certificate *protocol.Certificate // nil if it is final through a descendant

	work
}

// work is what the ledger has made of a step so far.
type work struct {
	ordered *ledger.Ordered
	sealed  *ledger.Sealed
	// At a checkpoint: what is pending, and of that what the own lane lacks.
	pending    []*pool.Tx
	unreported []swept

	whole  int // how many of the output's transactions are known to have a body
	wantAt time.Duration
	calls  int // in the rest of the output, when that was last wanted
}

// detached stands for a pending transaction away from the pool's goroutine.
// pool.Best later trades it for the one with the body.
func detached(item pool.Item) *pool.Tx { return item.Tx() }

func (ex *execution) certified(b *consensus.Block) {
	ex.requireRules(b)
	c := &ex.chain
	if keep := int(b.Height - c.base.Block.Height - 1); keep < len(c.steps) {
		if c.steps = slices.Delete(c.steps, keep, len(c.steps)); keep < c.ordering {
			ex.rewind()
		}
	}
	c.steps = append(c.steps, &step{block: b, hash: b.Hash(), certifiedAt: ex.now.Clock})
}

// rewind orders the steps again from the checkpoint, after one of them lost.
func (ex *execution) rewind() {
	c := &ex.chain
	orderer, sealer, base := c.orderer, ex.sealer.Load(), c.base
	ex.Env.Go(Order, func() Event { return ex.failOn(orderer.Rewind(base, detached)) })
	ex.Env.Go(Seal, func() Event { return ex.failOn(sealer.Rewind(base)) })
	c.epoch++
	c.ordering, c.ordered, c.sealing, c.sealed = 0, 0, 0, 0
	for _, s := range c.steps {
		s.work = work{}
	}
	ex.counts.Rewinds++
}

func (ex *execution) finalized(blocks []*consensus.Block, certificate *protocol.Certificate) {
	c := &ex.chain
	for i, b := range blocks {
		s := c.steps[b.Height-c.base.Block.Height-1]
		if s.final, s.finalAt = true, ex.now.Since; i == len(blocks)-1 {
			s.certificate = certificate
		}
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
	if ex.isJoining() || ex.edition.outdated {
		return
	}
	c := &ex.chain
	for c.ordering < len(c.steps) && c.ordering-c.ordered < maxInFlight && ex.order(c.steps[c.ordering]) {
		c.ordering++
	}
	for c.sealing < c.ordered && c.sealing-c.sealed < maxInFlight && ex.seal(c.steps[c.sealing]) {
		c.sealing++
	}
	for i := c.published; i < c.sealed && c.steps[i].final; i++ {
		if s := c.steps[i]; s.certificate != nil {
			if s.certificate.Result != s.sealed.Result {
				ex.Env.Fail(fmt.Errorf("this operator's result for block %d differs from the quorum's", s.block.Height))
				return
			}
			ex.publish(c.steps[c.published : i+1])
			ex.guardCheckpoint()
			i = c.published - 1 // a checkpoint has renumbered the steps
		}
	}
	c.notePace(ex.now.Since)
}

// notePace adds up the time for which a final block waits while both stages are
// idle, less the time for which they work. Peers that have pruned can still supply
// blocks at a trickle, and that must not pass for catching up.
func (c *chain) notePace(now time.Duration) {
	waiting := c.sealed < len(c.steps) && c.steps[c.sealed].final
	switch {
	case !waiting:
		c.moved = now
	case !c.starved:
		c.moved = min(c.moved+2*(now-c.looked), now)
	}
	c.looked, c.starved = now, waiting && c.ordering == c.ordered && c.sealing == c.sealed
}

// inEpoch returns an Event that does f unless the steps were started over.
func (ex *execution) inEpoch(epoch int, f func()) Event {
	return func() {
		if ex.chain.epoch == epoch {
			f()
		}
	}
}

func (ex *execution) order(s *step) bool {
	c := &ex.chain
	parent := c.base.Block
	if c.ordering > 0 {
		parent = c.steps[c.ordering-1].block
	}
	if protocol.TermOfView(s.block.View) > ex.seat.committee.Term() {
		return false // the disk has lost the handover, and with it the parameters
	}
	segments, verdict := ex.lanes.Between(parent.Cut, s.block.Cut, consensus.Leader(ex.Genesis, s.block.View))
	if verdict != consensus.Valid {
		return false
	}
	lane.Keep(segments, s.block.Cut)
	orderer, epoch := c.orderer, c.epoch
	ex.Env.Go(Order, func() Event {
		done := work{ordered: orderer.Order(ledger.Input{Block: s.block, Segments: segments})}
		if done.ordered.TakesCheckpoint() {
			done.pending, done.unreported = ex.pendingOf(orderer)
		}
		lonely := orderer.Lonely(ex.Self)
		return ex.inEpoch(epoch, func() {
			s.work = done
			c.ordered++
			ex.listing.noteOrdered(done.ordered, segments[ex.Self], lonely)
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
			s.sealed, s.executedAt = sealed, ex.now.Clock
			if ex.chain.sealed++; ex.chain.sealed == ex.chain.published { // the sealer has made up for a rewind
				ex.listing.reviewHeld()
			}
			ex.guardCheckpoint()
			ex.machine.Executed(ex.now.Since, s.hash, sealed.Result)
		})
	})
	return true
}

// guardCheckpoint keeps the last checkpoint that peers can join from among those
// retained. A liar whom the quorum needs could otherwise commit all blocks but the
// checkpoints until it is gone, and whoever was away could never come back.
func (ex *execution) guardCheckpoint() {
	c, uncertified := &ex.chain, 0
	for _, kept := range c.retained {
		if uncertified++; kept.certified {
			uncertified = 0
		}
	}
	for _, s := range c.steps[min(c.published, c.sealed):c.sealed] { // a rewind seals published steps again
		if s.sealed.Checkpoint != nil {
			uncertified++
		}
	}
	ex.machine.CommitOnlyCheckpoints(uncertified >= maxRetained)
}

// chaseBodies wants what the oldest outputs that are not sealed still lack. At least f+1
// honest operators hold a copy of each.
func (ex *execution) chaseBodies() {
	c, txs := &ex.chain, 0
	for _, s := range c.steps[c.sealing:c.ordered] {
		if txs >= windowTxs {
			return
		}
		if ex.now.Since < s.wantAt {
			txs += s.calls
			continue
		}
		s.wantAt, s.calls = ex.now.Since+waitAgain, 0
		for i := s.whole; i < len(s.ordered.Txs); i++ {
			pool.WarmAhead(s.ordered.Txs, i)
			tx := ex.pool.Best(s.ordered.Txs[i])
			if s.calls += tx.Calls(); tx.Body == nil && !ex.exchange.wantBodies(tx.Name(), tx.Calls(), ex.Self, set.Set{}) {
				s.wantAt = ex.now.Since + grace // the table is full
				return
			}
		}
		txs += s.calls
	}
}
