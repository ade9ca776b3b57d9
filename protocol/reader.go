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
	data []byte
	at   int // not a shorter slice: storing a pointer costs much while the collector runs
	err  error
}

// NewReader returns a Reader of b.
func NewReader(b []byte) *Reader { return &Reader{data: b} }

// Fail records err, unless an earlier failure is recorded.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.data, r.at, r.err = nil, 0, err
	}
}

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// Finish returns the first failure, or an error if bytes are left.
func (r *Reader) Finish() error {
	if r.Len() > 0 {
		r.Fail(fmt.Errorf("%d bytes are left over", r.Len()))
	}
	return r.err
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) - r.at }

// Bytes returns the next n bytes without copying them, or nil on failure.
func (r *Reader) Bytes(n int) []byte {
	if n < 0 || n > r.Len() {
		r.Fail(errShort)
		return nil
	}
	r.at += n
	return r.data[r.at-n : r.at : r.at]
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

// Uvarint reads what binary.AppendUvarint wrote.
func (r *Reader) Uvarint() (value uint64) {
	for i, b := range r.data[r.at:] {
		if i == binary.MaxVarintLen64 {
			r.Fail(errors.New("a number is longer than 64 bits"))
			return 0
		}
		if value |= uint64(b&0x7f) << (7 * i); b < 0x80 {
			r.at += i + 1
			return value
		}
	}
	r.Fail(errShort)
	return 0
}

// Varint reads what binary.AppendVarint wrote.
func (r *Reader) Varint() int64 {
	v := r.Uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// Hash reads 32 bytes.
func (r *Reader) Hash() Hash { return Hash(r.fixed(len(Hash{}))) }

// Signature reads 64 bytes.
func (r *Reader) Signature() Signature { return Signature(r.fixed(len(Signature{}))) }

// Tx reads one transaction without copying it. It checks only the framing.
func (r *Reader) Tx() Tx {
	tx, _, err := CutTx(r.data[r.at:])
	if r.at += len(tx); err != nil {
		r.Fail(err)
	}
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
	case count*uint64(itemSize) > uint64(r.Len()):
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
