package replica

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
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
	// Peers that have a later checkpoint offer it within offersWithin.
	offersWithin = time.Second
	// The blocks after a checkpoint can read segments, and output frames, from up to about landingSlack before its time.
	landingSlack = protocol.Second / 2
	// joinBuffer is how much of the lanes is kept while a checkpoint is fetched.
	joinBuffer = 8 * protocol.Second
	// After a start, old data waits until the node is in step, for up to startYield. After
	// a blackout its peers need their processors too, and all receipts wait for them.
	// It waits as long after a join, while nothing becomes final.
	startYield = 10 * time.Second
	// A second with busyCalls takes longer to fetch and order than to pass over in a join.
	busyCalls = 1 << 14
	// catchupTick is how often catch-up is driven.
	catchupTick = 20 * time.Millisecond
)

// joining is the way back for a node that is too far behind to replay.
//
// Unless peers soon prove that they have a later checkpoint, the node carries
// on as usual: the network may be waiting for its vote to make one.
type joining struct {
	service *catchup.Service
	now     atomic.Int64 // the replica's time, for other goroutines
	ticked  time.Duration

	// head is the watermark that was last known to be final, since headMoved.
	head      protocol.Stamp
	headMoved time.Duration

	searching bool // for a checkpoint above height
	height    uint64
	began     time.Duration
	beganAt   protocol.Stamp // the same, by the clock
	fetching  bool           // one has been found, or is about to be
	restoring bool           // the ledger is being rebuilt from it

	landing  protocol.Stamp // the time of the checkpoint that it expects to take, or zero
	landed   bool           // it has jumped to one, and not been in step since
	joinedAt time.Duration
}

// hasCheckpoint reports whether a peer's is being fetched or restored.
func (ex *execution) hasCheckpoint() bool { return ex.joining.fetching || ex.joining.restoring }

// worthParking reports whether the log ends in a busy network that was making blocks final. After a halt the
// work must not wait: the lane's restart drops own segments that the certified blocks need, and they are slow to fetch back.
func (ex *execution) worthParking() bool {
	halted := ex.machine.Status().Certified.Height > ex.head.Height+uint64(maxLag/ex.tick())
	return !halted && ex.busySpan(ex.chain.result, ex.head, 0)
}

// mayJump reports whether it has one, or is about to look for one.
func (ex *execution) mayJump() bool {
	return ex.hasCheckpoint() || !ex.joining.searching && ex.whyJoin(ex.machine.Status()) != ""
}

func (ex *execution) stuck() bool { return ex.joining.searching && !ex.joining.fetching }

func (ex *execution) fetchingCheckpoint() bool { return ex.joining.fetching }

func (ex *execution) pause() catchup.Pause {
	switch {
	case ex.now.Since < startYield && ex.state != InStep:
		return catchup.PauseAll
	case ex.now.Since < ex.joining.joinedAt+startYield && ex.finalLag() > maxLag: // all receipts may be waiting for this node
		return catchup.PauseAll
	case ex.state.leftBehind():
		return catchup.PauseMost
	}
	return catchup.PauseNothing
}

func (ex *execution) openJoining() {
	ex.joining.service = catchup.New(catchup.Config{Genesis: ex.Genesis, Self: ex.Self, Archive: ex.Archive, Current: ex.Current, Nonce: ex.Nonce, Fail: func(err error) { ex.Env.Fail(err) },
		Send: func(to int, message []byte) { ex.Env.Send(to, peer.Bulk, append([]byte{tagCatchup}, message...)) }})
}

func (ex *execution) catchup() *catchup.Service { return ex.joining.service }

func (ex *execution) decodeCatchup(from int, message []byte) error {
	return ex.joining.service.Handle(time.Duration(ex.joining.now.Load()), from, message)
}

// offer lets peers join from a checkpoint, if its own block has a certificate.
func (ex *execution) offer(checkpoint []byte, certificate *protocol.Certificate) {
	if certificate != nil {
		ex.joining.service.Offer(time.Duration(ex.joining.now.Load()), certificate, checkpoint)
	}
}

func (ex *execution) startJoining(why string) {
	if j := &ex.joining; !j.searching && !j.restoring {
		ex.Logger.Info("looking for a checkpoint", "reason", why)
		j.searching, j.height, j.began, j.beganAt = true, ex.chain.result.Height, ex.now.Since, ex.now.trueClock()
		j.service.Join(ex.now.Since, j.height+1)
	}
}

func (ex *execution) tickJoining() {
	j := &ex.joining
	if ex.now.Since-j.ticked < catchupTick {
		return
	}
	j.ticked = ex.now.Since
	j.now.Store(int64(ex.now.Since))
	j.service.Yield(ex.pause())
	j.service.Tick(ex.now.Since)
	if ex.head.Time > j.head {
		j.head, j.headMoved = ex.head.Time, ex.now.Since
	}
	j.landed = j.landed && ex.state != InStep
	status := ex.machine.Status()
	if why := ex.whyJoin(status); why != "" {
		ex.startJoining(why)
	} else if j.searching && !j.fetching && ex.chain.result.Height > j.height && !status.Behind {
		j.searching = false
		j.service.Cancel()
	}
	if j.searching {
		ex.followJoin(status)
	}
	if !ex.hasCheckpoint() {
		j.landing = 0
		ex.exchange.skipBefore(func(int) protocol.Stamp { return 0 })
	}
}

// whyJoin says why a checkpoint is the quicker way to the head, or nothing if ordering is.
func (ex *execution) whyJoin(status consensus.Status) string {
	waited, stuck, kept := ex.waitingToExecute(), stuckAfter, lateAfter
	if ex.joining.landed { // the first block needs every lane's segments and frames since the checkpoint
		stuck *= 2
	} else if ex.chain.starved { // what it lacks is sure to be kept for no longer
		kept = retainFor
	}
	switch {
	case status.Certified.Height > status.Executed+uint64(kept/ex.tick().Duration()):
		return "it has missed more blocks than the peers keep the segments of"
	case ex.outrun():
		return "a checkpoint costs less than the blocks that it has missed"
	case waited > lateAfter:
		return "ordering cannot keep up"
	case waited > stuck && ex.now.Since-ex.chain.moved > stuck:
		return "the peers no longer supply what a block needs"
	case ex.UnprovenCalls > 0 && ex.chain.unproven() > ex.UnprovenCalls:
		return "it has missed the certificates of more than its memory can hold"
	}
	return ""
}

// outrun reports whether a busy network has gone on past a later checkpoint. That costs less than
// the blocks up to it, unless the node has just landed on one: restoring may be what takes the time.
func (ex *execution) outrun() bool {
	return !ex.joining.landed && ex.busySpan(ex.chain.result, ex.head, ledger.CheckpointInterval)
}

// busySpan reports whether two results are over a span apart, with busyCalls in each second.
func (ex *execution) busySpan(from, to protocol.Result, span protocol.Stamp) bool {
	apart := to.Time - from.Time
	return apart > span && float64(to.Size-from.Size) > float64(cmp.Or(ex.BusyCalls, busyCalls))*apart.Duration().Seconds()
}

// followJoin restores the checkpoint once it is here. Until then it picks the one to land on, and skips all that comes before.
func (ex *execution) followJoin(status consensus.Status) {
	j := &ex.joining
	if joined := j.service.Joined(); joined != nil {
		j.searching, j.fetching = false, false
		ex.restoreJoined(joined)
		return
	}
	chosen := j.service.Status()
	passed := ex.head.Time-ex.chain.result.Time > ledger.CheckpointInterval || status.Certified.Height > status.Executed+uint64(ledger.CheckpointInterval/ex.tick())
	j.fetching = chosen.Vouched || passed && ex.now.Since-j.began < offersWithin
	latest := ex.head.Time / ledger.CheckpointInterval * ledger.CheckpointInterval // which peers are about to offer
	if chosen.Vouched {
		latest = chosen.Time
	}
	awaits := ex.prefersNext(latest)
	j.service.Expect(catchup.Outlook{Size: ex.head.Size, AwaitNext: awaits && chosen.Vouched})
	if !chosen.Vouched && !awaits || ex.state != Joining {
		return
	}
	if j.landing = latest; awaits {
		j.landing = ex.nextOnOffer(latest)
	}
	if chosen.Vouched { // otherwise all may be looking for one, and hold the last copies
		ex.lanes.PruneArrivals(ex.now.Clock-joinBuffer, chosen.Time)
	}
	ex.exchange.skipBefore(func(int) protocol.Stamp { return j.landing - landingSlack })
}

// prefersNext reports whether to wait for the checkpoint after one that was final before the join began. That costs far less
// than the calls that the doors have missed since, but it must be on its way: a network that stops may need this node.
func (ex *execution) prefersNext(checkpoint protocol.Stamp) bool {
	coming := ex.now.Since-ex.joining.headMoved < nearHead && ex.now.Clock-ex.nextOnOffer(checkpoint) < maxLag
	stale := ex.joining.beganAt-checkpoint > min(max(ex.now.Clock-ex.head.Time, landingSlack), protocol.Second)
	return coming && stale && ex.busySpan(ex.chain.result, ex.head, 0)
}

// nextOnOffer returns the time of the checkpoint that peers should offer after this one. A change of view, which
// every restart brings, can leave the next without a certificate. If that is overdue, the one after it is awaited.
func (ex *execution) nextOnOffer(checkpoint protocol.Stamp) protocol.Stamp {
	next := (checkpoint/ledger.CheckpointInterval + 1) * ledger.CheckpointInterval
	if ex.head.Time-next > protocol.SpanOf(offersWithin) {
		next += ledger.CheckpointInterval
	}
	return next
}

// needlessUntil is Status.NeedlessUntil.
func (ex *execution) needlessUntil() protocol.Stamp { return max(ex.joining.landing-landingSlack, 0) }

func (ex *execution) restoreJoined(joined *catchup.Joined) {
	if !ex.requireRules(joined.Checkpoint.Block) {
		return
	}
	if err := ex.checkHistory(joined.Checkpoint.Block, joined.Certificate.Result); err != nil {
		ex.Env.Fail(err)
		return
	}
	ex.joining.restoring = true
	ex.exchange.skipBefore(func(lane int) protocol.Stamp { return joined.Checkpoint.Block.Cut[lane].Frontier })
	fetched, orderer, sealer, base := ex.now.Since, ex.chain.orderer, ex.sealer.Load(), ex.chain.base
	ex.Env.Go(Order, func() Event {
		state, err := ex.rebuildFrom(ledger.Bequeath(orderer, sealer, base), joined.Checkpoint, joined.Window)
		return func() {
			ex.joining.restoring = false
			if err != nil {
				ex.startJoining(err.Error())
			} else if state.checkpoint.Block.Height > ex.chain.result.Height {
				ex.Logger.Info("joined from a checkpoint", "height", state.checkpoint.Block.Height, "size", state.checkpoint.Size,
					"fetching", (fetched - ex.joining.began).Round(time.Millisecond), "restoring", (ex.now.Since - fetched).Round(time.Millisecond))
				ex.jump(state, joined.Certificate)
			}
		}
	})
}

// unpublished returns the sealed steps that have a certificate, their own or this one. The node
// may have voted for them, and if all who did were to jump past them, one peer alone would have archived them.
func (ex *execution) unpublished(joined *protocol.Certificate) (runs []finals) {
	c := &ex.chain
	for from, i := c.published, c.published; i < c.sealed; i++ {
		s := c.steps[i]
		certificate := s.certificate
		if s.hash == joined.Block {
			certificate = joined
		}
		if certificate != nil && certificate.Result == s.sealed.Result && s.block.Height <= joined.Result.Height {
			runs, from = append(runs, finalsOf(c.steps[from:i+1], certificate)), i+1
		}
	}
	return runs
}

func (ex *execution) jump(state ledgerState, certificate *protocol.Certificate) {
	block := state.checkpoint.Block
	ex.counts.Joins++
	ex.markFolder(block)
	ex.noteFinalRules(block)
	ex.joining.joinedAt, ex.joining.landed = ex.now.Since, true
	runs, passed := ex.unpublished(certificate), ex.chain.retained
	ex.chain.retained = nil
	ex.install(state)
	ex.lanes.Prune(block)
	ex.listing.forgetRelays()
	ex.machine.Jump(ex.now.Since, block, certificate)
	ex.handOver(block, certificate)
	ex.rebase(state.checkpoint, certificate, state.pending)
	// Only after rebase has moved the floor, or backfill would fetch down to the old one, whatever is to be retained.
	ex.store(func() {
		for _, run := range runs {
			ex.failOn(run.appendTo(ex.Archive))
		}
		ex.failOn(ex.Archive.Append(archive.Page{Certificate: certificate}))
	})
	// Only now that rebase has pinned what is still pending: this may be the only copy of a body.
	for _, old := range passed {
		ex.pool.Unpin(&old.pins)
	}
	ex.storeFinal(block, certificate)
}

// checkHistory fails for a certified checkpoint that plainly does not continue what is final here.
// A quorum has then gone back, and this disk may be the last that holds what they signed before.
func (ex *execution) checkHistory(block *consensus.Block, theirs protocol.Result) error {
	own := ex.chain.result
	if ex.machine.Contradicts(block) || theirs.Height > own.Height && (theirs.Size < own.Size || theirs.Size == own.Size && own.Size > 0 && theirs.Root != own.Root) {
		return fmt.Errorf("the other operators' block %d does not continue this one's history, which has %d positions; keep this disk, since theirs are empty or old", block.Height, own.Size)
	}
	return nil
}
