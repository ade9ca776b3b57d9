package node

import (
	"context"
	"fmt"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/gateway"
	"tidewater/internal/lane"
	"tidewater/internal/peer"
	"tidewater/internal/replica"
	"tidewater/protocol"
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

// handle runs on a link's own goroutine, which so does that peer's hashing and
// signature checks.
func (n *node) handle(ctx context.Context, from int, class peer.Class, message []byte) {
	var event replica.Event
	var err error
	switch {
	case len(message) == 0 || replica.ClassOf(message[0]) != class:
		err = fmt.Errorf("a message does not belong on the %v link", class)
	case message[0] == replica.TagClock:
		var reply []byte
		if reply, err = n.clock.Handle(from, message[1:]); reply != nil {
			n.probe(from, reply)
		}
	case message[0] == replica.TagLevel:
		err = n.poll.Hear(time.Since(n.began), from, message[1:])
	default:
		event, err = n.replica.Decode(from, message)
	}
	if err != nil {
		n.metrics.badMessages.Inc()
		n.complaints.Do(func() { n.Logger.Warn("a peer sent a bad message", "operator", from, "error", err) })
	}
	n.post(ctx, event)
}

func (n *node) connected(ctx context.Context, operator int, class peer.Class) {
	if class == peer.Urgent {
		n.probe(operator, n.clock.Ping())
	}
	n.post(ctx, n.replica.Connected(operator, class))
}

func (n *node) probe(to int, message []byte) {
	env{n}.Send(to, peer.Urgent, append([]byte{replica.TagClock}, message...))
}

// agree shares the level of admission that this node wishes for, and returns the
// one that all apply. A node that is cut off hears no wishes, and shuts by itself.
func (n *node) agree(wish float32) float32 {
	now := time.Since(n.began)
	if message := n.poll.Wish(now, n.self, wish); message != nil {
		n.mesh.Broadcast(peer.Urgent, append([]byte{replica.TagLevel}, message...))
	}
	if !n.status.Load().Following {
		return 0
	}
	return n.poll.Level(now)
}

func (n *node) runClock(ctx context.Context) {
	every(ctx, clock.Interval, func() {
		n.probe(replica.Everyone, n.clock.Tick())
		env{n}.Synced(func() {}) // a node that signs nothing must still empty its log's buffer
	})
}

func (n *node) runRetention(ctx context.Context) {
	every(ctx, time.Second, func() {
		if err := n.archive.Maintain(); err != nil {
			n.stop(err)
		}
	})
}

func every(ctx context.Context, interval time.Duration, f func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			f()
		}
	}
}

// backend is the node as its gateway sees it: see gateway.Backend.
type backend struct{ *node }

func (b backend) Receive() gateway.Ticket { return b.intake.receive() }

func (b backend) State() gateway.State {
	status, now := b.status.Load(), b.clock.Now()
	var archived protocol.Stamp
	if head := b.archive.Head(); head != nil {
		archived = head.Result.Time
	}
	return gateway.State{Clock: now, Behind: status.Behind, Lag: (now - status.Result.Time).Duration(), ArchiveLag: (now - archived).Duration()}
}

func (b backend) Positions(ids []protocol.ID, positions []uint64) {
	b.replica.Positions(positions[:0], ids)
}
