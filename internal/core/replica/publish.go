package replica

import (
	"slices"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// retainFor is how long after a checkpoint is final that the segments and bodies
// beyond it stay in memory, for peers that are a little behind. It is leastRetainFor
// while the pool holds more than Config.RetainTxs.
const (
	retainFor      = 3 * time.Second
	leastRetainFor = 750 * time.Millisecond
)

// A checkpoint that became final through a descendant has no certificate, so no
// peer can join from it. All since the last that has one stays, up to maxRetained.
const maxRetained = 8

// retained is a final checkpoint that slower peers may still be working from.
type retained struct {
	checkpoint *ledger.Checkpoint
	pending    []*pool.Tx // pinned in the pool
	certified  bool
	window     uint64 // retention spares the feed from here, which a peer needs to join
	since      time.Duration
	logEnd     wal.Loc // when it became final
}

// pageOf joins sealed steps under the last one's certificate.
func pageOf(steps []*step, certificate *protocol.Certificate) archive.Page {
	page := archive.Page{Certificate: certificate, Before: steps[0].sealed.Before}
	if len(steps) == 1 {
		page.Entries, page.Span = steps[0].sealed.Entries, steps[0].sealed.Span
	}
	for _, s := range steps {
		if len(steps) > 1 {
			page.Entries = append(page.Entries, s.sealed.Entries...)
		}
		page.Txs, page.Locs = slices.Grow(page.Txs, len(s.sealed.Txs)), slices.Grow(page.Locs, len(s.sealed.Txs))
		for i, tx := range s.sealed.Txs {
			pool.WarmAhead(s.sealed.Txs, i)
			page.Txs, page.Locs = append(page.Txs, tx.Body), append(page.Locs, tx.Loc)
		}
	}
	return page
}

// publish puts final steps, of which the last has a certificate, in the archive.
func (r *Replica) publish(steps []*step) {
	c, last := &r.chain, steps[len(steps)-1]
	page := pageOf(steps, last.certificate)
	for _, s := range steps {
		markDone(s.ordered.Txs, true)
		markDone(s.ordered.Ignored, false)
		r.trace(s)
		if r.Skipped != nil {
			r.Skipped(s.block, s.ordered.Skipped)
		}
	}
	// The page goes first, so that no checkpoint in the log lacks its window.
	r.store(func() { r.failOn(r.Archive.Append(page)) })
	c.published += len(steps)
	c.result = last.sealed.Result
	r.noteRoom(last.block, last.ordered.Room)
	r.awaitRelays(last.block)
	for _, s := range slices.Clone(steps) {
		if s.sealed.Checkpoint != nil {
			r.rebase(s.sealed.Checkpoint, s.certificate, s.pending)
			r.beginSweep(s.unreported)
		}
		r.storeFinal(s.block, s.certificate)
		s.work = work{}
	}
}

// storeFinal records a block whose page is on its way to the archive. What lingers at
// a checkpoint is told only then, since the rest must be in the archive to be found.
func (r *Replica) storeFinal(block *consensus.Block, certificate *protocol.Certificate) {
	var lingering *Lingering
	if last := r.chain.retained[len(r.chain.retained)-1]; last.checkpoint.Block.Height == block.Height {
		lingering = last.lingering()
	}
	r.store(func() {
		if r.recorder.Final(block, certificate); lingering != nil {
			r.lingering.Store(lingering)
		}
	})
}

func markDone(txs []*pool.Tx, output bool) {
	for _, tx := range txs {
		tx.Done, tx.Output = true, output
	}
}

// store runs f on the Store stage once the log is durable as it now stands. A
// certificate may hold this operator's vote, which must not get out before that.
func (r *Replica) store(f func()) {
	r.Env.Synced(func() { r.Env.Go(Store, func() Event { f(); return nil }) })
}

// rebase makes a final checkpoint the point to which a rewind or a restart goes
// back, and lets go of what is older than any peer can need.
func (r *Replica) rebase(checkpoint *ledger.Checkpoint, certificate *protocol.Certificate, pending []*pool.Tx) {
	c := &r.chain
	passed := min(int(checkpoint.Block.Height-c.base.Block.Height), len(c.steps))
	c.steps, c.base = slices.Delete(c.steps, 0, passed), checkpoint
	for _, cursor := range []*int{&c.ordering, &c.ordered, &c.sealing, &c.sealed, &c.published} {
		*cursor -= passed
	}
	orderer, sealer := c.orderer, r.sealer.Load()
	r.Env.Go(Order, func() Event { orderer.Forget(checkpoint); return nil })
	r.Env.Go(Seal, func() Event { sealer.Forget(checkpoint); return nil })

	r.retain(checkpoint, certificate != nil, pending)
	oldest := c.retained[0]
	record := &history.Checkpoint{Block: checkpoint.Block, Certificate: certificate, Mark: oldest.logEnd,
		Forks: r.lanes.Forks(), Ledger: checkpoint.Bytes()}
	for s := range r.lanes.All() {
		record.Mark = min(record.Mark, s.Oldest)
	}
	for l := range r.Genesis.N() {
		if h := r.lanes.Latest(l); h != nil {
			record.Latest = append(record.Latest, h)
		}
	}
	r.recorder.Raise(record.Mark)
	r.recorder.Bodies(pending)
	if certificate == nil {
		// Peers must join from an older one, so what was pending then has to outlive a restart too.
		for _, kept := range c.retained {
			r.recorder.Bodies(kept.pending)
		}
	}
	for _, data := range r.machine.Records(oldest.checkpoint.Block.Height) {
		r.recorder.Consensus(data)
	}
	r.store(func() {
		r.Archive.NoteCheckpoint(checkpoint.Block.Height, r.recorder.Checkpoint(record))
		r.Archive.SetFloor(record.Mark, oldest.window)
		r.offer(record.Ledger, certificate)
	})
}

// pin trades each transaction for the pool's, and keeps it there.
func (r *Replica) pin(txs []*pool.Tx) {
	for i, tx := range txs {
		txs[i] = r.pool.Best(tx)
	}
	r.pool.Pin(txs)
}

func (r *Replica) retain(checkpoint *ledger.Checkpoint, certified bool, pending []*pool.Tx) {
	c := &r.chain
	r.pin(pending)
	r.edition.pastReferences.Store(checkpoint.PastReferences())
	c.retained = append(c.retained, retained{checkpoint, pending, certified, checkpoint.Window, r.now.Since, r.Log.End()})
	r.letGo()
}

// letGo drops the checkpoints that have been retained for long enough.
func (r *Replica) letGo() {
	c, period := &r.chain, retainFor
	if r.RetainTxs > 0 && r.pool.Len() > r.RetainTxs {
		period = leastRetainFor
	}
	suffices := func(later retained) bool { return later.certified && r.now.Since-later.since > period }
	for slices.ContainsFunc(c.retained[1:], suffices) || len(c.retained) > maxRetained && r.now.Since-c.retained[1].since > retainFor {
		r.pool.Unpin(c.retained[0].pending)
		c.retained = slices.Delete(c.retained, 0, 1)
		r.lanes.Prune(c.retained[0].checkpoint.Block)
	}
}
