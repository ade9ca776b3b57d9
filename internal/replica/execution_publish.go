package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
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
// peer can join from it. The node keeps every checkpoint since the last
// certified one, up to maxRetained.
const maxRetained = 8

// retained is a final checkpoint that slower peers may still be working from.
type retained struct {
	checkpoint *ledger.Checkpoint
	pending    []*pool.Tx
	pins       pool.Pins // of pending
	certified  bool
	// The one that a start restores also stands for those before it, back to the last that peers can join from.
	// from is the height of that, and earlier counts the ones between.
	from    uint64
	earlier int
	window  uint64 // retention spares the feed from here, which a peer needs to join
	since   time.Duration
	logEnd  wal.Loc // when it became final
}

// publishFinal publishes all the steps that are sealed and proved.
func (ex *execution) publishFinal() {
	for steps := ex.chain.toPublish(); steps != nil; steps = ex.chain.toPublish() {
		if s := steps[len(steps)-1]; s.certificate.Result != s.sealed.Result {
			ex.Env.Fail(fmt.Errorf("this operator's result for block %d differs from the quorum's", s.block.Height))
			return
		}
		ex.publish(steps)
		ex.guardCheckpoint()
	}
}

// publish puts final steps, of which the last has a certificate, in the archive.
func (ex *execution) publish(steps []*step) {
	last := steps[len(steps)-1]
	final, watermark := finalsOf(steps, last.certificate), last.ordered.Watermark
	var traces []Trace
	for _, s := range steps {
		pool.Reach(s.ordered.Opened, pool.Pending)
		markDone(s.ordered.Txs, pool.Output)
		markDone(s.ordered.Ignored, pool.Unread)
		ex.listing.noteDecided(s.ordered)
		traces = ex.appendTrace(traces, s)
		if ex.Published != nil {
			ex.Published(s.ordered)
		}
	}
	// The page goes first, so that no checkpoint in the log lacks its window.
	ex.storeAfter(cmp.Or(last.committed, ex.Log.End()), func() {
		ex.failOn(final.appendTo(ex.Archive))
		ex.archived.Store(int64(watermark))
		for _, trace := range traces {
			ex.Observe(trace)
		}
	})
	ex.chain.publish(steps)
	ex.published = ex.now.Clock
	ex.listing.noteRoom(last.block, last.ordered.Room)
	ex.listing.notePublished(last.ordered)
	for _, s := range steps {
		if s.sealed.Checkpoint != nil {
			ex.rebase(s.sealed.Checkpoint, s.certificate, s.ordered.Pending.Txs())
			ex.sweepUp(s.sealed.Checkpoint, s.ordered.Pending)
		}
		ex.storeFinal(s.block, s.certificate)
		s.work = work{}
	}
}

// storeFinal records a block whose page is on its way to the archive. What lingers at
// a checkpoint is told only then, since the rest must be in the archive to be found.
func (ex *execution) storeFinal(block *consensus.Block, certificate *protocol.Certificate) {
	var lingering *Lingering
	if last := ex.chain.retained[len(ex.chain.retained)-1]; last.checkpoint.Block.Height == block.Height {
		lingering = last.lingering()
	}
	horizon, crossover := ex.chain.horizon, ex.chain.crossover
	// The page has waited for this operator's vote to be durable. Another sync would only be in the next vote's way.
	ex.storeAfter(0, func() {
		if ex.recorder.Final(block, certificate); lingering != nil {
			ex.lingering.Store(lingering)
		}
		ex.stored.Store(int64(horizon))
		ex.crossed.Store(int64(crossover))
	})
}

func markDone(txs []*pool.Tx, reached pool.Stage) {
	for _, tx := range txs {
		tx.Done, tx.Reached = true, max(tx.Reached, reached)
	}
}

// rebase makes a final checkpoint the point to which a rewind or a restart goes
// back, and lets go of what is older than any peer can need.
func (ex *execution) rebase(checkpoint *ledger.Checkpoint, certificate *protocol.Certificate, pending []*pool.Tx) {
	c := &ex.chain
	c.rebase(checkpoint)
	orderer, sealer := c.orderer, ex.sealer.Load()
	ex.Env.Go(Order, func() Event { orderer.Forget(checkpoint); return nil })
	ex.Env.Go(Seal, func() Event { sealer.Forget(checkpoint); return nil })

	ex.retain(checkpoint, certificate != nil, pending)
	oldest := c.retained[0]
	record := &history.Checkpoint{Block: checkpoint.Block, Certificate: certificate, Mark: oldest.logEnd,
		Forks: ex.lanes.Forks(), Ledger: checkpoint.Bytes()}
	for s := range ex.lanes.All() {
		record.Mark = min(record.Mark, s.Oldest)
	}
	for l := range ex.Genesis.N() {
		if h := ex.lanes.Latest(l); h != nil {
			record.Latest = append(record.Latest, h)
		}
	}
	ex.recorder.Raise(record.Mark)
	ex.recorder.Bodies(pending)
	if certificate == nil {
		// Peers must join from an older one, so what was pending then has to outlive a restart too.
		for _, kept := range c.retained {
			ex.recorder.Bodies(kept.pending)
		}
	}
	for _, data := range ex.machine.Records(oldest.from) {
		ex.recorder.Consensus(data)
	}
	ex.store(func() {
		ex.Archive.NoteCheckpoint(checkpoint.Block.Height, ex.recorder.Checkpoint(record))
		ex.Archive.SetFloor(record.Mark, oldest.window)
		ex.offer(record.Ledger, certificate)
	})
}

// pin trades each pending transaction for the pool's, and keeps it there.
func (ex *execution) pin(pins *pool.Pins, txs []*pool.Tx) {
	const span = 512 // that stays in the cache
	for from := 0; from < len(txs); from += span {
		to := min(from+span, len(txs))
		for i := from; i < to; i++ {
			pool.WarmAhead(txs, i)
			txs[i] = ex.pool.Best(txs[i])
		}
		ex.pool.Pin(pins, txs[from:to])
		pool.Reach(txs[from:to], pool.Pending)
	}
}

func (ex *execution) retain(checkpoint *ledger.Checkpoint, certified bool, pending []*pool.Tx) {
	c := &ex.chain
	var pins pool.Pins
	ex.pin(&pins, pending)
	ex.pastReferences.Store(checkpoint.PastReferences())
	c.retained = append(c.retained, retained{checkpoint: checkpoint, pending: pending, pins: pins, certified: certified,
		from: checkpoint.Block.Height, window: checkpoint.Window, since: ex.now.Since, logEnd: ex.Log.End()})
	ex.letGo()
}

// standFor has the checkpoint that a start has restored stand for those in the log since the one offered, which may be nil.
func (ex *execution) standFor(offered *history.Checkpoint, uncertified int) {
	kept, from := &ex.chain.retained[0], uint64(0)
	if offered != nil {
		from = offered.Block.Height
	}
	kept.from, kept.earlier = min(kept.from, from), max(uncertified-1, 0)
	ex.machine.KeepFrom(kept.from)
}

// letGo drops the checkpoints that have been retained for long enough.
func (ex *execution) letGo() {
	c, period := &ex.chain, retainFor
	if ex.RetainTxs > 0 && ex.pool.Load() > ex.RetainTxs {
		period = leastRetainFor
	}
	suffices := func(later retained) bool { return later.certified && ex.now.Since-later.since > period }
	for slices.ContainsFunc(c.retained[1:], suffices) || len(c.retained) > maxRetained && ex.now.Since-c.retained[1].since > retainFor {
		ex.pool.Unpin(&c.retained[0].pins)
		c.retained = slices.Delete(c.retained, 0, 1)
		ex.lanes.Prune(c.retained[0].checkpoint.Block)
	}
}

func (ex *execution) appendTrace(traces []Trace, s *step) []Trace {
	if ex.Observe == nil || ex.now.Clock-s.sealed.Result.Time > maxLag {
		return traces
	}
	since := func(at protocol.Stamp) time.Duration { return (at - s.sealed.Result.Time).Duration() }
	return append(traces, Trace{Certified: since(s.certifiedAt), Executed: since(max(s.certifiedAt, s.executedAt)), Published: since(ex.now.Clock),
		Entries: s.sealed.Entries, Survey: s.ordered.Survey, ValveOpen: s.sealed.Result.Floor > 0})
}
