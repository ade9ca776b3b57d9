package node

import (
	"sync/atomic"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/tune"
)

const (
	// passes is how often a transaction waits for the replica and for the disk: for
	// its segment, its prepare and its commit.
	passes = 3
	// plainSync is how long a sync may take before the rest counts as queueing.
	plainSync = 50 * time.Millisecond
)

// queues measures how long work waits inside this node, by sending probes after it.
type queues struct {
	replica, disk probe
	blocks        atomic.Int64 // the replica's Backlog, as its last probe found it
	processors    tune.Usage
}

// probe times one queue, with at most one call in it.
type probe struct {
	sent time.Time
	took atomic.Int64 // how long the last call waited, or -1 while it still waits
	last time.Duration
}

// wait returns the queue's delay. If the last probe has come through, wait uses
// send to queue another. send reports whether there was room.
func (p *probe) wait(send func(call func()) bool) time.Duration {
	took := time.Duration(p.took.Load())
	if took < 0 {
		return max(p.last, time.Since(p.sent))
	}
	sent := time.Now()
	p.sent, p.last = sent, took
	p.took.Store(-1)
	if !send(func() { p.took.Store(int64(time.Since(sent))) }) {
		p.took.Store(int64(min(took+admit.Interval, admit.MaxLag)))
	}
	return took
}

// Queueing returns how long a transaction waits inside a node, given the waits for its replica and its disk, and the replica's Backlog.
func Queueing(replica, disk, blocks time.Duration) time.Duration {
	return passes*(replica+max(disk-plainSync, 0)) + blocks
}

// Strain implements desk.Worker.
func (b backend) Strain() admit.Strain {
	q := &b.queues
	replica := q.replica.wait(func(call func()) bool {
		select {
		case b.laneEvents <- func() { q.blocks.Store(int64(b.replica.Backlog())); call() }:
			return true
		default:
			return false
		}
	})
	disk := q.disk.wait(func(call func()) bool { env(b).Synced(call); return true })
	status := b.status.Load()
	return admit.Strain{Queueing: Queueing(replica, disk, time.Duration(q.blocks.Load())), Busy: q.processors.Share(),
		Room: b.replica.Room(), BytesPerSecond: b.bytesPerSecond(liveHeap()), Listed: status.Counts.Listed, Window: status.Window}
}
