package gateway

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"tidewater/internal/cork"
	"tidewater/protocol"
)

var (
	errFrameTooLarge = protocol.Errorf(protocol.CodeTooLarge, "a frame may have at most %d bytes", protocol.MaxClientFrame)
	errTextFrame     = protocol.Errorf(protocol.CodeMalformed, "frames are binary messages")
	errUnfinished    = protocol.Errorf(protocol.CodeLimit, "too many large frames are arriving at once")
	errForgery       = protocol.Errorf(protocol.CodeBadSignature, "this connection sent a badly signed transaction")
)

// stream is one WebSocket. One goroutine reads it and another writes.
type stream struct {
	server *Server
	socket *websocket.Conn
	conn   *cork.Conn
	box    *inbox
	frames atomic.Int64 // read since the last heartbeat
}

// corkingWriter gives the WebSocket library a connection that can be corked.
type corkingWriter struct {
	http.ResponseWriter
	conn *cork.Conn
}

func (w *corkingWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	w.conn = &cork.Conn{Conn: conn}
	return w.conn, bufio.NewReadWriter(buffers.Reader, bufio.NewWriterSize(w.conn, 16)), nil
}

func (s *Server) serveStream(w http.ResponseWriter, r *http.Request) {
	defer s.streams.Add(-1)
	if s.streams.Add(1) > int64(s.maxStreams) {
		writeError(w, protocol.Errorf(protocol.CodeLimit, "this node has its limit of %d streams", s.maxStreams))
		return
	}
	// Any web page may connect: a stream carries no credentials but signatures.
	hijacker := &corkingWriter{ResponseWriter: w}
	socket, err := websocket.Accept(hijacker, r, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return // Accept has answered
	}
	socket.SetReadLimit(-1) // readFrame enforces the limit, and can say so
	c := &stream{server: s, socket: socket, conn: hijacker.conn, box: newInbox()}

	ctx, cancel := context.WithCancel(r.Context())
	context.AfterFunc(ctx, func() { _ = c.conn.Close() })
	var reader sync.WaitGroup
	reader.Go(func() {
		defer cancel()
		c.read()
	})
	if err := (&sender{stream: c, advises: r.URL.Query().Get(protocol.AdviceParameter) == "1"}).run(ctx); err != nil {
		s.logger.Debug("stream ended", "client", r.RemoteAddr, "cause", err)
	}
	cancel()
	reader.Wait()
	c.box.close()
	_ = socket.CloseNow()
}

// read handles frames until the connection ends. After a farewell it discards
// them, so that closing does not reset the connection before the client has read why.
func (c *stream) read() {
	farewell := func(err *protocol.Error) { c.box.post(mail{farewell: err}) }
	in := &intake{server: c.server, box: c.box, source: &Source{drop: farewell}, door: door{strict: c.server.verifyAll}}
	for {
		kind, message, err := c.socket.Reader(context.Background())
		if err != nil {
			return
		}
		if c.frames.Add(1); !c.box.closed.Load() {
			err = c.readFrame(message, func(frame []byte) {
				if kind != websocket.MessageBinary {
					c.box.post(mail{errors: []*protocol.Error{errTextFrame}})
				} else if !in.handle(frame) {
					farewell(errForgery)
				}
			})
			if err == nil {
				continue
			}
			refusal, ok := errors.AsType[*protocol.Error](err)
			if !ok {
				return
			}
			farewell(refusal)
		}
		if _, err := io.Copy(io.Discard, message); err != nil {
			return
		}
	}
}

var frameBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// readFrame reads one message and lends it to handle. Its memory grows only
// with the bytes that have come.
func (c *stream) readFrame(message io.Reader, handle func([]byte)) error {
	buffer := frameBuffers.Get().(*bytes.Buffer)
	var charged int64
	defer func() {
		if charged > 0 {
			c.server.unfinished.Add(-charged)
		}
		buffer.Reset()
		frameBuffers.Put(buffer)
	}()
	_ = c.conn.SetReadDeadline(time.Now().Add(frameTimeout))
	for {
		buffer.Grow(leastRead)
		space := buffer.AvailableBuffer()[:min(buffer.Available(), smallFrame)]
		n, err := message.Read(space)
		buffer.Write(space[:n])
		if buffer.Len() > protocol.MaxClientFrame {
			return errFrameTooLarge
		}
		if err == io.EOF { //nolint:errorlint // A wrapped EOF is a cut connection, not the end of a message.
			break
		}
		if err != nil {
			return err
		}
		if buffer.Len() > smallFrame {
			if charged += int64(n); c.server.unfinished.Add(int64(n)) > maxUnfinishedBytes {
				return errUnfinished
			}
		}
	}
	handle(buffer.Bytes())
	return c.conn.SetReadDeadline(time.Time{})
}

// handle acts on a frame that it may not keep. It returns false if the frame held
// a badly signed transaction.
func (in *intake) handle(borrowed []byte) bool {
	var ticket Ticket
	if len(borrowed) > 0 && protocol.FrameKind(borrowed[0]) == protocol.KindSubmit {
		ticket = in.server.backend.Receive()
	}
	frame, err := protocol.DecodeClientFrame(bytes.Clone(borrowed))
	switch frame := frame.(type) {
	case *protocol.Submit:
		return in.submit(ticket, frame)
	case *protocol.Watch:
		in.watch(frame.IDs)
	case *protocol.Follow:
		in.box.post(mail{follow: frame})
	default:
		if ticket != nil {
			ticket.Done(Submission{Source: in.source})
		}
		refusal := coded(err)
		in.server.metrics.countRefusals([]protocol.Refusal{{Code: refusal.Code}})
		in.box.post(mail{errors: []*protocol.Error{refusal}})
	}
	return true
}
