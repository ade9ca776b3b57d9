package crowd

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sys/unix"

	"tidewater/client/sender"
	"tidewater/lab/scene"
	"tidewater/protocol"
	"tidewater/protocol/tcp"
)

const (
	// A connection is dropped when its socket has taken nothing for deadAfter, or maxBacklog bytes wait for it.
	deadAfter  = 5 * time.Second
	maxBacklog = 16 << 20
)

var errStream = errors.New("the stream is closed or malformed")

// conn is one WebSocket on a socket that never blocks. It holds no buffer while it is idle.
type conn struct {
	loop   *loop
	link   *operatorLink
	fd     int
	flow   tcp.Flow
	tls    *tls.Conn // nil without TLS
	opened time.Duration
	closed bool
	shown  sender.Shown
	// lastOut and lastIn are when the latest bytes each way arrive. None may overtake them.
	lastOut, lastIn time.Duration

	// While pausing is set, the connection takes nothing from its sender until
	// the time resumes. resumes is zero once it has taken everything.
	pausing   bool
	resumes   time.Duration
	deadlines int // counts those that were set or lifted

	backlog      []piece
	backlogBytes int
	progressed   time.Duration // when the socket last took some of the backlog

	sealed    []byte // what TLS has yet to take
	unread    []byte // the start of a WebSocket frame
	fragments []byte // the start of a message
	decoder   protocol.StreamDecoder
}

// piece is the rest of a frame for which the socket had no room.
type piece struct {
	bytes  []byte
	handed func(operator int)
}

// wrap makes a masked WebSocket frame, which any number of connections can send.
func (l *loop) wrap(kind ws.OpCode, payload []byte) []byte {
	return l.appendWrapped(make([]byte, 0, ws.MaxHeaderSize+len(payload)), kind, payload)
}

func (l *loop) appendWrapped(b []byte, kind ws.OpCode, payload []byte) []byte {
	mask := l.random.Uint32()
	header := ws.Header{Fin: true, OpCode: kind, Length: int64(len(payload)), Masked: true,
		Mask: [4]byte{byte(mask), byte(mask >> 8), byte(mask >> 16), byte(mask >> 24)}}
	out := bytes.NewBuffer(b)
	_ = ws.WriteHeader(out, header) // memory takes all
	out.Write(payload)
	ws.Cipher(out.Bytes()[out.Len()-len(payload):], header.Mask, 0)
	return out.Bytes()
}

// cross calls do when size bytes that leave now have crossed the map, after those before them.
func (c *conn) cross(last *time.Duration, size int, do func()) {
	l := c.loop
	*last = max(*last, c.link.arrival(l.now, size))
	l.timers.Add(*last, do)
}

// send calls handed, unless that is nil, once the socket has the whole frame.
func (c *conn) send(frame []byte, handed func(operator int)) {
	c.cross(&c.lastOut, len(frame), func() { c.write(frame, handed) })
}

// write makes a system call for each frame, even when the loop is behind: merging them would spare the operator.
func (c *conn) write(frame []byte, handed func(operator int)) {
	l := c.loop
	if c.closed {
		return
	}
	if c.tls != nil {
		l.written = l.written[:0]
		if _, err := c.tls.Write(frame); err != nil {
			c.drop()
			return
		}
		frame = l.written
	}
	if len(c.backlog) == 0 {
		if frame = c.put(frame, handed); len(frame) == 0 {
			return
		}
		c.progressed = l.now
		l.timers.Add(l.now+nap, c.flush)
	}
	c.backlog = append(c.backlog, piece{slices.Clone(frame), handed})
	if c.backlogBytes += len(frame); c.backlogBytes > maxBacklog {
		c.drop()
	}
}

// put returns what is still to be written.
func (c *conn) put(p []byte, handed func(operator int)) []byte {
	c.flow.Sending(c.fd, len(p))
	n, err := unix.Write(c.fd, p)
	switch {
	case wouldBlock(err):
		return p
	case err != nil:
		c.drop()
		return nil
	case n == len(p) && handed != nil:
		handed(c.link.operator)
	}
	return p[n:]
}

func wouldBlock(err error) bool { return errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) }

func (c *conn) flush() {
	l := c.loop
	for ; !c.closed && len(c.backlog) > 0; c.backlog = c.backlog[1:] {
		first := &c.backlog[0]
		rest := c.put(first.bytes, first.handed)
		if len(rest) < len(first.bytes) {
			c.progressed, c.backlogBytes, first.bytes = l.now, c.backlogBytes-len(first.bytes)+len(rest), rest
		}
		if stalled := l.now - c.progressed; stalled > deadAfter {
			c.drop()
		} else if len(rest) > 0 {
			l.timers.Add(l.now+nap+stalled/8, c.flush)
			return
		}
	}
	c.backlog = nil
}

func (c *conn) receive() {
	l := c.loop
	l.now = l.clock.Now()
	if n, err := unix.Read(c.fd, l.read); n > 0 {
		c.digest(l.read[:n])
	} else if !wouldBlock(err) {
		c.drop()
	}
}

// digest takes bytes from the socket, and acts on the whole frames among them.
func (c *conn) digest(data []byte) {
	l := c.loop
	var err error
	if c.tls != nil {
		c.sealed, l.plain = data, l.plain[:0]
		for err == nil {
			var n int
			l.plain = slices.Grow(l.plain, 16<<10)
			n, err = c.tls.Read(l.plain[len(l.plain):cap(l.plain)])
			l.plain = l.plain[:len(l.plain)+n]
		}
		data = l.plain
	}
	continued := len(c.unread) > 0
	if continued {
		data = append(c.unread, data...)
	}
	rest, malformed := c.cut(data)
	switch {
	case malformed != nil || err != nil && !wouldBlock(err):
		c.drop()
	case len(rest) == 0:
		c.unread = nil
	case continued:
		c.unread = rest
	default:
		c.unread = slices.Clone(rest)
	}
}

// cut handles the whole WebSocket frames in data, and returns the rest.
func (c *conn) cut(data []byte) ([]byte, error) {
	for len(data) > 0 {
		reader := bytes.NewReader(data)
		header, err := ws.ReadHeader(reader)
		switch {
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			return data, nil
		case err != nil || header.Masked || header.OpCode == ws.OpClose || header.Length > int64(protocol.MaxServerFrame-len(c.fragments)):
			return nil, errStream
		case header.Length > int64(reader.Len()):
			return data, nil
		}
		data = data[len(data)-reader.Len():]
		payload := data[:header.Length]
		data = data[header.Length:]
		switch {
		case header.OpCode == ws.OpPing:
			c.send(c.loop.wrap(ws.OpPong, payload), nil)
		case header.OpCode.IsControl():
		case !header.Fin:
			c.fragments = append(c.fragments, payload...)
		default:
			if c.fragments != nil {
				payload, c.fragments = append(c.fragments, payload...), nil
			}
			if err := c.handle(payload); err != nil {
				c.close(sender.Forged)
				return nil, err
			}
		}
	}
	return nil, nil
}

// handle verifies a frame at once, and acts on it when it has crossed the map.
func (c *conn) handle(message []byte) error {
	l, k := c.loop, c.link
	if len(message) > 0 && protocol.FrameKind(message[0]) == protocol.KindCertificate {
		return c.certify(message)
	}
	frame, err := c.decoder.Decode(message)
	c.shown.Hear(frame)
	switch heard := frame.(type) {
	case *protocol.Receipts:
		err = heard.VerifyProof(l.Scene.Genesis.Network())
	case *protocol.BundleReceipts:
		var proven *protocol.Proven
		if proven, err = heard.VerifyProof(); err == nil {
			frame = &protocol.Receipts{Proven: *proven}
		}
	case *protocol.Never:
		if err = heard.Verify(l.Scene.Genesis); err != nil { // its committee may be new
			scene.Learn(context.Background(), l.Scene.Workload, l.Scene.Genesis, k.operator)
			err = heard.Verify(l.Scene.Genesis)
		}
	}
	if err != nil {
		return err
	}
	c.cross(&c.lastIn, len(message), func() {
		// A receipt holds, though its connection ended while it crossed.
		if _, proven := frame.(*protocol.Receipts); proven || !c.closed {
			k.client.listener.Hear(k.operator, frame, l.wall())
		}
		if !c.closed {
			k.client.listener.Spoke(k.operator, l.wall())
		}
		k.client.settle()
	})
	return nil
}

// certify gives the decoder a verified certificate. Thousands of clients get the same bytes, which are read once.
func (c *conn) certify(message []byte) error {
	l := c.loop
	decoder, known := l.decoders[string(message)]
	if !known {
		frame, err := decoder.Decode(slices.Clone(message))
		if err == nil {
			certificate := frame.(*protocol.Certificate)
			if _, unknown := l.Scene.Genesis.AtView(certificate.View); unknown != nil {
				scene.Learn(context.Background(), l.Scene.Workload, l.Scene.Genesis, c.link.operator)
			}
			err = l.Certificates.Verify(certificate)
		}
		if err != nil {
			return err
		}
		if len(l.decoders) == maxCertificates {
			clear(l.decoders)
		}
		l.decoders[string(message)] = decoder
	}
	c.decoder = decoder
	return nil
}

func (c *conn) drop() { c.close(sender.Broken) }

// close closes the socket, and loses what was on its way out.
func (c *conn) close(cause sender.Cause) {
	l, k := c.loop, c.link
	if c.closed {
		return
	}
	l.poller.remove(c.fd)
	unix.Close(c.fd)
	delete(l.conns, c.fd)
	c.closed, k.conn = true, nil
	l.down.Add(1)
	k.client.up.Add(-1)
	if l.now-c.opened > maxBackoff {
		k.backoff = 0
	}
	k.redial()
	k.client.listener.Down(k.operator, cause, l.wall())
	k.client.settle()
}
