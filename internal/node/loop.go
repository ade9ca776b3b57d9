package node

import (
	"context"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/net/clock"
	"tidewater/internal/replica"
	"tidewater/internal/tune"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// maxEvents bounds the peers' messages and finished work that wait for the replica.
// maxLinkBacklog bounds their bytes.
const maxEvents = 4096

// lanesPerPass bounds the lane messages in each of a pass's replica.Rations. They are most of
// the work, so they have their own queue. If votes and the stages' results
// waited behind them, every block would be late.
const lanesPerPass = 64

// runReplica is the replica's goroutine. Client frames wake it only as AwaitDoors
// says: they are stamped already, and every pass takes those that are ready, up to a limit.
func (n *node) runReplica(ctx context.Context) {
	tune.Favour() // on a full machine it would otherwise wait for a core for nearly half of each pass
	ticker, due := wait.NewTimer(), protocol.Stamp(0)
	defer ticker.Close()
	defer n.taken.reach(protocol.MaxStamp)
	// taken is each pass's first event. It runs after the clients' frames, and
	// unblocks the links that were waiting for those.
	var now replica.Moment
	// Votes wait for the doors for at most MaxTrail, which is less than the lane
	// may wait. Otherwise a burst at one door could unseat a leader.
	// Frames that only wait for the next pass are awaited all the same, since they cost less than to fetch them.
	var reached protocol.Stamp
	taken := func() {
		if n.desk.Cut() {
			reached = max(reached, now.Clock)
		} else {
			reached = now.Clock + max(now.Trail-protocol.SpanOf(deskapi.MaxTrail), 0)
		}
		n.taken.reach(reached)
	}
	began, events := time.Now(), []replica.Event{taken, n.replica.Start}
	var handed <-chan struct{}
	rations := 1
	for {
		tick := false
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			tick = true
		case <-handed:
		case event := <-n.events:
			events = append(events, event)
		case event := <-n.laneEvents:
			events = append(events, event)
		}
		for range len(n.events) {
			events = append(events, <-n.events)
		}
		for range min(len(n.laneEvents), lanesPerPass*rations) {
			events = append(events, <-n.laneEvents)
		}
		select {
		case <-ticker.C:
			tick = true
		default:
		}
		if tick {
			events = append(events, n.replica.Tick)
		}
		now = replica.Moment{Time: lane.Time{Since: time.Since(began)}, InStep: n.clock.InStep()}
		n.door.Pulse()
		now.Clock = n.desk.Take(n.clock.Now)
		now.Trail, now.OpenFor, now.CalmFor = n.clock.Now()-now.Clock, n.desk.OpenFor(), n.desk.CalmFor()
		now.RoomFor = n.desk.RoomFor()
		arrivals := n.intake.Arrivals
		now.DoorWait, now.Checked, now.Ample = n.desk.DoorWait(), n.desk.Checked(), n.desk.Ample()
		n.replica.Pass(now, arrivals, events)
		if next := n.replica.NextTick(); tick || next < due {
			due = next
			ticker.Reset(Until(due, now)-(time.Since(began)-now.Since), n.Genesis.Latest().Params.Tick.Duration()/20)
		}
		handed = AwaitDoors(n.replica, n.door, n.desk)
		n.metrics.passTime.Observe((time.Since(began) - now.Since).Seconds())
		rations = replica.Rations(time.Since(began) - now.Since)
		clear(arrivals)
		clear(events)
		if n.intake.Arrivals, events = arrivals[:0], append(events[:0], taken); tick {
			n.report(n.replica.Status())
		}
	}
}

// Until returns how long after a pass began the steered clock, which may run 1% slow, will surely have reached due.
func Until(due protocol.Stamp, pass replica.Moment) time.Duration {
	left := (due - pass.Clock - pass.Trail).Duration()
	return left + left/64
}

// AwaitDoors is called after each pass. It hurries the frames that the lane is
// waiting for. It returns a channel that should start the next pass even
// without an event, or nil.
func AwaitDoors(r *replica.Replica, own *door.Door, d *desk.Desk) <-chan struct{} {
	if d.Cut() {
		return d.Framed()
	}
	if age, further, awaits := r.AwaitsDoors(); awaits {
		own.Hurry(age)
		return d.Handed(further)
	}
	if r.Dozing() {
		return d.Framed()
	}
	return nil
}

// With under fewHeld transactions in memory, the node counts as quiet. They
// take under 10 MB at the default limit on payloads.
const fewHeld = 2000

func (n *node) report(status replica.Status) {
	if status.Counts.Joins != n.status.Load().Counts.Joins {
		n.joinedSize.Store(status.Result.Size)
		n.joinedHeight.Store(status.Result.Height)
	}
	n.mesh.Spare(status.State != replica.InStep)
	n.replica.Catchup().SetLinksFree(n.linksFree())
	tune.Crowded.Store(n.desk.Crowded())
	tune.Quiet.Store(status.Load < fewHeld)
	old := n.status.Swap(&status)
	// Ask the desk, as the health calls do: a replica that is cut off does not
	// know that it is behind.
	switch reason := n.desk.Unready(); {
	case !n.readiness.isNews(reason == "", status.Behind, time.Now()):
	case reason == "":
		n.Logger.Info("in step with the network", "height", status.Result.Height, "size", status.Result.Size)
	default:
		n.Logger.Info("not ready", "reason", reason)
	}
	if now, was := status.Consensus, old.Consensus; now.View != was.View {
		n.Logger.Info("new view", "view", now.View, "leader", now.Leader, "lag", was.Lag, "allowance", was.Allowance, "blame", was.Blame)
	}
}

func (n *node) runClock(ctx context.Context) {
	wait.Every(ctx, clock.Interval, func() {
		if status := n.status.Load(); status == nil || status.Load > 0 || !n.clock.MayRest() {
			n.probe(replica.Everyone, n.clock.Tick())
		}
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
