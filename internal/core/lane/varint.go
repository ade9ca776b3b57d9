package lane

import (
	"encoding/binary"
	"math/bits"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// The gaps between stamps have lengths that no processor predicts, and every lane has one for each
// unit. So the usual ones are read and written with no branch. The bytes are those of encoding/binary.

func appendUvarint(b []byte, value uint64) []byte {
	if value >= 1<<28 {
		return binary.AppendUvarint(b, value)
	}
	v, more := uint32(value), uint(bits.Len64(value|1)-1)/7
	word := v&0x7f | v<<1&0x7f00 | v<<2&0x7f0000 | v<<3&0x7f000000 | 0x808080&(1<<(8*more&31)-1)
	return binary.LittleEndian.AppendUint32(b, word)[:len(b)+int(more)+1]
}

func appendVarint(b []byte, value int64) []byte {
	return appendUvarint(b, uint64(value<<1^value>>63))
}

// readUsual reads entries for as long as each has one unit, its short name, and a gap of up
// to two bytes. It takes the least stamp of the first, and returns that of the next and their number.
func readUsual(r *protocol.Reader, reports []Report, keys []pool.Key, next uint64) (uint64, int) {
	ahead := *r
	next, count, bytes := readUsualIn(ahead.Bytes(ahead.Len()), reports, keys, next)
	r.Bytes(bytes)
	return next, count
}

func readUsualIn(b []byte, reports []Report, keys []pool.Key, next uint64) (_ uint64, count, bytes int) {
	rest, keys := b, keys[:len(reports)]
	for ; count < len(reports) && len(rest) >= 8; count++ {
		word := binary.LittleEndian.Uint64(rest)
		if word&1 == 0 || word&0x8080 == 0x8080 {
			break
		}
		long := word >> 7 & 1
		next += word>>1&0x3f + word>>2&0x1fc0&-long
		short := word >> 8
		if long != 0 {
			short >>= 8
		}
		reports[count].Stamp, keys[count] = protocol.Stamp(next), pool.SingleKey(bits.ReverseBytes64(short)>>24)
		next, rest = next+1, rest[long+1+pool.ShortSize:]
	}
	return next, count, len(b) - len(rest)
}
