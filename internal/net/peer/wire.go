package peer

import (
	"bufio"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/protocol/tcp"
)

const (
	readBufferSize = 64 << 10
	// enoughGathered is worth a system call of its own. Only a peer that provokes
	// answers from TLS itself, and reads none of them, can reach maxGathered.
	enoughGathered, maxGathered = 128 << 10, 1 << 20
)

var errUnread = errors.New("the peer does not read the answers to its TLS messages")

// Buffers are lent only while something is gathered, so few of them stay in the cache.
var wireBuffers = sync.Pool{New: func() any { return new([]byte) }}

// wire sits between TLS and the socket. Left alone, crypto/tls makes a system
// call for every record; wire gathers them in both directions. It also counts
// bytes and notes silence.
type wire struct {
	net.Conn
	eager tcp.Eager // nil unless the connection can be written to without waiting
	link  *link

	// beforeRead runs once, ahead of the first read.
	beforeRead func() error
	input      *bufio.Reader
	// reading is true while the socket is being waited on. Time spent in a
	// slow handler is not the peer's silence.
	reading     atomic.Bool
	silentBeats atomic.Int32

	mu        sync.Mutex
	gathering bool
	output    *[]byte // nil if nothing is gathered
}

func newWire(conn net.Conn, l *link) *wire {
	eager, _ := conn.(tcp.Eager)
	return &wire{Conn: conn, eager: eager, link: l, input: bufio.NewReaderSize(conn, readBufferSize)}
}

func (w *wire) Read(p []byte) (int, error) {
	if first := w.beforeRead; first != nil {
		w.beforeRead = nil
		if err := first(); err != nil {
			return 0, err
		}
	}
	w.reading.Store(true)
	n, err := w.input.Read(p)
	w.reading.Store(false)
	w.silentBeats.Store(0)
	w.link.bytesIn.Add(uint64(n))
	return n, err
}

// gather makes all later writes wait for a flush. One goroutine at a time may flush.
func (w *wire) gather() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.gathering = true
}

func (w *wire) Write(p []byte) (int, error) {
	w.link.bytesOut.Add(uint64(len(p)))
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case !w.gathering:
		return w.Conn.Write(p)
	case w.output == nil:
		w.output = wireBuffers.Get().(*[]byte)
	case len(*w.output) > maxGathered:
		return 0, errUnread
	}
	*w.output = append(*w.output, p...)
	return len(p), nil
}

func (w *wire) gathered() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.output == nil {
		return 0
	}
	return len(*w.output)
}

func (w *wire) flush() error {
	w.mu.Lock()
	output := w.output
	w.output = nil
	w.mu.Unlock()
	if output == nil {
		return nil
	}
	_, err := w.Conn.Write(*output)
	*output = (*output)[:0]
	wireBuffers.Put(output)
	return err
}

// tryFlush writes what the kernel takes at once, and reports whether that was all.
func (w *wire) tryFlush() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.output == nil {
		return true
	}
	if *w.output = slices.Delete(*w.output, 0, w.eager.TryWrite(*w.output)); len(*w.output) > 0 {
		return false
	}
	wireBuffers.Put(w.output)
	w.output = nil
	return true
}
