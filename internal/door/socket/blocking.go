package socket

import (
	"net"
	"sync"
)

// blockingWire is the wire for any net.Conn, on any system. It reads on a goroutine
// of its own, which becomes the loop for each read.
type blockingWire struct {
	conn   *Conn
	socket net.Conn

	mu                       sync.Mutex
	changed                  sync.Cond
	reading, started, closed bool
}

func newBlockingWire(c *Conn, socket net.Conn) *blockingWire {
	w := &blockingWire{conn: c, socket: socket}
	w.changed.L = &w.mu
	return w
}

func (*blockingWire) expect(footprint) {}

func (w *blockingWire) setReading(on bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reading = on
	w.changed.Signal()
	if !w.started && !w.closed {
		w.started = true
		w.conn.server.running.Go(w.read)
	}
}

// awaitReading reports whether the wire is still open.
func (w *blockingWire) awaitReading() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for !w.reading && !w.closed {
		w.changed.Wait()
	}
	return !w.closed
}

func (w *blockingWire) read() {
	c := w.conn
	// Only a stream that has filled its buffer gets a larger one.
	room, quantum := make([]byte, leastQuantum), leastQuantum
	for {
		n, err := w.socket.Read(room[:min(len(room), quantum)])
		if !w.awaitReading() {
			return
		}
		c.loop.mu.Lock()
		c.handleRead(room[:n], n == min(len(room), quantum), err)
		quantum = c.quantum
		c.loop.mu.Unlock()
		if err != nil {
			return
		}
		if n == len(room) && n < quantum {
			room = make([]byte, min(4*n, maxQuantum))
		}
	}
}

func (w *blockingWire) tryWrite([]byte) int { return 0 }
func (w *blockingWire) unread() int         { return 0 }
func (w *blockingWire) unsent() int         { return 0 }

func (w *blockingWire) write(p []byte) error {
	_, err := w.socket.Write(p)
	return err
}

func (w *blockingWire) close(reset bool) {
	w.mu.Lock()
	w.closed = true
	w.changed.Signal()
	w.mu.Unlock()
	if socket, ok := innermost(w.socket).(*net.TCPConn); ok && reset {
		_ = socket.SetLinger(0) // it is closed either way
	}
	_ = w.socket.Close()
}
