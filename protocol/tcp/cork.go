package tcp

import (
	"errors"
	"io"
	"net"
	"sync"
)

// limit is the most that is ever gathered.
const limit = 128 << 10

// Buffers are lent only while something is gathered, so idle connections hold none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Corked gathers the writes between Cork and Uncork into one system call. It is safe for concurrent use.
type Corked struct {
	net.Conn

	mu     sync.Mutex
	buffer *[]byte // nil unless corked
}

// Cork starts gathering.
func (c *Corked) Cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.buffer == nil {
		c.buffer = buffers.Get().(*[]byte)
	}
}

// Uncork writes what was gathered and stops gathering.
func (c *Corked) Uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.buffer == nil {
		return nil
	}
	err := c.flush()
	buffers.Put(c.buffer)
	c.buffer = nil
	return err
}

// ErrHungUp is what a Corked reads in place of io.EOF.
var ErrHungUp = errors.New("the other end closed the connection")

// Read never returns io.EOF, which the WebSocket library would pass on as the
// end of a message even if the rest of that message never came.
func (c *Corked) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if errors.Is(err, io.EOF) {
		err = ErrHungUp
	}
	return n, err
}

func (c *Corked) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.buffer != nil && len(*c.buffer)+len(b) > limit {
		if err := c.flush(); err != nil {
			return 0, err
		}
	}
	if c.buffer == nil || len(b) > limit {
		return c.Conn.Write(b)
	}
	*c.buffer = append(*c.buffer, b...)
	return len(b), nil
}

func (c *Corked) flush() error {
	if len(*c.buffer) == 0 {
		return nil
	}
	_, err := c.Conn.Write(*c.buffer)
	*c.buffer = (*c.buffer)[:0]
	return err
}
