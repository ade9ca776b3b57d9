package socket

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
)

// loop reads a share of the streams, one at a time. Whoever holds mu is the loop:
// its poller, or the goroutine of a stream which cannot be polled.
type loop struct {
	index   int
	poller  poller
	leaving sync.Mutex
	// reading is when the read in hand began, since the epoch, or zero between reads.
	reading atomic.Int64

	mu      sync.Mutex
	plain   []byte // for one TLS record
	scratch scratch
	pongs   [][]byte
}

func newLoop(index int) *loop { return &loop{index: index, plain: make([]byte, 16<<10)} }

// begin must come before the clock is read to stamp messages. See ReadUpTo.
func (l *loop) begin() { l.reading.Store(int64(time.Since(epoch))) }

// handleRead takes one read from the wire, which the loop has just made. filled says that it took all the room that it had.
func (c *Conn) handleRead(data []byte, filled bool, err error) {
	l := c.loop
	l.begin()
	now := time.Now()
	if c.behind = 0; !filled {
		c.filled = 0
	} else if c.filled == 0 {
		c.filled = now.Sub(epoch)
	} else {
		c.behind = now.Sub(epoch) - c.filled
	}
	c.receive(data, now)
	l.reading.Store(0)
	if len(data) < shortPiece {
		c.wasted++
	}
	if c.wasted = max(c.wasted, 0); c.wasted >= manyPieces && !c.ended.Load() {
		if c.handler.Wasted(c.wasted) && c.afterClose > maxAfterClose {
			c.end(nil) // it has its cause
		}
		c.wasted = 0
	}
	if err != nil {
		c.end(err)
	}
	if len(data) >= leastQuantum {
		if took := time.Since(now); took > longRead {
			c.quantum = max(c.quantum/2, leastQuantum)
		} else if took < longRead/2 && len(data) == c.quantum {
			c.quantum = min(c.quantum*2, maxQuantum)
		}
	}
}

var errUndigested = errors.New("the client sends TLS records with no data")

func (c *Conn) receive(data []byte, now time.Time) {
	if c.ended.Load() {
		return
	}
	if c.closing.Load() {
		// It is still read, or closing would reset the connection before the client knows why.
		if c.afterClose += len(data); c.afterClose > maxAfterClose {
			c.wasted += len(data) / shortPiece
			c.deafen()
			return
		}
	}
	held := 0
	if c.tls == nil {
		c.parse(data, now)
	} else {
		c.decrypt(data, now)
		held = max(0, c.transport.room+c.undigested-freeTLSBytes)
	}
	if !c.deaf {
		c.server.unfinished.charge(&c.unfinishedHeld, held+cap(c.parser.message))
	}
}

// sendPongs answers the pings that have been parsed, in one write.
func (c *Conn) sendPongs() {
	if l := c.loop; len(l.pongs) > 0 {
		c.send(ws.OpPong, l.pongs)
		l.pongs = nil
	}
}

func (c *Conn) decrypt(data []byte, now time.Time) {
	t := c.transport
	t.lent = data
	var err error
	for err == nil {
		var n int
		before := len(t.lent)
		n, err = c.tls.Read(c.loop.plain)
		if c.undigested += before - len(t.lent); n > 0 {
			c.undigested = 0
			c.parse(c.loop.plain[:n], now)
		}
	}
	t.lent = nil
	if t.hasSealed.Load() {
		c.flushSealed()
	}
	if !errors.Is(err, errNoMore) {
		c.end(err)
	} else if c.undigested > maxUndigested {
		c.end(errUndigested)
	}
}

func (c *Conn) parse(data []byte, now time.Time) {
	for len(data) > 0 && !c.deaf {
		op, payload, rest, fault := c.parser.next(data, c.server.config.MaxMessage, &c.loop.scratch)
		if len(data)-len(rest) < shortPiece {
			c.wasted++
		}
		data = rest
		switch op {
		case ws.OpBinary, ws.OpText:
			c.wasted -= piecesEach
			if c.messageDue.isSet() {
				c.messageDue.clear()
			}
			switch {
			case c.closing.Load():
			case op == ws.OpText:
				c.handler.Refused(ErrText)
			default:
				c.handler.Message(payload, now)
			}
		case ws.OpPing:
			c.loop.pongs = append(c.loop.pongs, append([]byte(nil), payload...))
		case ws.OpClose:
			if fault = checkClose(payload); fault == nil {
				c.deafen()
				c.answerClose(payload)
			}
		}
		if fault != nil {
			c.refuse(fault.code, fmt.Errorf("bad frame: %w", fault.error))
		}
	}
	c.sendPongs()
	if unfinished := c.parser.unfinished(); unfinished != c.messageDue.isSet() {
		if unfinished {
			c.messageDue.set(c.server.patience.message)
		} else {
			c.messageDue.clear()
		}
	}
}

// refuse gives up the message in hand, and the stream.
func (c *Conn) refuse(code Code, cause error) {
	c.deafen()
	if !c.closing.Load() && (errors.Is(cause, ErrTooLarge) || errors.Is(cause, ErrUnfinished)) {
		c.handler.Refused(cause)
	}
	c.closeFor(code, cause)
}

// deafen discards all input from now on. It is still read, because closing a socket
// with unread bytes resets it, and the client would not learn why.
func (c *Conn) deafen() {
	c.deaf, c.parser = true, parser{}
	c.server.unfinished.charge(&c.unfinishedHeld, 0)
	c.sendPongs()
}
