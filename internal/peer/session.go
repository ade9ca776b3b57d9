package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A frame is a kind byte, a 4-byte length and that many bytes.
const (
	kindMessage byte = iota
	kindPing         // 8 bytes, which the pong echoes
	kindPong

	headerSize = 5
	pingSize   = 8
	// frameCost is charged against the queue for each frame, so that empty
	// messages cannot grow it without bound.
	frameCost = 32
	// recordSize is the most that one TLS record carries.
	recordSize = 16 << 10
)

var (
	errSilent   = errors.New("nothing heard within the time limit")
	errOverflow = errors.New("send queue full: the peer reads too slowly")
)

type frame struct {
	kind byte
	body []byte
}

func parseHeader(header [headerSize]byte, limit int) (kind byte, size int, err error) {
	kind, length := header[0], int64(binary.BigEndian.Uint32(header[1:]))
	switch {
	case kind > kindPong:
		return 0, 0, fmt.Errorf("unknown frame kind %d", kind)
	case kind == kindMessage && length > int64(limit):
		return 0, 0, fmt.Errorf("message of %d bytes is over the limit of %d", length, limit)
	case kind != kindMessage && length != pingSize:
		return 0, 0, fmt.Errorf("heartbeat of %d bytes, want %d", length, pingSize)
	}
	return kind, int(length), nil
}

// session is one authenticated connection, with a reader and a writer goroutine.
type session struct {
	link   *link
	wire   *wire
	secure *tls.Conn
	// takesCopies says that the peer understands what SendCopy sends.
	takesCopies bool

	ended  context.Context
	fail   context.CancelCauseFunc // never blocks; the first cause is kept
	wake   chan struct{}
	queued atomic.Int64

	mu    sync.Mutex
	queue []frame
	due   time.Time // when alarm wakes the writer for frames that are held, or zero
	alarm *time.Timer
}

func newSession(l *link, w *wire, secure *tls.Conn) *session {
	s := &session{link: l, wire: w, secure: secure, wake: make(chan struct{}, 1)}
	s.takesCopies = strings.HasSuffix(secure.ConnectionState().NegotiatedProtocol, copiesSuffix)
	s.ended, s.fail = context.WithCancelCause(context.Background())
	return s
}

// run reads until the connection ends, and returns the cause.
func (s *session) run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() { s.fail(s.write()) })
	group.Go(func() {
		select {
		case <-ctx.Done():
			s.fail(ctx.Err())
		case <-s.ended.Done():
		}
		s.wire.Close()
	})
	s.ping()
	s.link.mesh.config.Connected(s.link.peer, s.link.class)
	s.fail(s.read())
	s.link.mesh.config.Disconnected(s.link.peer, s.link.class)
	group.Wait()
	return context.Cause(s.ended)
}

// beat counts heartbeats rather than time, so that a process which was frozen
// does not wake up and blame its peers.
func (s *session) beat() {
	if s.wire.reading.Load() && s.wire.silentBeats.Add(1) > beatsToDeath {
		s.fail(errSilent)
		return
	}
	s.ping()
}

func (s *session) ping() {
	s.enqueue(frame{kindPing, binary.BigEndian.AppendUint64(nil, uint64(time.Since(s.link.mesh.origin)))})
}

func (s *session) enqueue(f frame) bool { return s.enqueueFor(f, 0) }

// enqueueFor lets a frame wait for others, for up to hold.
func (s *session) enqueueFor(f frame, hold time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended.Err() != nil {
		return false
	}
	if s.queued.Add(int64(len(f.body)+frameCost)) > int64(s.link.limits.Queue) {
		s.queue = nil
		s.link.overflows.Add(1)
		s.fail(errOverflow)
		return false
	}
	s.queue = append(s.queue, f)
	if hold == 0 {
		s.wakeWriter()
	} else if due := time.Now().Add(hold); s.alarm == nil {
		s.due, s.alarm = due, time.AfterFunc(hold, s.wakeWriter)
	} else if s.due.IsZero() || due.Before(s.due) {
		s.due = due
		s.alarm.Reset(hold)
	}
	return true
}

func (s *session) wakeWriter() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// write sends everything that is queued, in as few records and system calls
// as possible, and then waits for more.
func (s *session) write() error {
	plain := bufio.NewWriterSize(s.secure, recordSize)
	var batch []frame
	for {
		select {
		case <-s.wake:
		case <-s.ended.Done():
			return nil
		}
		s.mu.Lock()
		batch, s.queue, s.due = s.queue, batch[:0], time.Time{}
		s.mu.Unlock()

		s.wire.Cork()
		for _, f := range batch {
			// The writer keeps its first error, and Flush returns it.
			_, _ = plain.Write(binary.BigEndian.AppendUint32(append(plain.AvailableBuffer(), f.kind), uint32(len(f.body))))
			_, _ = plain.Write(f.body)
			s.queued.Add(-int64(len(f.body) + frameCost))
			if f.kind == kindMessage {
				s.link.messagesOut.Add(1)
			}
		}
		clear(batch)
		if err := plain.Flush(); err != nil {
			return err
		}
		if err := s.wire.Uncork(); err != nil {
			return err
		}
	}
}

func (s *session) read() error {
	l := s.link
	var header [headerSize]byte
	for {
		if _, err := io.ReadFull(s.secure, header[:]); err != nil {
			return err
		}
		kind, size, err := parseHeader(header, l.limits.Message)
		if err != nil {
			return err
		}
		if !l.throttle(s.ended, size) {
			return nil
		}
		body := make([]byte, size)
		if _, err := io.ReadFull(s.secure, body); err != nil {
			return err
		}
		switch kind {
		case kindMessage:
			l.messagesIn.Add(1)
			l.mesh.config.Handle(l.peer, l.class, body)
		case kindPing:
			s.enqueue(frame{kindPong, body})
		case kindPong:
			sent, now := time.Duration(binary.BigEndian.Uint64(body)), time.Since(l.mesh.origin)
			if 0 <= sent && sent <= now {
				l.measure(now - sent)
			}
		}
	}
}
