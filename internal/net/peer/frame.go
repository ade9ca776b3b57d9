package peer

import (
	"encoding/binary"
	"fmt"
	"time"
)

// A frame is a kind byte, a 4-byte length and that many bytes.
const (
	kindMessage  byte = iota
	kindPing          // a number: the time of sending
	kindPong          // the ping's number, plus the time for which the answer was held
	kindOriginal      // a message that is counted, so that a copy can name it
	kindCopy          // the number of an original on the other route, and its bytes

	headerSize = 5
	numberSize = 8
	// frameCost is charged against the queue for each frame, so that empty
	// messages cannot grow it without bound.
	frameCost = 48
	// recordSize is the most that one TLS record carries.
	recordSize = 16 << 10
)

type frame struct {
	kind   byte
	number uint64 // of a ping or a pong, less the time at which it is written
	body   []byte
}

// answerTo returns the number of the pong for a ping that was heard at the given time.
func answerTo(ping uint64, heard time.Duration) uint64 { return ping - uint64(heard) }

func hasNumber(kind byte) bool { return kind != kindMessage && kind != kindOriginal }

// rank is a frame's place among those that leave together.
func (f frame) rank() int {
	if f.kind == kindCopy {
		return 1
	}
	return 0
}

func (f frame) cost() int64 { return int64(len(f.body) + frameCost) }

// appendHead appends all but the body.
func (f frame) appendHead(b []byte, now time.Duration) []byte {
	b = append(b, f.kind)
	if !hasNumber(f.kind) {
		return binary.BigEndian.AppendUint32(b, uint32(len(f.body)))
	}
	if f.kind != kindCopy {
		f.number += uint64(now)
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, uint32(numberSize+len(f.body))), f.number)
}

func parseHeader(header [headerSize]byte, limit int) (kind byte, size int, err error) {
	kind, length := header[0], int64(binary.BigEndian.Uint32(header[1:]))
	switch {
	case kind > kindCopy:
		return 0, 0, fmt.Errorf("unknown frame kind %d", kind)
	case !hasNumber(kind) && length > int64(limit):
		return 0, 0, fmt.Errorf("message of %d bytes is over the limit of %d", length, limit)
	case kind == kindCopy && (length < numberSize || length > int64(numberSize+min(MaxCopied, limit))):
		return 0, 0, fmt.Errorf("copy of %d bytes, want %d to %d", length, numberSize, numberSize+min(MaxCopied, limit))
	case (kind == kindPing || kind == kindPong) && length != numberSize:
		return 0, 0, fmt.Errorf("heartbeat of %d bytes, want %d", length, numberSize)
	}
	return kind, int(length), nil
}
