package door

import (
	"sync"
	"sync/atomic"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/fifo"
	"tidewater/protocol"
)

// A client's call has reached this node only once the lane has it, and the desk or the lane can refuse
// what the door has read. So a stream's protocol.Tally grows only when the desk says that a frame is
// decided, and by a letter, which follows those of the frame's refusals.

// maxUndecided bounds the frames that a session follows, in at most 48 MiB. Further ones are counted with their streams' next.
const maxUndecided = 1 << 20

// tally is a session's frames that the desk has and has not decided.
type tally struct {
	// kept says that the desk tells of its decisions. One of release 0.6.0 does not, and streams then get no Tally.
	kept atomic.Bool

	mu        sync.Mutex
	submits   uint64 // events so far
	first     uint64 // of those, that is undecided
	undecided fifo.Queue[undecided]
}

type undecided struct {
	event  uint64 // the number in the session of its event, or of the last before it
	stream deskapi.Stream
	number uint64 // in the stream
}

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
			t.undecided.Push(undecided{t.submits, f.stream.id, f.number})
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

func (s *session) postDecided() {
	t := &s.tally
	var decided []undecided
	t.mu.Lock()
	for u := t.undecided.First(); u != nil && u.event < t.first; u = t.undecided.First() {
		decided = append(decided, t.undecided.Pop())
	}
	t.mu.Unlock()
	s.door.post(len(decided), func(i int) letter { return letter{to: decided[i].stream, decided: decided[i].number} })
}

// streamTally is under its outlet's writing lock. Its fields count the stream's submitted frames.
type streamTally struct {
	decided, told uint64
	// probed is the last frame before a probe, and firstProbed the earliest such that has not been told, or zero.
	probed, firstProbed uint64
}

// noteProbe takes a probe that followed the frame of a number.
func (t *streamTally) noteProbe(number uint64) {
	t.probed = number
	if t.firstProbed <= t.told {
		t.firstProbed = number
	}
}

// noteDecided sends a Tally if a probe waits for it.
func (o *outlet) noteDecided(s *Stream, number uint64) {
	t := &s.told.tally
	t.decided = max(t.decided, number)
	if t.told < t.firstProbed && t.firstProbed <= t.decided {
		o.queueTally(s)
	}
}

func (o *outlet) queueTally(s *Stream) {
	t := &s.told.tally
	t.told = t.decided
	if t.firstProbed <= t.told {
		t.firstProbed = t.probed
	}
	// Only a quiet stream's client skips what it does not know. A dropped stream's frames get no refusals.
	if s.told.quiet && s.session.tally.kept.Load() && !s.dropped.Load() {
		o.queue(s, (&protocol.Tally{Submits: t.told}).AppendFrame(nil))
	}
}
