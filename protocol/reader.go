package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
)

var errShort = errors.New("the input ends too soon")

// Reader decodes big-endian fields from untrusted bytes. After its first failure
// every read returns zero, so a decoder needs to check only Finish.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a Reader of b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Fail records err, unless an earlier failure is recorded.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.rest, r.err = nil, err
	}
}

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// Finish returns the first failure, or an error if bytes are left.
func (r *Reader) Finish() error {
	if len(r.rest) > 0 {
		r.Fail(fmt.Errorf("%d bytes are left over", len(r.rest)))
	}
	return r.err
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Bytes returns the next n bytes without copying them, or nil on failure.
func (r *Reader) Bytes(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail(errShort)
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

var zeros [len(Signature{})]byte

func (r *Reader) fixed(n int) []byte {
	if b := r.Bytes(n); b != nil {
		return b
	}
	return zeros[:n]
}

// Uint8 reads one byte.
func (r *Reader) Uint8() uint8 { return r.fixed(1)[0] }

// Flag reads a byte that must be 0 or 1.
func (r *Reader) Flag() bool {
	flag := r.Uint8()
	if flag > 1 {
		r.Fail(errors.New("a flag is neither 0 nor 1"))
	}
	return flag == 1
}

// AppendFlag appends what Reader.Flag reads.
func AppendFlag(b []byte, flag bool) []byte {
	if flag {
		return append(b, 1)
	}
	return append(b, 0)
}

// Uint16 reads two bytes.
func (r *Reader) Uint16() uint16 { return binary.BigEndian.Uint16(r.fixed(2)) }

// Uint32 reads four bytes.
func (r *Reader) Uint32() uint32 { return binary.BigEndian.Uint32(r.fixed(4)) }

// Uint64 reads eight bytes.
func (r *Reader) Uint64() uint64 { return binary.BigEndian.Uint64(r.fixed(8)) }

// Hash reads 32 bytes.
func (r *Reader) Hash() Hash { return Hash(r.fixed(len(Hash{}))) }

// Signature reads 64 bytes.
func (r *Reader) Signature() Signature { return Signature(r.fixed(len(Signature{}))) }

// Tx reads one transaction without copying it. It checks only the framing.
func (r *Reader) Tx() Tx {
	tx, rest, err := CutTx(r.rest)
	if err != nil {
		r.Fail(err)
	}
	r.rest = rest
	return tx
}

// Count reads the four-byte length of a list and checks it with Fit.
func (r *Reader) Count(itemSize, limit int) int { return r.Fit(uint64(r.Uint32()), itemSize, limit) }

// Fit returns count if it is at most limit and that many items of at least
// itemSize bytes can follow, so that it is safe to allocate for. Otherwise it
// fails and returns zero.
func (r *Reader) Fit(count uint64, itemSize, limit int) int {
	switch {
	case count > uint64(limit):
		r.Fail(Errorf(CodeTooLarge, "a list has %d items and the limit is %d", count, limit))
	case count*uint64(itemSize) > uint64(len(r.rest)):
		r.Fail(errShort)
	default:
		return int(count)
	}
	return 0
}

// decode reads one value that fills b. Its errors are *Error.
func decode[T any](b []byte, what string, read func(*Reader) T) (T, error) {
	r := NewReader(b)
	value := read(r)
	err := r.Finish()
	if err == nil {
		return value, nil
	}
	var none T
	var coded *Error
	if errors.As(err, &coded) {
		return none, Errorf(coded.Code, "%s: %s", what, coded.Message)
	}
	return none, Errorf(CodeMalformed, "%s: %v", what, err)
}
