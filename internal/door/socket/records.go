package socket

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync/atomic"
)

// This is the record layer of TLS 1.3 (RFC 8446, sections 4.6.3, 5 and 7) for TLS_AES_128_GCM_SHA256.
// takeover.go says when a stream uses it, and journal/own-tls-records.md why.

const (
	recordHeader = 5
	maxPlain     = 1 << 14
	maxSealed    = maxPlain + 256
	tagSize      = 16

	typeAlert, typeHandshake, typeData = 21, 22, 23
	closeNotify, badRecordMAC          = "\x01\x00", "\x02\x14"
	// A KeyUpdate ends with 1 if it asks for one in return, and otherwise with 0.
	keyUpdate = "\x18\x00\x00\x01"
	// maxIdleRecords bounds those in a row that bring no data, as crypto/tls does.
	maxIdleRecords = 16
)

var errBadRecord = errors.New("the client sent a bad TLS record")

// direction protects the records that go one way.
type direction struct {
	aead      cipher.AEAD
	next      uint64 // the sequence number
	iv, nonce [12]byte
	secret    []byte
}

func expandLabel(secret []byte, label string, size byte) ([]byte, error) {
	label = "tls13 " + label
	return hkdf.Expand(sha256.New, secret, string([]byte{0, size, byte(len(label))})+label+"\x00", int(size))
}

// setSecret begins a sequence. It fails only if the process is confined to FIPS 140.
func (d *direction) setSecret(secret []byte) error {
	key, keyErr := expandLabel(secret, "key", 16)
	iv, ivErr := expandLabel(secret, "iv", byte(len(d.iv)))
	block, err := aes.NewCipher(key)
	if err = errors.Join(keyErr, ivErr, err); err != nil {
		return err
	}
	aead, err := cipher.NewGCM(block)
	if err == nil {
		*d = direction{aead: aead, iv: [12]byte(iv), secret: secret}
	}
	return err
}

func (d *direction) update() error {
	secret, err := expandLabel(d.secret, "traffic upd", sha256.Size)
	if err != nil {
		return err
	}
	return d.setSecret(secret)
}

// takeNonce uses up a sequence number. No connection lives for 2^64 records.
func (d *direction) takeNonce() []byte {
	d.nonce = d.iv
	binary.BigEndian.PutUint64(d.nonce[4:], binary.BigEndian.Uint64(d.iv[4:])^d.next)
	d.next++
	return d.nonce[:]
}

// seal appends a record.
func (d *direction) seal(b []byte, kind byte, content []byte) []byte {
	size := len(content) + 1 + tagSize
	b = binary.BigEndian.AppendUint16(append(slices.Grow(b, recordHeader+size), typeData, 3, 3), uint16(size))
	inner := append(append(b[len(b):], content...), kind)
	d.aead.Seal(inner[:0], d.takeNonce(), inner, b[len(b)-recordHeader:])
	return b[:len(b)+size]
}

// open puts a whole record's content in room. After an error the direction is useless.
func (d *direction) open(room, record []byte) (kind byte, content []byte, err error) {
	inner, err := d.aead.Open(room[:0], d.takeNonce(), record[recordHeader:], record[:recordHeader])
	if err != nil || len(inner) > maxPlain+1 {
		return 0, nil, errBadRecord
	}
	for last := len(inner) - 1; last >= 0; last-- { // past the padding
		if inner[last] != 0 {
			return inner[last], inner[:last], nil
		}
	}
	return 0, nil, errBadRecord
}

// recordSize returns the length of the record that begins b, or that of a header if b is shorter.
func recordSize(b []byte) int {
	if len(b) < recordHeader {
		return recordHeader
	}
	return recordHeader + int(binary.BigEndian.Uint16(b[3:]))
}

// records is a stream's TLS, once crypto/tls has left it. The zero value is not in use.
type records struct {
	// These belong to the loop.
	in      direction
	partial []byte // the start of a record
	idle    int

	// out belongs to the stream's one writer.
	out        direction
	owesUpdate atomic.Bool
	inUse      bool
}

// read takes bytes from the wire up to the end of a record, and returns any data in that, which it puts in room.
func (r *records) read(wire, room []byte, s *scratch) (data, rest []byte, err error) {
	var record []byte
	if size := recordSize(wire); r.partial == nil && size <= len(wire) {
		record, rest = wire[:size], wire[size:]
	} else {
		taken := min(recordSize(r.partial)-len(r.partial), len(wire))
		r.partial, rest = s.extend(r.partial, wire[:taken], recordHeader+maxSealed), wire[taken:]
		record = r.partial
	}
	if size := recordSize(record); record[0] != typeData || size > recordHeader+maxSealed {
		return nil, nil, errBadRecord
	} else if len(record) < size {
		return nil, rest, nil
	}
	kind, content, err := r.in.open(room, record)
	s.keep(r.partial)
	r.partial = nil
	switch r.idle++; {
	case err != nil:
		return nil, nil, err
	case kind == typeData && len(content) > 0:
		r.idle = 0
		return content, rest, nil
	case r.idle > maxIdleRecords:
		return nil, nil, errUndigested
	case kind == typeData:
		return nil, rest, nil
	case kind == typeAlert:
		return nil, nil, io.EOF
	case kind == typeHandshake && string(content) == keyUpdate+"\x01":
		r.owesUpdate.Store(true)
		return nil, rest, r.in.update()
	case kind == typeHandshake && string(content) == keyUpdate+"\x00":
		return nil, rest, r.in.update()
	}
	return nil, nil, errBadRecord
}

// write appends the records that carry data.
func (r *records) write(b, data []byte) ([]byte, error) {
	if r.owesUpdate.Load() {
		r.owesUpdate.Store(false)
		b = r.out.seal(b, typeHandshake, []byte(keyUpdate+"\x00"))
		if err := r.out.update(); err != nil {
			return nil, err
		}
	}
	for part := range slices.Chunk(data, maxPlain) {
		b = r.out.seal(b, typeData, part)
	}
	return b, nil
}
