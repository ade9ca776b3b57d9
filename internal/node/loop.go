package node

import (
	"context"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/lane"
	"tidewater/internal/replica"
	"tidewater/internal/wait"
)

// maxEvents bounds the peers' messages and finished work that wait for the replica.
const maxEvents = 4096

// runReplica is the replica's goroutine. Client frames do not wake it: they are
// stamped already, and every turn takes those that are ready.
func (n *node) runReplica(ctx context.Context) {
	ticker := time.NewTicker(replica.TickInterval(n.Genesis))
	defer ticker.Stop()
	began, events := time.Now(), []replica.Event{n.replica.Start}
	var arrivals []replica.Arrival
	for {
		tick := false
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			tick = true
		case event := <-n.events:
			events = append(events, event)
		}
		for range len(n.events) {
			events = append(events, <-n.events)
		}
		if tick {
			events = append(events, n.replica.Tick)
		}
		now := replica.Moment{Time: lane.Time{Since: time.Since(began)}, InStep: n.clock.InStep()}
		arrivals, now.Clock = n.intake.take(arrivals)
		n.replica.Turn(now, arrivals, events)
		n.metrics.turnTime.Observe((time.Since(began) - now.Since).Seconds())
		clear(arrivals)
		clear(events)
		if arrivals, events = arrivals[:0], events[:0]; tick {
			n.report(n.replica.Status())
		}
	}
}

func (n *node) report(status replica.Status) {
	if status.Counts.Joins != n.status.Load().Counts.Joins {
		n.joinedSize.Store(status.Result.Size)
	}
	old := n.status.Swap(&status)
	switch {
	case status.Behind != old.Behind && status.Behind == "":
		n.Logger.Info("in step with the network", "height", status.Result.Height, "size", status.Result.Size)
	case status.Behind != old.Behind:
		n.Logger.Info("not ready", "reason", status.Behind)
	}
	if now, was := status.Consensus, old.Consensus; now.View != was.View {
		n.Logger.Info("new view", "view", now.View, "leader", now.Leader, "lag", was.Lag, "allowance", was.Allowance)
	}
}

func (n *node) runClock(ctx context.Context) {
	wait.Every(ctx, clock.Interval, func() {
		n.probe(replica.Everyone, n.clock.Tick())
		env{n}.Synced(func() {}) // a node that signs nothing must still empty its log's buffer
	})
}

func (n *node) runRetention(ctx context.Context) {
	wait.Every(ctx, time.Second, func() {
		if err := n.archive.Maintain(); err != nil {
			n.stop(err)
		}
	})
}
