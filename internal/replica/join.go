package replica

import (
	"sync/atomic"
	"time"

	"tidewater/internal/archive"
	"tidewater/internal/catchup"
	"tidewater/internal/peer"
	"tidewater/protocol"
)

const (
	// A node gives up ordering the blocks that it missed, and takes a checkpoint
	// instead, if a final one has been stuck for stuckAfter or is lateAfter old.
	stuckAfter = 1500 * time.Millisecond
	lateAfter  = 6 * time.Second
	// joinBuffer is how much of the lanes is kept while a checkpoint is fetched.
	joinBuffer = 8 * protocol.Second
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
}

func (j *joining) active() bool { return j.fetching || j.restoring }

func (r *Replica) openJoining() {
	r.joining.service = catchup.New(catchup.Config{Genesis: r.Genesis, Self: r.Self, Archive: r.Archive,
		Send: func(to int, message []byte) { r.Env.Send(to, peer.Bulk, append([]byte{tagCatchup}, message...)) }})
}

// Holes says what the archive lacks. Any goroutine may call it.
func (r *Replica) Holes() catchup.Holes { return r.joining.service.Holes() }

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
	j.service.Tick(r.now.Since)
	waited := r.waitingToExecute()
	switch {
	case waited > lateAfter:
		r.startJoining("ordering cannot keep up")
	case waited > stuckAfter && r.now.Since-r.chain.moved > stuckAfter:
		r.startJoining("the peers no longer supply what a block needs")
	case j.searching && !j.fetching && r.chain.result.Height > j.height && !r.machine.Status().Behind:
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
	r.joining.restoring = true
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

func (r *Replica) jump(state ledgerState, certificate *protocol.Certificate) {
	block := state.checkpoint.Block
	r.Logger.Info("joined from a checkpoint", "height", block.Height, "size", state.checkpoint.Size)
	r.counts.Joins++
	passed := r.chain.retained
	r.chain.retained = nil
	r.install(state)
	r.lanes.Prune(block)
	r.relay.forget()
	r.machine.Jump(r.now.Since, block, certificate)
	r.store(func() { r.failOn(r.Archive.Append(archive.Page{Certificate: certificate})) })
	r.rebase(state.checkpoint, certificate, state.pending)
	// Only now that rebase has pinned what is still pending: this may be the only copy of a body.
	for _, old := range passed {
		r.pool.Unpin(old.pending)
	}
	r.store(func() { r.recorder.Final(block, certificate) })
}
