package socket

import (
	"errors"

	"github.com/gobwas/ws"
)

var errBacklog = errors.New("the client does not read what it is sent")

// Send sends each frame as one binary message. Small frames leave at once, in one
// system call. A frame of over 16 KiB may be kept, and must never change afterwards.
//
// It returns the backlog. If that is not zero, Drained or Closed will follow. A
// stream whose backlog passes MaxBacklog is closed, and Send does nothing once it is.
func (c *Conn) Send(frames ...[]byte) (backlog int) { return c.send(ws.OpBinary, frames) }

// Backlog returns how many bytes wait to be written.
func (c *Conn) Backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.backlog
}

func (c *Conn) send(op ws.OpCode, frames [][]byte) int {
	c.forWrite.fetch()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closing.Load() && len(frames) > 0 {
		c.sendLocked(op, frames)
	}
	return c.backlog
}

func (c *Conn) sendLocked(op ws.OpCode, frames [][]byte) {
	size := 0
	for _, frame := range frames {
		size += ws.HeaderSize(ws.Header{Length: int64(len(frame))}) + len(frame)
	}
	if c.backlog+size > c.server.config.MaxBacklog && op != ws.OpClose {
		c.server.shed.Add(1)
		c.endLocked(errBacklog)
		return
	}
	b := newBuffer()
	if _, blocks := c.wire.(*blockingWire); !c.writing && !blocks && size <= writeBytes {
		for _, frame := range frames {
			putHeader(b, op, len(frame))
			b.Write(frame)
		}
		c.writeNow(b)
		return
	}
	for _, frame := range frames {
		putHeader(b, op, len(frame))
		c.queue.addCopy(b.Bytes())
		c.queue.add(frame)
		b.Reset()
	}
	b.free()
	c.backlog += size
	c.chargeBacklog()
	if !c.writing {
		c.startDrain(nil)
	}
}

// writeNow writes b on the caller's goroutine, and leaves to another what the kernel will not take.
func (c *Conn) writeNow(b *buffer) {
	b, err := c.seal(b)
	if err != nil {
		c.endLocked(err)
		return
	}
	c.unseen.Add(int64(b.Len()))
	if b.Next(c.wire.tryWrite(b.Bytes())); b.Len() == 0 {
		b.free()
		return
	}
	c.backlog += b.Len()
	c.startDrain(b)
}

// seal exchanges b for what must go on the wire. Only the stream's one writer calls it.
func (c *Conn) seal(b *buffer) (*buffer, error) {
	if c.tls == nil {
		return b, nil
	}
	_, err := c.tls.Write(b.Bytes())
	b.free()
	if b = c.transport.takeSealed(); b == nil {
		b = newBuffer()
	}
	return b, err
}

// flushSealed writes what TLS has said by itself, such as an alert or a new key.
func (c *Conn) flushSealed() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writing || c.ended.Load() {
		return
	}
	if b := c.transport.takeSealed(); b != nil {
		c.backlog += b.Len()
		c.startDrain(b)
	}
}

func (c *Conn) chargeBacklog() {
	if !c.ended.Load() {
		c.server.backlog.charge(&c.backlogHeld, c.backlog+c.overhead+c.inKernel)
	}
}

// startDrain starts the goroutine that writes the backlog, beginning with sealed if that is not nil.
func (c *Conn) startDrain(sealed *buffer) {
	c.writing = true
	c.server.writers.Add(1)
	c.server.running.Go(func() {
		defer c.server.writers.Add(-1)
		if err := c.drain(sealed); err != nil {
			c.end(err)
		} else if !c.closing.Load() {
			c.handler.Drained()
		}
	})
}

func (c *Conn) drain(b *buffer) (err error) {
	taken := 0
	if b != nil {
		taken = b.Len()
		c.mu.Lock()
		c.overhead = drainBytes
		c.chargeBacklog()
		c.mu.Unlock()
	}
	for {
		if b != nil {
			c.writeDue.set(c.server.patience.write)
			c.unseen.Add(int64(b.Len()))
			err = c.wire.write(b.Bytes())
			if b.free(); err != nil {
				return err
			}
		}
		if b = c.nextWrite(taken); b == nil {
			return nil
		}
		taken = b.Len()
		if b, err = c.seal(b); err != nil {
			return err
		}
	}
}

// nextWrite notes that some bytes are written, and returns the next. If it returns
// nil, the caller is no longer the stream's writer.
func (c *Conn) nextWrite(written int) *buffer {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.chargeBacklog()
	c.backlog = max(0, c.backlog-written)
	if c.ended.Load() {
		return nil
	}
	if c.backlog == 0 && (c.tls == nil || !c.transport.hasSealed.Load()) {
		c.writing, c.overhead = false, 0
		c.writeDue.clear()
		c.awaitGoodbye()
		return nil
	}
	c.overhead = drainBytes
	b := newBuffer()
	c.queue.take(b)
	return b
}

// Close sends a close frame after what has been sent, and hands over no more messages.
// Closed follows when the client answers, or has had time to.
func (c *Conn) Close(code Code, reason string) { c.closeFor(code, errors.New(reason)) }

func (c *Conn) closeFor(code Code, cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sayGoodbye(closePayload(code, cause.Error()), cause)
}

// drop is Close for a stream whose room is needed now. The close frame is lost if it has to wait.
func (c *Conn) drop(code Code, cause error) {
	c.closeFor(code, cause)
	c.end(cause)
}

// answerClose echoes the code of the client's close frame.
func (c *Conn) answerClose(payload []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heardAll = true
	c.sayGoodbye(payload[:min(len(payload), 2)], nil)
}

func (c *Conn) sayGoodbye(payload []byte, cause error) {
	if !c.closing.Swap(true) {
		c.cause = cause
		c.setPaused(false)
		c.sendLocked(ws.OpClose, [][]byte{payload})
	}
	if !c.writing {
		c.awaitGoodbye()
	}
}

// awaitGoodbye is called when all has been written.
func (c *Conn) awaitGoodbye() {
	switch {
	case !c.closing.Load() || c.ended.Load():
	case c.heardAll:
		if c.tls != nil && c.tls.CloseWrite() == nil {
			if alert := c.transport.takeSealed(); alert != nil {
				c.wire.tryWrite(alert.Bytes())
				alert.free()
			}
		}
		c.endLocked(nil)
	case !c.writeDue.isSet():
		c.writeDue.set(c.server.patience.goodbye)
	}
}
