package peer

import (
	"bufio"
	"net"
	"sync/atomic"

	"tidewater/internal/cork"
)

const readBufferSize = 64 << 10

// wire sits between TLS and the socket. Left alone, crypto/tls makes a system
// call for every record; wire gathers them in both directions. It also counts
// bytes and notes silence.
type wire struct {
	cork.Conn
	link *link

	// beforeRead runs once, ahead of the first read.
	beforeRead func() error
	input      *bufio.Reader
	// reading is true while the socket is being waited on. Time spent in a
	// slow handler is not the peer's silence.
	reading     atomic.Bool
	silentBeats atomic.Int32
}

func newWire(conn net.Conn, l *link) *wire {
	return &wire{Conn: cork.Conn{Conn: conn}, link: l, input: bufio.NewReaderSize(conn, readBufferSize)}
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
	n, err := w.Conn.Write(p)
	w.link.bytesOut.Add(uint64(n))
	return n, err
}
