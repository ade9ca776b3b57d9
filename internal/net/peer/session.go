package peer

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"time"

	"tidewater/internal/net/mutual"
)

var (
	errSilent   = errors.New("nothing heard within the time limit")
	errOverflow = errors.New("send queue full: the peer reads too slowly")
)

// session is one authenticated connection, with a reader and a writer goroutine.
type session struct {
	link    *link
	wire    *wire
	secure  *tls.Conn
	version uint8

	ended context.Context
	fail  context.CancelCauseFunc // never blocks; the first cause is kept

	outbox
	inlet inlet
	beats int

	// For retire and renew. The certificate is this end's.
	certificate       *tls.Certificate
	renewAt, retireAt time.Time
	renewal           context.Context
	startRenewal      context.CancelFunc
	successor         *session
}

func newSession(l *link, w *wire, secure *tls.Conn, certificate *tls.Certificate) (*session, error) {
	// Both ends derive the first message number from the TLS session, so that a
	// copy cannot be mistaken for another connection's message.
	state := secure.ConnectionState()
	first, err := state.ExportKeyingMaterial("EXPERIMENTAL tidewater numbers", nil, numberSize)
	if err != nil {
		return nil, err
	}
	s := &session{link: l, wire: w, secure: secure, certificate: certificate}
	s.wake, s.numbered = make(chan struct{}, 1), binary.BigEndian.Uint64(first)
	s.version, _ = mutual.Agreed(state)
	s.inlet.next = s.numbered
	s.ended, s.fail = context.WithCancelCause(context.Background())
	s.renewal, s.startRenewal = context.WithCancel(s.ended)
	w.gather()
	return s, nil
}

// run reads until the connection ends, and returns the cause.
func (s *session) run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() { s.fail(s.write()) })
	var renewed bool
	group.Go(func() { renewed = s.renew() })
	group.Go(func() {
		select {
		case <-ctx.Done():
			s.fail(ctx.Err())
		case <-s.ended.Done():
		}
		s.wire.Close()
	})
	s.enqueue(frame{kind: kindPing}, 0)
	s.link.mesh.config.Connected(s.link.peer, s.link.class)
	s.fail(s.read())
	s.inlet.close()
	s.link.mesh.config.Disconnected(s.link.peer, s.link.class)
	if group.Wait(); renewed {
		return errRetired // though the peer may have been the first to hang up
	}
	return context.Cause(s.ended)
}

// beat counts heartbeats rather than time, so that a process which was frozen
// does not wake up and blame its peers.
func (s *session) beat() {
	if s.wire.reading.Load() && s.wire.silentBeats.Add(1) > beatsToDeath {
		s.fail(errSilent)
		return
	}
	if s.beats++; s.link.class == Bulk && s.beats%bulkBeats != 0 {
		return
	}
	// On a connection in use, the ping shares the next message's packet.
	hold := forever
	if !s.used.Swap(false) || s.link.class == Bulk {
		hold = 0
	}
	s.enqueue(frame{kind: kindPing}, hold)
}

func (s *session) read() error {
	l := s.link
	var header [headerSize]byte
	var field [numberSize]byte
	originals, pongHold := s.inlet.open(), time.Duration(0)
	for first := true; ; first = false {
		if _, err := io.ReadFull(s.secure, header[:]); err != nil {
			return err
		} else if first { // A caller's handshake ends before the peer has judged its key.
			l.connections.Add(1)
		}
		kind, size, err := parseHeader(header, l.limits.Message)
		if err != nil {
			return err
		}
		if !l.throttle(s.ended, size) {
			return nil
		}
		if hasNumber(kind) {
			if _, err := io.ReadFull(s.secure, field[:]); err != nil {
				return err
			}
			size -= numberSize
		}
		switch number := binary.BigEndian.Uint64(field[:]); kind {
		case kindMessage:
			err = s.readMessage(size, nil)
		case kindOriginal:
			err = s.readMessage(size, &originals)
			originals++
		case kindCopy:
			err = s.readCopy(size, number)
		case kindPing:
			s.answerPing(number, pongHold)
			pongHold = forever // only the first round trip is awaited
		case kindPong:
			if sent, now := time.Duration(number), l.mesh.now(); 0 <= sent && sent <= now {
				l.measure(now - sent)
			}
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) answerPing(sent uint64, hold time.Duration) {
	m := s.link.mesh
	answer := func() { s.enqueue(frame{kind: kindPong, number: answerTo(sent, m.now())}, hold) }
	if m.config.PongDelay > 0 {
		time.AfterFunc(m.config.PongDelay, answer)
	} else {
		answer()
	}
}

func (s *session) readBody(class Class, size int) ([]byte, error) {
	body := newMessage(class, size)
	_, err := io.ReadFull(s.secure, body)
	return body, err
}

// readMessage delivers a message, unless it has a number and its copy came first.
func (s *session) readMessage(size int, number *uint64) error {
	body, err := s.readBody(s.link.class, size)
	if err != nil {
		return err
	}
	s.inlet.delivery.Lock()
	defer s.inlet.delivery.Unlock()
	early, fresh := s.inlet.take(number)
	if s.deliverEarly(early); fresh {
		s.deliver(body)
	} else {
		Recycle(body)
	}
	return nil
}

func (s *session) deliver(message []byte) {
	s.link.messagesIn.Add(1)
	s.link.mesh.config.Handle(s.link.peer, s.link.class, message)
}
