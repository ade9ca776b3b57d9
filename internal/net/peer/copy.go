package peer

import (
	"io"
	"sync"
	"time"
)

// A lost packet holds up all that follows it on its connection for a round trip. So the urgent and
// the lane connection each carry copies of the other's messages, in packets that would leave anyway.
// Whichever of the two comes first is delivered, and Handle cannot tell which it was.

const (
	// MaxCopied is the longest message that is copied: a segment at about 3,000,000 tx/s. Version 5 takes only maxCopiedIn5.
	MaxCopied, maxCopiedIn5 = 128 << 10, 32 << 10
	// No copy is made while half of maxCopyBacklog waits on its route, since it would come too late and delay
	// that route's own messages. Nor is one while all of it waits ahead of the original, since the link is then full.
	maxCopyBacklog = 64 << 10
	// maxEarly bounds the copies that have come first and wait for Handle.
	maxEarly = 256 << 10
	// FarEnough is the least round trip at which a copy is sent. To a nearer
	// peer, TCP repairs a loss about as soon as a copy would.
	FarEnough = 25 * time.Millisecond
)

// SendTwice is Send for a message that one lost packet should not hold up. Such
// messages keep their order within a class, but may overtake those given to
// Send. The copy waits to share a packet with another message. It has no timer:
// it leaves alone only if hold is zero, or a later copy finds that hold has
// passed.
func (m *Mesh) SendTwice(to int, class Class, message []byte, hold time.Duration) bool {
	s := m.route(to, class, message)
	if s == nil {
		return false
	}
	number, queued := s.enqueue(frame{kind: kindOriginal, body: message}, 0)
	if other := s.link.otherRoute(); queued && other != nil && !m.sparing.Load() && s.link.far() && other.link.far() {
		copied, limits := frame{kindCopy, number, message}, other.link.limits
		if len(message) <= min(other.maxCopied(), limits.Message, limits.Queue/4) &&
			other.queued.Load() <= int64(min(maxCopyBacklog/2, limits.Queue/4)) && s.queued.Load()-copied.cost() <= maxCopyBacklog {
			other.enqueue(copied, hold)
		}
	}
	return queued
}

func (s *session) maxCopied() int {
	if s.version <= 5 {
		return maxCopiedIn5
	}
	return MaxCopied
}

// Spare says whether to do without copies, for want of processors.
func (m *Mesh) Spare(sparing bool) { m.sparing.Store(sparing) }

func (l *link) far() bool { return time.Duration(l.rtt.Load()) >= FarEnough }

// otherRoute returns the connection that exchanges copies with this link's, or nil.
func (l *link) otherRoute() *session {
	if l.class == Bulk {
		return nil
	}
	return l.mesh.links[l.peer][Urgent+Lane-l.class].session.Load()
}

// readCopy keeps a copy only if its original is the next one due. If an earlier
// original is missing too, both originals will arrive together, so the copy is
// useless.
func (s *session) readCopy(size int, number uint64) error {
	owner := s.link.otherRoute()
	if owner == nil || size > owner.link.limits.Message || !owner.inlet.awaits(number) {
		_, err := io.CopyN(io.Discard, s.secure, int64(size))
		return err
	}
	body, err := s.readBody(owner.link.class, size)
	if err != nil {
		return err
	}
	// On another goroutine, since one class must not wait for the other's Handle.
	owner.inlet.offer(number, body, func() {
		early, _ := owner.inlet.take(nil)
		owner.deliverEarly(early)
	})
	return nil
}

// deliverEarly delivers copies. It charges each to its original's link, so that
// a peer cannot use copies to exceed that link's rate.
func (s *session) deliverEarly(copies [][]byte) {
	for _, message := range copies {
		s.link.throttle(s.ended, len(message))
		s.deliver(message)
	}
}

// inlet merges a connection's messages with the copies of them that come first.
type inlet struct {
	delivery sync.Mutex // held while messages are delivered, and taken before mu
	helpers  sync.WaitGroup

	mu         sync.Mutex
	opened     bool
	next       uint64 // the first original that has come by neither route
	early      [][]byte
	earlyBytes int
	helped     bool // a goroutine has been started to deliver early
}

// open lets copies in, and returns the number of the first original.
func (in *inlet) open() uint64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.opened = true
	return in.next
}

// close returns once no copy will be delivered.
func (in *inlet) close() {
	in.mu.Lock()
	in.opened = false
	in.mu.Unlock()
	in.helpers.Wait()
}

func (in *inlet) awaits(number uint64) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return number == in.next
}

// offer keeps a copy if it is the next message due, and arranges for deliver to
// run with delivery held.
func (in *inlet) offer(number uint64, message []byte, deliver func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.opened || number != in.next || in.earlyBytes > maxEarly {
		return
	}
	in.next++
	in.early, in.earlyBytes = append(in.early, message), in.earlyBytes+len(message)+frameCost
	if !in.helped {
		in.helped = true
		in.helpers.Go(func() {
			in.delivery.Lock()
			defer in.delivery.Unlock()
			in.mu.Lock()
			in.helped = false
			in.mu.Unlock()
			deliver()
		})
	}
}

// take returns the waiting copies, and whether the message just read is new.
// number is that message's number if it is an original, and otherwise nil. The
// caller holds delivery.
func (in *inlet) take(number *uint64) (early [][]byte, fresh bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	early, in.early, in.earlyBytes = in.early, nil, 0
	if fresh = number == nil || *number == in.next; fresh && number != nil {
		in.next++
	}
	return early, fresh
}
