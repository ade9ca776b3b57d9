package door

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/socket"
	"tidewater/internal/fifo"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// The lane waits at most deskapi.MaxHold for a door. After that it may list
// later frames, and relay the door's frames from a peer, out of order. A core
// that cannot hear the door cannot refuse those frames, so the door does. Once
// its lease lapses, it answers behind for every frame that the desk has not
// acknowledged, and for every new frame.

const (
	// TickInterval is how often a door needs Tick. A lapse is then noticed before the lane stops waiting.
	TickInterval = (deskapi.MaxHold - deskapi.LeaseTerm) / 2
	// maxUnheard bounds the transactions that await acknowledgement, in at most 72 MiB. Past it the lease lapses early.
	maxUnheard = 1 << 20
	// A gap of ownStall between two ticks is the door's own, and no sign that its core is out of reach.
	ownStall = deskapi.MaxHold / 2
)

// lease is what a session knows of the lane's patience.
type lease struct {
	lapsed   atomic.Bool
	fullness fullness
	// woke is when the door last went on, after standing still for so long that the node admits nothing.
	woke atomic.Int64

	mu sync.Mutex
	deskapi.Lease
	unheard fifo.Queue[unheard]     // in the order of handing over
	ids     fifo.Queue[protocol.ID] // of those, in turn
	lost    time.Duration           // what was read before it and is not acknowledged may have lost its place
	ticked  time.Duration
	awake   time.Duration // when the door has had time to hear from its desk, after a stall of its own
	refused bool          // since the last tick
	scratch []protocol.ID
}

// unheard is a frame that has been handed over, and neither acknowledged nor refused.
type unheard struct {
	stream deskapi.Stream
	read   time.Duration
	count  int // of its IDs
}

// lostFrame is one that may have lost its place.
type lostFrame struct {
	stream deskapi.Stream
	ids    []protocol.ID
}

func (l *lease) push(u unheard, ids []protocol.ID) {
	l.unheard.Push(u)
	for i := range ids {
		l.ids.Push(ids[i])
	}
}

// pop returns IDs that are good until scratch is next used.
func (l *lease) pop() (unheard, []protocol.ID) {
	u := l.unheard.Pop()
	l.scratch = l.scratch[:0]
	for range u.count {
		l.scratch = append(l.scratch, l.ids.Pop())
	}
	return u, l.scratch
}

// hand gives the desk a batch, and tells it whether clients are being turned away.
func (s *session) hand(batch *deskapi.Batch) {
	batch.Lapsed, batch.Full = s.lease.lapsed.Load() || s.door.draining.Load(), s.lease.fullness.untold.Swap(false)
	s.desk.Hand(batch)
}

// Renew implements deskapi.Door.
func (s *session) Renew(next deskapi.Lease) {
	l := &s.lease
	l.mu.Lock()
	var lost []lostFrame
	if next.Passed > l.lost { // the door was in no state to notice
		lost = l.lose(next.Passed)
	}
	l.Lease = next
	for first := l.unheard.First(); first != nil && first.read < l.Heard; first = l.unheard.First() {
		l.pop()
	}
	// A lease with next to nothing left would only lapse again.
	if l.lapsed.Load() && s.door.config.Now() < l.Heard+deskapi.LeaseTerm-deskapi.MaxTrail {
		l.lapsed.Store(false)
	}
	l.mu.Unlock()
	s.door.refuseLost(lost)
}

// lose gives up what was read before a time and is not acknowledged, and returns it.
func (l *lease) lose(before time.Duration) (lost []lostFrame) {
	l.lost, l.refused = before, true
	for range l.unheard.Len() {
		switch u, ids := l.pop(); {
		case u.read >= before:
			l.push(u, ids)
		case u.read >= l.Heard:
			lost = append(lost, lostFrame{u.stream, slices.Clone(ids)})
		}
	}
	return lost
}

// note takes a batch that is about to be handed over. It returns what has lost its place while it was being checked.
func (l *lease) note(batch *deskapi.Batch) (lost []lostFrame) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.scratch = l.scratch[:0]
	for i := range batch.Items {
		l.scratch = append(l.scratch, batch.Items[i].ID)
	}
	submitted, others := l.scratch, batch.IDs
	for i := range batch.Events {
		event := &batch.Events[i]
		u := unheard{stream: event.Stream, read: batch.Sent - event.Age, count: int(event.Count)}
		var ids []protocol.ID
		if event.Kind == deskapi.Submit {
			ids, submitted = submitted[:event.Count], submitted[event.Count:]
		} else {
			ids, others = others[:event.Count], others[event.Count:]
		}
		switch {
		case event.Kind != deskapi.Submit && event.Kind != deskapi.Decline:
		case u.read < l.lost || l.lapsed.Load():
			lost, l.refused = append(lost, lostFrame{u.stream, slices.Clone(ids)}), true
		default:
			l.push(u, ids)
		}
	}
	if l.ids.Len() > maxUnheard {
		lost = append(lost, l.lapse(batch.Sent)...)
	}
	return lost
}

func (l *lease) lapse(now time.Duration) (lost []lostFrame) {
	l.lapsed.Store(true)
	return l.lose(now)
}

// tick lets the lease lapse if it is due. It returns the frames lost by that,
// and whether any frame was refused recently.
func (l *lease) tick(now time.Duration) (lost []lostFrame, refused bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now-l.ticked >= ownStall {
		l.awake = now + deskapi.MaxTrail
	}
	if now-l.ticked >= admit.MaxLag {
		l.woke.Store(int64(now))
	}
	l.ticked = now
	if now >= max(l.Heard+deskapi.LeaseTerm, l.awake) {
		lost = l.lapse(now)
	}
	refused, l.refused = l.refused, l.lapsed.Load()
	return lost, refused
}

// Tick keeps the lease. One goroutine must call it every TickInterval.
func (d *Door) Tick() {
	s := d.live()
	if s == nil {
		return
	}
	d.Pulse() // nothing else renews it at an idle follower, or beside a busy core
	for _, o := range d.outlets {
		wait.Wake(o.wake) // for the probes that have waited long enough
	}
	now := d.config.Now()
	held := !s.lease.lapsed.Load()
	lost, refused := s.lease.tick(now)
	lapsed := s.lease.lapsed.Load()
	if held && lapsed {
		d.config.Logger.Warn("the door refuses transactions until its core acknowledges what it has read", "waited", deskapi.LeaseTerm)
	}
	d.refuseLost(lost)
	if refused {
		cutOff := lapsed && s.state.Load().cutOff(now)
		for _, o := range d.outlets {
			o.finishRefusals(cutOff)
		}
	}
}

// finishRefusals sends the refusals that wait for the desk's heartbeat, which
// may never come. If the door is cut off, it then closes their streams.
// Otherwise the clients would take the refusals as signs of life, and not move
// to another door.
func (o *outlet) finishRefusals(cutOff bool) {
	o.flush()
	o.writing.Lock()
	defer o.writing.Unlock()
	refused := slices.Clone(o.refused)
	o.beatRefused(func(*Stream) bool { return true })
	if cutOff {
		for _, s := range refused {
			s.conn.Close(socket.TryLater, errNoDesk.Message)
		}
	}
}

// refuseLost answers behind. The desk still gets these frames, and lists those whose places it has kept.
func (d *Door) refuseLost(lost []lostFrame) {
	letters := make([]letter, len(lost))
	for i, u := range lost {
		letters[i] = letter{to: u.stream, frame: d.refusalFrame(refusalsOf(u.ids, protocol.CodeBehind))}
	}
	d.post(len(letters), func(i int) letter { return letters[i] })
}
