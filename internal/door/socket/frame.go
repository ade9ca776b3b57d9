package socket

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strings"

	"github.com/gobwas/ws"
)

// Code says why a stream is closed.
type Code uint16

// Codes of RFC 6455, and of its registry.
const (
	Normal          Code = 1000
	GoingAway       Code = 1001
	ProtocolError   Code = 1002
	InvalidPayload  Code = 1007
	PolicyViolation Code = 1008
	TooBig          Code = 1009
	InternalError   Code = 1011
	TryLater        Code = 1013
	lastCode        Code = 1014
)

// violation is a fault in a client's framing.
type violation struct {
	code Code
	error
}

// parser turns a client's bytes into messages, however they are cut up.
type parser struct {
	left       int    // bytes to come of the data frame in hand
	stub       []byte // the start of a header, or of a control frame
	message    []byte // the start of a message
	mask       [4]byte
	offset     int       // in the data frame in hand
	kind       ws.OpCode // of the message in hand
	fragmented bool      // the message has another frame to come
}

// scratch spares a parser allocations. It is shared by those of a loop.
type scratch struct {
	reader bytes.Reader
	header [ws.MaxHeaderSize]byte
	spare  [bits.UintSize][]byte // one of each power of two
}

// room returns an empty slice that holds at least size bytes, which must not be zero.
func (s *scratch) room(size int) []byte {
	power := bits.Len(uint(size - 1))
	room := s.spare[power]
	if s.spare[power] = nil; room == nil {
		room = make([]byte, 0, 1<<power)
	}
	return room
}

// keep takes back what room gave. Its bytes stay as they are until the next call of room.
func (s *scratch) keep(room []byte) {
	if room != nil {
		s.spare[bits.Len(uint(cap(room)-1))] = room[:0]
	}
}

// maxControlFrame is the size of the longest control frame, with the longest header.
const maxControlFrame = ws.MaxHeaderSize + ws.MaxControlFramePayloadSize

func (p *parser) unfinished() bool { return p.left > 0 || p.fragmented || len(p.stub) > 0 }

// next takes bytes from data, which it may change, and returns the rest. If they
// complete a message or a control frame it returns that too, and otherwise OpContinuation.
// The payload is valid until s is next used.
func (p *parser) next(data []byte, limit int, s *scratch) (op ws.OpCode, payload, rest []byte, fault *violation) {
	if p.left > 0 {
		return p.nextData(data, limit, s)
	}
	start, held := data, len(p.stub)
	if held > 0 {
		start = append(p.stub, data[:min(len(data), maxControlFrame)]...) //nolint:gocritic // The stub is given up.
		p.stub = nil
	}
	s.reader.Reset(start)
	header, err := ws.ReadHeaderBuffer(&s.reader, s.header[:])
	size := len(start) - s.reader.Len()
	s.reader.Reset(nil)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		p.stub = bytes.Clone(start)
		return ws.OpContinuation, nil, nil, nil
	}
	if fault := p.check(header, err, limit); fault != nil {
		return ws.OpContinuation, nil, nil, fault
	}
	if !header.OpCode.IsControl() {
		if !p.fragmented {
			p.kind = header.OpCode
		}
		p.left, p.mask, p.offset, p.fragmented = int(header.Length), header.Mask, 0, !header.Fin
		return p.nextData(data[size-held:], limit, s)
	}
	end := size + int(header.Length)
	if end > len(start) {
		p.stub = bytes.Clone(start)
		return ws.OpContinuation, nil, nil, nil
	}
	ws.Cipher(start[size:end], header.Mask, 0)
	return header.OpCode, start[size:end], data[end-held:], nil
}

func (p *parser) check(header ws.Header, err error, limit int) *violation {
	state := ws.StateServerSide
	if p.fragmented {
		state |= ws.StateFragmented
	}
	if err == nil {
		err = ws.CheckHeader(header, state)
	}
	switch {
	case err != nil:
		return &violation{ProtocolError, err}
	case !header.OpCode.IsControl() && header.Length > int64(limit-len(p.message)):
		return &violation{TooBig, fmt.Errorf("%w: the limit is %d bytes", ErrTooLarge, limit)}
	}
	return nil
}

func (p *parser) nextData(data []byte, limit int, s *scratch) (op ws.OpCode, payload, rest []byte, fault *violation) {
	n := min(p.left, len(data))
	payload, rest = data[:n:n], data[n:]
	ws.Cipher(payload, p.mask, p.offset)
	p.left, p.offset = p.left-n, p.offset+n
	if p.message == nil && !p.unfinished() {
		return p.kind, payload, rest, nil
	}
	// Room follows the bytes that have come, not those that are promised.
	if need := len(p.message) + n; need > cap(p.message) {
		if !p.fragmented {
			limit = need + p.left
		}
		larger := append(s.room(min(2*need, limit)), p.message...)
		s.keep(p.message)
		p.message = larger
	}
	p.message = append(p.message, payload...)
	if p.unfinished() {
		return ws.OpContinuation, nil, rest, nil
	}
	s.keep(p.message)
	payload, p.message = slices.Clip(p.message), nil
	return p.kind, payload, rest, nil
}

// checkClose judges the payload of a close frame.
func checkClose(payload []byte) *violation {
	if len(payload) == 0 {
		return nil
	}
	code, reason := ws.ParseCloseFrameData(payload)
	if Code(code) > InternalError && Code(code) <= lastCode {
		code = ws.StatusNormalClosure // registered since the RFC, and unknown to the library
	}
	err := ws.CheckCloseFrameData(code, reason)
	if err == nil && code > ws.StatusRangePrivate.Max {
		err = ws.ErrProtocolStatusCodeUnknown
	}
	switch {
	case errors.Is(err, ws.ErrProtocolInvalidUTF8):
		return &violation{InvalidPayload, err}
	case err != nil:
		return &violation{ProtocolError, err}
	}
	return nil
}

// closePayload cuts a reason that is too long.
func closePayload(code Code, reason string) []byte {
	reason = strings.ToValidUTF8(reason[:min(len(reason), ws.MaxControlFramePayloadSize-2)], "")
	return append(binary.BigEndian.AppendUint16(nil, uint16(code)), reason...)
}

func putHeader(b *buffer, op ws.OpCode, length int) {
	_ = ws.WriteHeaderBuffer(b, ws.Header{Fin: true, OpCode: op, Length: int64(length)}, b.header[:]) // a buffer takes all
}
