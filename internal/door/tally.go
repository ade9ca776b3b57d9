package door

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/fifo"
	"tidewater/protocol"
)

// A client's call has reached this node only once the lane has it, and the desk or the lane can refuse
// what the door has read. So a stream's protocol.Tally grows only when the desk says that a frame is
// decided, and through its outlet, after the letters of the frame's refusals.

// maxUndecided bounds the frames that a session follows, in at most 64 MiB. Further ones are counted with their streams' next.
const maxUndecided = 1 << 20

// tally is a session's frames that the desk has and has not decided.
type tally struct {
	// kept says that the desk tells of its decisions. One of release 0.6.0 does not, and streams then get no Tally.
	kept atomic.Bool

	mu        sync.Mutex
	submits   uint64 // events so far
	first     uint64 // of those, that is undecided
	undecided fifo.Queue[undecided]
	decided   []undecided // scratch
}

type undecided struct {
	event  uint64 // the number in the session of its event, or of the last before it
	stream *Stream
	number uint64 // in the stream
	outlet *outlet
}

const undecidedBytes = 32

// follow takes the frames that are about to be handed over, once the door's own refusals of them are posted.
func (s *session) follow(frames []frame) {
	t := &s.tally
	t.mu.Lock()
	for i := range frames {
		f := &frames[i]
		if f.kind != deskapi.Submit || f.stream.session != s {
			continue
		}
		if f.passed {
			t.submits++
		}
		if t.kept.Load() && t.undecided.Len() < maxUndecided {
			t.undecided.Push(undecided{t.submits, f.stream, f.number, s.door.outletOf(f.stream.id)})
		}
	}
	t.mu.Unlock()
	s.postDecided() // a frame of which nothing passed may have no other to wait for
}

// decide takes deskapi.Delivery.Undecided.
func (s *session) decide(first uint64) {
	t := &s.tally
	t.kept.Store(true)
	t.mu.Lock()
	t.first = max(t.first, first)
	t.mu.Unlock()
	s.postDecided()
}

// postDecided leaves the streams alone, since they are in no cache, and the voting goroutine may be the caller.
func (s *session) postDecided() {
	t := &s.tally
	t.mu.Lock()
	defer t.mu.Unlock()
	for u := t.undecided.First(); u != nil && u.event < t.first; u = t.undecided.First() {
		t.decided = append(t.decided, t.undecided.Pop())
	}
	if len(t.decided) == 0 {
		return
	}
	for _, o := range s.door.outlets {
		o.mu.Lock()
		for _, u := range t.decided {
			if u.outlet == o {
				o.decided, o.bytes = append(o.decided, u), o.bytes+undecidedBytes
			}
		}
		o.finishPost()
	}
	t.decided = empty(t.decided)
}

// tallies is under its outlet's writing lock.
type tallies struct {
	spareDecided []undecided
	probes       fifo.Queue[heldProbe] // at most one for each probe of the last probePatience and tick
}

// heldProbe is one whose Head waits to share a write with its Tally.
type heldProbe struct {
	stream *Stream
	until  time.Duration
}

// streamTally is under its outlet's writing lock. Its numbers count the stream's submitted frames.
type streamTally struct {
	decided, told uint64
	// probed is the last frame before a probe, and firstProbed the earliest such that has not been told, or zero.
	probed, firstProbed uint64
	heldUntil           time.Duration // of its heldProbe, or zero
	// eager says that it has had to ask while it was busy, so heartbeats bring its Tallies too late.
	eager  bool
	toldAt time.Duration
}

// getsTallies is false unless the stream is quiet, since only then does its client skip what it does not know.
// A dropped stream's frames get no refusals.
func (s *Stream) getsTallies() bool {
	return s.told.quiet && s.session.tally.kept.Load() && !s.dropped.Load()
}

// takeProbe takes one that followed the frame of a number. If that is undecided the Head waits, since a write costs as much as a frame.
func (o *outlet) takeProbe(s *Stream, number uint64) {
	t := &s.told.tally
	o.answerHeld(s)
	t.probed, t.eager = number, t.eager || s.told.busy.Load() && number > t.told
	if t.firstProbed <= t.told {
		t.firstProbed = number
	}
	if number <= t.decided || !s.getsTallies() {
		o.answerProbe(s)
		return
	}
	t.heldUntil = o.door.config.Now() + probePatience
	o.probes.Push(heldProbe{s, t.heldUntil})
}

func (o *outlet) answerHeld(s *Stream) {
	if t := &s.told.tally; t.heldUntil != 0 {
		t.heldUntil = 0
		o.answerProbe(s)
	}
}

// tellDecided sends the Tallies that are awaited, and the Heads that can wait for theirs no longer.
func (o *outlet) tellDecided(decided []undecided) {
	now := o.door.config.Now()
	for _, u := range decided {
		u.stream.told.tally.decided = max(u.stream.told.tally.decided, u.number)
	}
	for _, u := range decided {
		s, t := u.stream, &u.stream.told.tally
		awaited := t.told < t.firstProbed && t.firstProbed <= t.decided || t.eager && t.told < t.decided && s.told.busy.Load() && now-t.toldAt >= s.session.tallyGap()
		if awaited {
			o.queueTally(s)
		}
		if t.heldUntil != 0 && t.probed <= t.decided {
			o.answerHeld(s)
		}
		if len(o.frames) > 0 {
			o.write(s)
			o.yield()
		}
	}
	for p := o.probes.First(); p != nil && (p.until <= now || p.until != p.stream.told.tally.heldUntil); p = o.probes.First() {
		if held := o.probes.Pop(); held.until == held.stream.told.tally.heldUntil {
			o.answerHeld(held.stream)
			o.write(held.stream)
			o.yield()
		}
	}
}

// tallyGap is the least time between an eager stream's Tallies. It is small beside the wait for a receipt, which they must beat.
func (s *session) tallyGap() time.Duration {
	head := &s.state.Load().head
	return max((head.Clock-head.Time)/8, s.door.config.Genesis.Latest().Params.Tick).Duration()
}

func (o *outlet) queueTally(s *Stream) {
	t := &s.told.tally
	t.told, t.toldAt = t.decided, o.door.config.Now()
	if t.firstProbed <= t.told {
		t.firstProbed = t.probed
	}
	if s.getsTallies() {
		o.queue(s, (&protocol.Tally{Submits: t.told}).AppendFrame(nil))
	}
}
