package wal

import (
	"errors"
	"io"
)

const scanBufferBytes = 256 << 10

// malformed is bytes that were read but make no record.
type malformed struct{ error }

func isDamage(err error) bool {
	_, bad := errors.AsType[malformed](err)
	return bad || errors.Is(err, ErrDamaged)
}

// cursor parses the records of one file.
type cursor struct {
	read        func(p []byte, at Loc) error
	base, limit Loc
	salt        uint32
	readAhead   Loc
	buffer      []byte
	bufferAt    Loc
}

func newCursor(read func([]byte, Loc) error, base, limit, readAhead Loc) (*cursor, error) {
	c := &cursor{read: read, base: base, limit: limit}
	b, err := c.peek(base, fileHeaderBytes)
	if err != nil {
		return nil, err
	}
	c.readAhead = readAhead
	if c.salt, err = decodeFileHeader(b, base); err != nil && !errors.Is(err, errVersion) {
		err = malformed{err}
	}
	return c, err
}

// peek returns bytes that are valid until the next call.
func (c *cursor) peek(at, length Loc) ([]byte, error) {
	if at+length > c.limit {
		return nil, malformed{io.ErrUnexpectedEOF}
	}
	if at < c.bufferAt || at+length > c.bufferAt+Loc(len(c.buffer)) {
		size := min(max(length, c.readAhead), c.limit-at)
		if Loc(cap(c.buffer)) < size {
			c.buffer = make([]byte, size)
		}
		c.buffer, c.bufferAt = c.buffer[:size], at
		if err := c.read(c.buffer, at); err != nil {
			c.buffer = c.buffer[:0]
			if size == length || !isDamage(err) {
				return nil, err
			}
			// The damage may lie beyond the bytes asked for.
			c.readAhead /= 2
			return c.peek(at, length)
		}
	}
	return c.buffer[at-c.bufferAt:][:length], nil
}

func (c *cursor) header(at Loc) (header, error) {
	b, err := c.peek(at, headerBytes)
	if err != nil {
		return header{}, err
	}
	h, ok := decodeHeader(b, at, c.salt)
	if !ok {
		return header{}, malformed{errChecksum}
	}
	if at+h.size() > c.limit {
		return header{}, malformed{io.ErrUnexpectedEOF}
	}
	return h, nil
}

// record reads the record whose header is at the given address.
func (c *cursor) record(at Loc) (Record, header, error) { return c.recordIn(nil, at) }

// recordIn is record, and puts the data in room if it fits.
func (c *cursor) recordIn(room []byte, at Loc) (Record, header, error) {
	h, err := c.header(at)
	if err != nil {
		return Record{}, h, err
	}
	size := int(h.size() - headerBytes)
	if len(room) < size {
		room = make([]byte, size)
	}
	record := Record{Kind: h.kind, Loc: at + headerBytes, Data: room[:size]}
	buffered := copy(record.Data, c.buffer[record.Loc-c.bufferAt:])
	if rest := record.Data[buffered:]; len(rest) > 0 {
		if err := c.read(rest, record.Loc+Loc(buffered)); err != nil {
			return Record{}, h, err
		}
	}
	padding := record.Data[h.length:]
	if record.Data = record.Data[:h.length]; checksum(record.Data) != h.sum || len(padding) > 0 && padding[0] != 0 {
		return Record{}, h, malformed{errChecksum}
	}
	return record, h, nil
}

// start returns the address of the first header to read, given the address of
// a payload or of a header.
func (c *cursor) start(from Loc) (Loc, error) {
	first := c.base + fileHeaderBytes
	if from < first+headerBytes {
		return first, nil
	}
	_, err := c.header(from - headerBytes)
	if isDamage(err) {
		return from, nil
	}
	return from - headerBytes, err
}

// search returns the address of the next intact header, or the limit.
func (c *cursor) search(from Loc) (Loc, error) {
	for at := from; ; at++ {
		b, err := c.peek(at, headerBytes)
		if isDamage(err) {
			return c.limit, nil
		} else if err != nil {
			return 0, err
		}
		if h, ok := decodeHeader(b, at, c.salt); ok && at+h.size() <= c.limit {
			return at, nil
		}
		if [headerBytes]byte(b) == [headerBytes]byte{} {
			at += headerBytes - 5 // In a hole. A header's fifth byte, its kind, is never zero.
		}
	}
}
