package peer

import (
	"bufio"
	"net"
	"sync"
	"sync/atomic"
)

const (
	readBufferSize = 64 << 10
	// corkLimit bounds the ciphertext gathered for one system call.
	corkLimit = 256 << 10
)

// wire sits between TLS and the socket. Left alone, crypto/tls makes a system
// call for every record; wire gathers them in both directions. It also counts
// bytes and notes silence.
type wire struct {
	net.Conn
	link *link

	// beforeRead runs once, ahead of the first read.
	beforeRead func() error
	input      *bufio.Reader
	// reading is true while the socket is being waited on. Time spent in a
	// slow handler is not the peer's silence.
	reading     atomic.Bool
	silentBeats atomic.Int32

	mu     sync.Mutex // TLS also writes from the reading goroutine
	corked bool
	output []byte
}

func newWire(conn net.Conn, l *link) *wire {
	return &wire{Conn: conn, link: l, input: bufio.NewReaderSize(conn, readBufferSize)}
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

func (w *wire) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.output = append(w.output, p...)
	if w.corked && len(w.output) < corkLimit {
		return len(p), nil
	}
	if err := w.flush(); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (w *wire) cork() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.corked = true
}

func (w *wire) uncork() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.corked = false
	return w.flush()
}

func (w *wire) flush() error {
	if len(w.output) == 0 {
		return nil
	}
	n, err := w.Conn.Write(w.output)
	w.link.bytesOut.Add(uint64(n))
	w.output = w.output[:0]
	return err
}
