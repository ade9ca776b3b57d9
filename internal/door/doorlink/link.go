package doorlink

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/wait"
	"tidewater/protocol"
	"tidewater/protocol/tcp"
)

// A frame of keptFrom bytes is queued as it is, and a smaller one is copied.
const keptFrom = 4 << 10

// Traffic counts what an end's links have carried, and how many have ended.
type Traffic struct{ Sent, Received, Writes, Ended atomic.Uint64 }

// link is one end of a connection: a queue and the goroutine that writes it, and a
// reader. Whoever queues never waits.
type link struct {
	socket  *tcp.Corked
	secure  *tls.Conn
	decoder decoder
	traffic *Traffic
	began   time.Time
	// end ends the link, for the first reason given.
	end   context.CancelCauseFunc
	ended atomic.Bool

	pace atomic.Int64 // a time.Duration
	// heard is the stopwatch at the other end's last times, last that end's own, and offset
	// how far that then seemed ahead.
	heard, last, offset atomic.Int64

	wake    chan struct{}
	backlog atomic.Int64  // bytes queued or being written
	limit   int64         // of those
	written atomic.Uint64 // bytes of bodies
	mutex   sync.Mutex
	queued  queue
	sent    pages
	lease   deskapi.Lease
	follow  [][]byte // scratch
}

// queue is bytes, with kept frames to go in between.
type queue struct {
	bytes  []byte
	kept   []kept
	size   int
	bodies int // bytes
}

type kept struct {
	after int // this much of the queue's bytes
	frame []byte
}

// newLink makes a link of a connection whose handshake is done. The context that it
// returns ends with ctx or the link.
func newLink(ctx context.Context, socket *tcp.Corked, secure *tls.Conn, genesis *protocol.Genesis, traffic *Traffic, limit int64) (context.Context, *link) {
	l := &link{socket: socket, secure: secure, traffic: traffic, limit: limit, began: time.Now(), wake: make(chan struct{}, 1)}
	l.decoder = decoder{input: l, genesis: genesis}
	l.pace.Store(int64(pace(1)))
	ctx, l.end = context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() {
		l.ended.Store(true)
		socket.Close()
	})
	return ctx, l
}

func (l *link) stopwatch() time.Duration { return time.Since(l.began) }

// silence is the time since the other end last wrote, which may be just after the stopwatch is read.
func (l *link) silence() time.Duration { return max(l.stopwatch()-time.Duration(l.heard.Load()), 0) }

func (l *link) Read(b []byte) (int, error) {
	n, err := l.secure.Read(b)
	l.traffic.Received.Add(uint64(n))
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = fmt.Errorf("the other end said nothing for %v", deadAfter)
	case errors.Is(err, io.EOF):
		err = errors.New("the other end closed the link")
	}
	return n, err
}

// read takes messages until the link fails, and ends it. It calls timed for each
// times, and take for each message of kind k.
func (l *link) read(k kind, timed func(times), take func() error) {
	for {
		got, err := l.decoder.next(kindTimes, k)
		if err == nil && got == k {
			err = take()
		} else if err == nil {
			var t times
			if t, err = l.readTimes(); err == nil {
				timed(t)
			}
		}
		if err != nil {
			l.end(err)
			return
		}
	}
}

func (l *link) readTimes() (times, error) {
	t, err := l.decoder.readTimes()
	now := l.stopwatch()
	l.offset.Store(int64(t.now - now))
	l.last.Store(int64(t.now)) // after offset, and read before it, so that no echo is older than its last
	l.heard.Store(int64(now))
	return t, errors.Join(err, l.socket.SetReadDeadline(l.began.Add(now+deadAfter)))
}

// put queues what add appends, and then the frames that it returns. Past the limit it ends the link.
func (l *link) put(add func([]byte) ([]byte, [][]byte)) {
	if l.ended.Load() {
		return
	}
	if l.backlog.Load() > l.limit {
		l.end(errBacklog)
		return
	}
	l.mutex.Lock()
	q := &l.queued
	size := -len(q.bytes)
	q.bytes, l.follow = add(q.bytes)
	for _, frame := range l.follow {
		if len(frame) < keptFrom {
			q.bytes = append(q.bytes, frame...)
		} else {
			q.kept, size = append(q.kept, kept{len(q.bytes), frame}), size+len(frame)
		}
	}
	clear(l.follow)
	size += len(q.bytes)
	q.size += size
	l.backlog.Add(int64(size))
	l.mutex.Unlock()
	l.nudge()
}

var errBacklog = errors.New("the other end does not take what is written to it")

// nudge asks for a write, if only of the times.
func (l *link) nudge() { wait.Wake(l.wake) }

// write writes what is queued until ctx ends. It calls idle whenever it has had nothing
// to write for the time that patience gives.
func (l *link) write(ctx context.Context, patience func() time.Duration, idle func()) {
	var spare queue
	var head []byte
	var next time.Duration // the earliest for a write
	timer := time.NewTimer(patience())
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			idle()
			timer.Reset(patience())
			continue
		case <-l.wake:
		}
		time.Sleep(next - l.stopwatch())
		select {
		case <-l.wake: // what came meanwhile goes now
		default:
		}
		l.mutex.Lock()
		taken, lease := l.queued, l.lease
		l.queued = spare
		l.mutex.Unlock()
		t := times{now: l.stopwatch(), pace: time.Duration(l.pace.Load()), lease: lease}
		if l.heard.Load() != 0 {
			t.last = time.Duration(l.last.Load())
			t.echo = max(t.now+time.Duration(l.offset.Load()), 0)
		}
		head = t.append(head[:0])
		if err := l.flush(head, &taken); err != nil {
			l.end(err)
			return
		}
		spare = taken.emptied()
		timer.Reset(patience())
		next = t.now + t.pace
	}
}

func (l *link) flush(head []byte, q *queue) (err error) {
	write := func(b []byte) {
		if err == nil && len(b) > 0 {
			_, err = l.secure.Write(b)
		}
	}
	l.socket.Cork()
	write(head)
	done := 0
	for _, k := range q.kept {
		write(q.bytes[done:k.after])
		write(k.frame)
		done = k.after
	}
	write(q.bytes[done:])
	err = errors.Join(err, l.socket.Uncork())
	l.backlog.Add(int64(-q.size))
	l.written.Add(uint64(q.bodies))
	l.traffic.Sent.Add(uint64(len(head) + q.size))
	l.traffic.Writes.Add(1)
	return err
}

// emptied returns an empty queue with q's room, unless a stall made that large.
func (q *queue) emptied() queue {
	if cap(q.bytes) > 4<<20 {
		return queue{}
	}
	clear(q.kept)
	return queue{bytes: q.bytes[:0], kept: q.kept[:0]}
}

// Hand makes a link a deskapi.Desk.
func (l *link) Hand(batch *deskapi.Batch) {
	l.put(func(b []byte) ([]byte, [][]byte) {
		for i := range batch.Items {
			l.queued.bodies += len(batch.Items[i].Body)
		}
		return appendBatch(b, batch), nil
	})
}

// Deliver makes a link a deskapi.Door.
func (l *link) Deliver(delivery *deskapi.Delivery) {
	if delivery.State != nil {
		delivery.State.Unheard = l.silence()
	}
	l.put(func(b []byte) ([]byte, [][]byte) { return appendDelivery(b, l.follow[:0], delivery, &l.sent) })
}

// Renew leaves the lease for the next write, which is at the latest that of the desk's next State.
func (l *link) Renew(lease deskapi.Lease) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lease = lease
}

// Backlog returns the bytes that wait to be written. None do once the link has ended, so nobody waits for room on it.
func (l *link) Backlog() int {
	if l.ended.Load() {
		return 0
	}
	return int(l.backlog.Load())
}

// handshake runs TLS over conn in the given role, or closes it.
func handshake(ctx context.Context, conn net.Conn, config *tls.Config, role func(net.Conn, *tls.Config) *tls.Conn) (*tcp.Corked, *tls.Conn, error) {
	socket := &tcp.Corked{Conn: conn}
	secure := role(socket, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, nil, err
	}
	return socket, secure, nil
}
