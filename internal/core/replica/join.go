package replica

import (
	"sync/atomic"
	"time"

	"tidewater/internal/net/peer"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/protocol"
)

const (
	// A node gives up ordering the blocks that it missed, and takes a checkpoint
	// instead, if a final one has been stuck for stuckAfter or is lateAfter old.
	stuckAfter = 1500 * time.Millisecond
	lateAfter  = 6 * time.Second
	// joinBuffer is how much of the lanes is kept while a checkpoint is fetched.
	joinBuffer = 8 * protocol.Second
	// After a join, old data waits until no final block has been nearHead old for
	// settleFor, but for no more than maxYield.
	nearHead  = 400 * time.Millisecond
	settleFor = time.Second
	maxYield  = 20 * time.Second
	// After a start, old data waits until the node is current, for up to startYield. After
	// a blackout its peers need their processors too, and all receipts wait for them.
	startYield = 10 * time.Second
	// catchupTick is how often catch-up is driven.
	catchupTick = 20 * time.Millisecond
)

// joining is the way back for a node that is too far behind to replay.
//
// Until a peer proves that it has a later checkpoint, the node carries on as
// usual: the network may be waiting for its vote to make one.
type joining struct {
	service *catchup.Service
	now     atomic.Int64 // the replica's time, for other goroutines
	ticked  time.Duration

	searching bool // for a checkpoint above height
	height    uint64
	fetching  bool // one has been found
	restoring bool // the ledger is being rebuilt from it

	yieldUntil, yieldLimit time.Duration
}

func (j *joining) active() bool { return j.fetching || j.restoring }

// gaining reports whether the node has joined and not yet settled at the head.
func (r *Replica) gaining() bool {
	j := &r.joining
	return j.active() || r.now.Since < min(j.yieldUntil, j.yieldLimit)
}

// trailing reports whether the network goes on without this node.
func (r *Replica) trailing() bool {
	return r.following() && (r.joining.active() || r.waitingToExecute() > nearHead || r.gaining() && !r.current())
}

func (r *Replica) pause() catchup.Pause {
	switch {
	case r.now.Since < startYield && !r.current():
		return catchup.PauseAll
	case r.gaining() || r.trailing():
		return catchup.PauseMost
	}
	return catchup.PauseNothing
}

func (r *Replica) openJoining() {
	r.joining.service = catchup.New(catchup.Config{Genesis: r.Genesis, Self: r.Self, Archive: r.Archive, Fail: func(err error) { r.Env.Fail(err) },
		Send: func(to int, message []byte) { r.Env.Send(to, peer.Bulk, append([]byte{tagCatchup}, message...)) }})
}

// Catchup is what fills the archive's holes. Any goroutine may use it.
func (r *Replica) Catchup() *catchup.Service { return r.joining.service }

func (r *Replica) decodeCatchup(from int, message []byte) error {
	return r.joining.service.Handle(time.Duration(r.joining.now.Load()), from, message)
}

// offer lets peers join from a checkpoint, if its own block has a certificate.
func (r *Replica) offer(checkpoint []byte, certificate *protocol.Certificate) {
	if certificate != nil {
		r.joining.service.Offer(time.Duration(r.joining.now.Load()), certificate, checkpoint)
	}
}

func (r *Replica) startJoining(why string) {
	if j := &r.joining; !j.searching && !j.restoring {
		r.Logger.Info("looking for a checkpoint", "reason", why)
		j.searching, j.height = true, r.chain.result.Height
		j.service.Join(r.now.Since, j.height+1)
	}
}

func (r *Replica) tickJoining() {
	j := &r.joining
	if r.now.Since-j.ticked < catchupTick {
		return
	}
	j.ticked = r.now.Since
	j.now.Store(int64(r.now.Since))
	waited, status := r.waitingToExecute(), r.machine.Status()
	if waited > nearHead && r.gaining() {
		j.yieldUntil = r.now.Since + settleFor
	}
	j.service.Yield(r.pause())
	j.service.Tick(r.now.Since)
	stuck, kept := stuckAfter, lateAfter
	if r.gaining() { // the first block needs every lane's segments and frames since the checkpoint
		stuck *= 2
	} else if r.chain.starved { // what it lacks is sure to be kept for no longer
		kept = retainFor
	}
	switch {
	case status.Certified.Height > status.Executed+uint64(kept/r.seat.committee.Params.Tick.Duration()):
		r.startJoining("it has missed more blocks than the peers keep the segments of")
	case waited > lateAfter:
		r.startJoining("ordering cannot keep up")
	case waited > stuck && r.now.Since-r.chain.moved > stuck:
		r.startJoining("the peers no longer supply what a block needs")
	case j.searching && !j.fetching && r.chain.result.Height > j.height && !status.Behind:
		j.searching = false
		j.service.Cancel()
	}
	if !j.searching {
		return
	}
	if joined := j.service.Joined(); joined != nil {
		j.searching, j.fetching = false, false
		r.restoreJoined(joined)
	} else if j.fetching = j.service.Status().Vouched; j.fetching {
		r.lanes.PruneArrivals(r.now.Clock - joinBuffer)
	}
}

func (r *Replica) restoreJoined(joined *catchup.Joined) {
	if !r.requireRules(joined.Checkpoint.Block) {
		return
	}
	if err := r.checkHistory(joined.Checkpoint.Block, joined.Certificate.Result); err != nil {
		r.Env.Fail(err)
		return
	}
	r.joining.restoring = true
	r.inbox.dropBefore(joined.Certificate.Result.Time) // so the runs that follow it are fetched meanwhile
	r.Env.Go(Order, func() Event {
		state, err := r.rebuild(joined.Checkpoint, joined.Window)
		return func() {
			r.joining.restoring = false
			if err != nil {
				r.startJoining(err.Error())
			} else if state.checkpoint.Block.Height > r.chain.result.Height {
				r.jump(state, joined.Certificate)
			}
		}
	})
}

// unpublished returns the pages of the sealed steps that have a certificate, their own or this one. The node
// may have voted for them, and if all who did were to jump past them, one peer alone would have archived them.
func (r *Replica) unpublished(joined *protocol.Certificate) (pages []archive.Page) {
	c := &r.chain
	for from, i := c.published, c.published; i < c.sealed; i++ {
		s := c.steps[i]
		certificate := s.certificate
		if s.hash == joined.Block {
			certificate = joined
		}
		if certificate != nil && certificate.Result == s.sealed.Result && s.block.Height <= joined.Result.Height {
			pages, from = append(pages, pageOf(c.steps[from:i+1], certificate)), i+1
		}
	}
	return pages
}

func (r *Replica) jump(state ledgerState, certificate *protocol.Certificate) {
	block := state.checkpoint.Block
	r.Logger.Info("joined from a checkpoint", "height", block.Height, "size", state.checkpoint.Size)
	r.counts.Joins++
	r.markFolder(block)
	r.joining.yieldUntil, r.joining.yieldLimit = r.now.Since+settleFor, r.now.Since+maxYield
	pages, passed := append(r.unpublished(certificate), archive.Page{Certificate: certificate}), r.chain.retained
	r.chain.retained = nil
	r.install(state)
	r.lanes.Prune(block)
	r.relay.forget()
	r.sweep = sweep{}
	r.machine.Jump(r.now.Since, block, certificate)
	r.handOver(block, certificate)
	r.rebase(state.checkpoint, certificate, state.pending)
	// Only after rebase has moved the floor, or backfill would fetch down to the old one, whatever is to be retained.
	r.store(func() {
		for _, page := range pages {
			r.failOn(r.Archive.Append(page))
		}
	})
	// Only now that rebase has pinned what is still pending: this may be the only copy of a body.
	for _, old := range passed {
		r.pool.Unpin(old.pending)
	}
	r.storeFinal(block, certificate)
}
