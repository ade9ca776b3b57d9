package desk

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/door/deskapi"
)

// opening knows since when the node has taken cancels without a break. Takers wait for that: see
// journal/takers-after-a-stall.md. So whatever refuses every cancel must make the node unready.
type opening struct {
	mu             sync.Mutex
	since, checked time.Duration
	doors          int

	harmed, full atomic.Int64 // see CalmFor and RoomFor
}

// note takes one look at the node. A lost door is a break, since its clients must find another,
// and so is a long gap between two looks.
func (o *opening) note(now time.Duration, ready bool, doors int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !ready {
		doors = 0
	}
	if o.broken(now, doors) {
		o.since = now
	}
	o.checked, o.doors = now, doors
}

func (o *opening) broken(now time.Duration, doors int) bool {
	return o.doors == 0 || doors < o.doors || now-o.checked > deskapi.MaxHold
}

func (o *opening) length(now time.Duration, doors int) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.broken(now, doors) {
		return 0
	}
	return now - o.since
}

// OpenFor returns how long the node has been ready, with all its doors taking frames.
// Call it after Take, so that it shows the loss of any door that Take did not wait for.
func (d *Desk) OpenFor() time.Duration {
	now := d.config.Now()
	return d.opening.length(now, d.merge.leased(now))
}

// CalmFor returns how long no cancel has come too late or found no room, and no stream has ended. While the node
// sheds load its doors drop late bundles unchecked, so one may have at any time.
func (d *Desk) CalmFor() time.Duration { return d.since(&d.opening.harmed) }

// RoomFor returns how long no door has been too full for a cancel. Call it after Take.
func (d *Desk) RoomFor() time.Duration { return d.since(&d.opening.full) }

func (d *Desk) since(event *atomic.Int64) time.Duration {
	return d.config.Now() - time.Duration(event.Load())
}

func (o *opening) noteHarm(now time.Duration) { o.harmed.Store(int64(now)) }

func (o *opening) noteFull(now time.Duration) {
	o.full.Store(int64(now))
	o.noteHarm(now) // in case the core stalls before it looks
}

func (d *Desk) noteOpening() {
	now := d.config.Now()
	if d.admission.Status().Sheds() {
		d.opening.noteHarm(now)
	}
	d.opening.note(now, d.Unready() == "", d.merge.leased(now))
}

// leased counts the doors whose leases hold. Private ones alone count for nothing, since most makers cannot use them.
func (m *merge) leased(now time.Duration) (doors int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	public := false
	for _, q := range m.queues {
		if q.heard && !q.left && now >= q.refusing && now < q.complete+q.offset+deskapi.LeaseTerm {
			doors, public = doors+1, public || !q.private
		}
	}
	if !public {
		return 0
	}
	return doors
}
