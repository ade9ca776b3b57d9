package peer

import (
	"bufio"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/wait"
)

const (
	// forever holds a frame until another leaves. A heartbeat does, if nothing else.
	forever = time.Duration(math.MaxInt64 / 2)
	// maxFlushed is the most that a flusher writes to one connection, while the others wait.
	maxFlushed = 64 << 10
)

var recordBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, recordSize) }}

// outbox is what a session has yet to write.
type outbox struct {
	wake   chan struct{} // hands the writing to the session's own goroutine
	queued atomic.Int64
	used   atomic.Bool // a message has been queued since the last heartbeat
	batch  []frame     // belongs to whoever is writing

	mu       sync.Mutex
	queue    []frame
	leaveBy  time.Duration // the earliest end of a hold in the queue
	due      bool          // the queue is to be written now
	writing  bool          // a flusher or the session's goroutine has been told so
	numbered uint64        // the next original's number
}

// enqueue returns the frame's number if it is an original. A frame with a hold waits to share a packet.
// No timer watches the hold: the frame leaves with the first that has none, or that is queued after its end.
func (s *session) enqueue(f frame, hold time.Duration) (number uint64, queued bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended.Err() != nil {
		return 0, false
	}
	if s.queued.Add(f.cost()) > int64(s.link.limits.Queue) {
		s.queue = nil
		s.link.overflows.Add(1)
		s.fail(errOverflow)
		return 0, false
	}
	if number = s.numbered; f.kind == kindOriginal {
		s.numbered++
	}
	if !hasNumber(f.kind) {
		s.used.Store(true)
	}
	if hold > 0 {
		now := s.link.mesh.now()
		if len(s.queue) == 0 || now+hold < s.leaveBy {
			s.leaveBy = now + hold
		}
		hold = max(s.leaveBy-now, 0)
	}
	s.queue = append(s.queue, f)
	if s.due = s.due || hold == 0; s.due && !s.writing {
		if s.writing = true; s.wire.eager != nil {
			s.link.mesh.flushers[s.link.class].add(s)
		} else {
			wait.Wake(s.wake)
		}
	}
	return number, true
}

// take moves the queue to the batch, unless it has more than limit bytes.
func (s *session) take(limit int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queued.Load() > limit {
		return false
	}
	s.batch, s.queue, s.due = s.queue, s.batch[:0], false
	return true
}

// rest gives up the writing, unless more is due.
func (s *session) rest() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writing = s.due
	return !s.due
}

// seal encrypts the batch in as few records as possible. It calls flush whenever the wire has gathered enough.
func (s *session) seal(flush func() error) error {
	plain, now := recordBuffers.Get().(*bufio.Writer), s.link.mesh.now()
	defer recordBuffers.Put(plain)
	defer plain.Reset(nil)
	defer clear(s.batch)
	plain.Reset(s.secure)
	// Copies go last, so that a vote waits neither for the packets of a segment's copy nor for their repair.
	slices.SortStableFunc(s.batch, func(a, b frame) int { return a.rank() - b.rank() })
	for _, f := range s.batch {
		// The writer keeps its first error, and Flush returns it.
		_, _ = plain.Write(f.appendHead(plain.AvailableBuffer(), now))
		for body := f.body; ; {
			piece := body[:min(len(body), enoughGathered)]
			_, _ = plain.Write(piece)
			if s.wire.gathered() >= enoughGathered {
				if err := flush(); err != nil {
					return err
				}
			}
			if body = body[len(piece):]; len(body) == 0 {
				break
			}
		}
		s.queued.Add(-f.cost())
		if !hasNumber(f.kind) {
			s.link.messagesOut.Add(1)
		}
	}
	return plain.Flush()
}

// write is the session's own goroutine, which writes whatever might have to wait for the peer.
func (s *session) write() error {
	for {
		select {
		case <-s.wake:
		case <-s.ended.Done():
			return nil
		}
		for rested := false; !rested; rested = s.rest() {
			s.take(math.MaxInt64)
			if err := s.seal(s.wire.flush); err != nil {
				return err
			}
			if err := s.wire.flush(); err != nil {
				return err
			}
		}
	}
}

// writeAtOnce never waits, and reports whether it has left nothing to do.
func (s *session) writeAtOnce() bool {
	if !s.take(maxFlushed) {
		return false
	}
	if err := s.seal(func() error { return nil }); err != nil {
		s.fail(err)
		return true
	}
	return s.wire.tryFlush()
}

// flusher writes for all the connections of a class. Waking a goroutine costs more
// than a small write, and a broadcast would otherwise wake one for every peer.
type flusher struct {
	wake chan struct{}

	mu  sync.Mutex
	due []*session // each at most once
}

func (f *flusher) add(s *session) {
	f.mu.Lock()
	f.due = append(f.due, s)
	f.mu.Unlock()
	wait.Wake(f.wake)
}

func (f *flusher) run(ctx context.Context) {
	var due []*session
	for {
		select {
		case <-f.wake:
		case <-ctx.Done():
			return
		}
		f.mu.Lock()
		due, f.due = f.due, due[:0]
		f.mu.Unlock()
		for _, s := range due {
			if !s.writeAtOnce() {
				wait.Wake(s.wake)
			} else if !s.rest() {
				f.add(s)
			}
		}
		clear(due)
	}
}
