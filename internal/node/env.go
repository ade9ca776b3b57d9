package node

import (
	"context"
	"fmt"
	"time"

	"tidewater/internal/peer"
	"tidewater/internal/replica"
	"tidewater/internal/wal"
)

// env is the node as its replica sees it: see replica.Env.
type env struct{ *node }

// durable is a call that waits for the log to be synced up to an address.
type durable struct {
	end  wal.Loc
	call func()
}

func (e env) Send(to int, class peer.Class, message []byte) {
	if to == replica.Everyone {
		e.mesh.Broadcast(class, message)
		e.sendAgain(message)
	} else {
		e.mesh.Send(to, class, message)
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
			d.call()
		}
	})
}

func (n *node) runStage(ctx context.Context, stage replica.Stage) {
	n.stages[stage].drain(ctx, func(works []func() replica.Event) {
		for _, work := range works {
			began := time.Now()
			event := work()
			n.metrics.stageTime[stage].Observe(time.Since(began).Seconds())
			n.post(ctx, event)
		}
	})
}

// post hands an event to the replica. It blocks while maxEvents are waiting.
func (n *node) post(ctx context.Context, event replica.Event) {
	// Once a stop has dropped one event, none may follow it: a stage's results count on their order.
	if event == nil || ctx.Err() != nil {
		return
	}
	select {
	case n.events <- event:
	case <-ctx.Done():
	}
}
