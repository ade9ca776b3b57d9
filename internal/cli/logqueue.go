package cli

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedLog is how many bytes of log may wait for their reader.
	maxQueuedLog = 1 << 20
	// logPatience is how long an exit waits for them.
	logPatience = 2 * time.Second
)

// logQueue is a writer that never waits and never fails. Each Write is a line,
// and is dropped whole if the queue is full.
type logQueue struct {
	mu      sync.Mutex
	changed sync.Cond
	lines   [][]byte
	size    int // of lines, and of the one being written
	lost    int
	closed  bool
	drained chan struct{}
}

// newLogQueue starts copying to out. Once out has caught up after a loss, it
// calls report, which may write to the queue.
func newLogQueue(out io.Writer, report func(lost int)) *logQueue {
	q := &logQueue{drained: make(chan struct{})}
	q.changed.L = &q.mu
	go func() {
		defer close(q.drained)
		for line := q.next(); line != nil; line = q.next() {
			_, err := out.Write(line)
			if lost := q.written(line, err); lost > 0 {
				report(lost)
			}
		}
	}()
	return q
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.size+len(line) > maxQueuedLog {
		q.lost++
	} else if len(line) > 0 {
		q.lines, q.size = append(q.lines, bytes.Clone(line)), q.size+len(line)
		q.changed.Signal()
	}
	return len(line), nil
}

// next waits for a line. It returns nil once the queue is closed and empty.
func (q *logQueue) next() []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) == 0 {
		if q.closed {
			return nil
		}
		q.changed.Wait()
	}
	line := q.lines[0]
	q.lines[0], q.lines = nil, q.lines[1:]
	return line
}

// written frees a line's room, and returns how many lost lines to report now.
func (q *logQueue) written(line []byte, err error) (lost int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.size -= len(line)
	if err != nil {
		q.lost++
	} else if q.size <= maxQueuedLog/2 { // so that the report has room
		lost, q.lost = q.lost, 0
	}
	return lost
}

// close waits for the queue to empty, but no longer than logPatience.
func (q *logQueue) close() {
	q.mu.Lock()
	q.closed = true
	q.changed.Signal()
	q.mu.Unlock()
	select {
	case <-q.drained:
	case <-time.After(logPatience):
	}
}
