package verify

import (
	"encoding/binary"
	"math/bits"
)

// digits is a scalar in signed digits of some width from 2 to 8 bits. Each lies in
// [-half, half), where half is 2^(width-1), and is stored plus half. So the bytes
// are just the scalar plus a number that has half in every place.
//
// That number is under 2/3 of 2^m in its lowest m bits, if the width divides m. So a
// scalar below 2^(m-2) carries nothing out of them, and its higher digits are zero.
type digits [48]byte

// halves holds, by width, the number that has half in every place.
var halves = func() (halves [9][5]uint64) {
	for width := 2; width <= 8; width++ {
		for at := width - 1; at < 5*64; at += width {
			halves[width][at/64] |= 1 << (at % 64)
		}
	}
	return halves
}()

func (d *digits) set(scalar *[32]byte, width int) {
	var word, carry uint64
	for i := range 4 {
		word, carry = bits.Add64(binary.LittleEndian.Uint64(scalar[8*i:]), halves[width][i], carry)
		binary.LittleEndian.PutUint64(d[8*i:], word)
	}
	binary.LittleEndian.PutUint64(d[32:], halves[width][4]+carry)
}

// eight returns digits 8g to 8g+7, with one in each byte: their sizes, and 1 for each that is negative.
func (d *digits) eight(g, width int) (sizes, negative uint64) {
	const ones = 0x0101010101010101
	stored := binary.LittleEndian.Uint64(d[g*width:])
	if width < 8 {
		packed := stored
		stored = 0
		for lane := range 8 {
			stored |= packed >> (lane * width) & (1<<width - 1) << (8 * lane)
		}
	}
	top := uint(width-1) & 7
	below := uint64(ones)<<top - ones // half-1 in each byte
	negative = ^stored >> top & ones
	return (stored^negative*0xff)&below + negative, negative
}

// groups returns how many groups of eight digits hold a scalar below 2^size.
func groups(size, width int) int { return (size + 2 + 8*width - 1) / (8 * width) }
