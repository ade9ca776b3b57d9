package node

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/core/consensus"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
	"tidewater/internal/store/wal"
)

// env is the node as its replica sees it: see replica.Env.
type env struct{ *node }

// durable is a call that waits for the log to be synced up to an address.
type durable struct {
	end  wal.Loc
	call func()
}

func (e env) Send(to int, class peer.Class, message []byte) {
	// Every consensus message goes by SendTwice, because mixing it with Send
	// could reorder them.
	agreeing := message[0] == replica.TagConsensus || message[0] == replica.TagLease || message[0] == replica.TagRelay
	send := e.mesh.Send
	if agreeing || to == replica.Everyone && class == peer.Lane {
		hold := e.Genesis.Latest().Params.Tick.Duration() / 2
		if agreeing && consensus.IsProposal(message[1:]) {
			hold = 0 // send the copy at once: every vote waits for the proposal
		} else if agreeing {
			hold *= 3 // a quorum can do without one vote, so the copy waits for the next segment
		}
		send = func(to int, class peer.Class, message []byte) bool { return e.mesh.SendTwice(to, class, message, hold) }
	}
	if to != replica.Everyone {
		send(to, class, message)
		return
	}
	for to := range e.Genesis.N() {
		send(to, class, message)
	}
}

func (e env) Synced(f func()) { e.syncs.put(durable{e.log.End(), f}) }

func (e env) Go(stage replica.Stage, work func() replica.Event) { e.stages[stage].put(work) }

func (e env) Fail(err error) { e.stop(err) }

// runSyncs makes one sync serve everything that was waiting when it began.
func (n *node) runSyncs(ctx context.Context) {
	n.syncs.drain(ctx, func(waiting []durable) {
		for _, d := range waiting {
			if n.log.Synced() < d.end {
				began := time.Now()
				if _, err := n.log.Sync(); err != nil {
					n.stop(fmt.Errorf("the disk failed; mend it and start again: %w", err))
					return
				}
				n.metrics.syncTime.Observe(time.Since(began).Seconds())
			}
			if ctx.Err() != nil { // an earlier call may have failed, and later calls depend on it
				return
			}
			d.call()
		}
	})
}

// maxStoreWork is how many jobs may wait for the Store stage before sealing
// pauses. A block makes about two. The replica bounds the other stages itself,
// but gets no results from Store. A pause counts in the replica's Backlog, so
// admission sheds load.
const maxStoreWork = 64

func (n *node) runStage(ctx context.Context, stage replica.Stage) {
	// Find repeats work that is otherwise spread over all links' goroutines, so
	// it needs several goroutines too.
	var finders errgroup.Group
	finders.SetLimit(runtime.GOMAXPROCS(0) / 2)
	defer func() { _ = finders.Wait() }() // none fails
	n.stages[stage].drain(ctx, func(works []func() replica.Event) {
		for _, work := range works {
			if stage == replica.Seal && !n.stages[replica.Store].awaitRoom(ctx, maxStoreWork) {
				return
			}
			if stage != replica.Find || !finders.TryGo(func() error { n.runWork(ctx, stage, work); return nil }) {
				n.runWork(ctx, stage, work)
			}
		}
	})
}

func (n *node) runWork(ctx context.Context, stage replica.Stage, work func() replica.Event) {
	began := time.Now()
	event := work()
	n.metrics.stageTime[stage].Observe(time.Since(began).Seconds())
	n.post(ctx, event)
}

// post hands an event to the replica. It blocks while maxEvents are waiting.
func (n *node) post(ctx context.Context, event replica.Event) { postTo(ctx, n.events, event) }

func postTo(ctx context.Context, events chan<- replica.Event, event replica.Event) {
	// Once a stop has dropped one event, drop all later ones, because the replica
	// needs a stage's results without gaps.
	if event == nil || ctx.Err() != nil {
		return
	}
	select {
	case events <- event:
	case <-ctx.Done():
	}
}
