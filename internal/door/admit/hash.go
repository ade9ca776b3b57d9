package admit

import (
	"encoding/binary"
	"math/bits"
)

// hasher spreads keys and references over the tables. It is secret, so that nobody
// can aim at a victim's cells. Unlike maphash, a simulation can seed it.
type hasher [4]uint64

func (h *hasher) hash(name *[32]byte) uint64 {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(name[8*i:]) ^ h[i] }
	return fold(fold(word(0), word(1))^h[2], fold(word(2), word(3))^h[0])
}

func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}
