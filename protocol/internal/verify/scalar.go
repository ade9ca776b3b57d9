package verify

import (
	"encoding/binary"
	"math/bits"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// weightBits is two short of 128, so that a weight in signed digits fits 128 bits.
const weightBits = 126

// total is a sum of products that is reduced once, at the end. A product is below
// 2^384, and there are at most maxWaiting of them, so it cannot overflow.
type total [7]uint64

// addProduct adds z times x.
func (t *total) addProduct(z *[16]byte, x *[32]byte) {
	for i := range 2 {
		factor, carry := binary.LittleEndian.Uint64(z[8*i:]), uint64(0)
		for j := range 4 {
			// A product of two words, plus two words, fits two words.
			high, low := bits.Mul64(factor, binary.LittleEndian.Uint64(x[8*j:]))
			low, over := bits.Add64(low, carry, 0)
			high += over
			t[i+j], over = bits.Add64(t[i+j], low, 0)
			carry = high + over
		}
		for j := i + 4; j < len(t); j++ {
			t[j], carry = bits.Add64(t[j], carry, 0)
		}
	}
}

func (t *total) reduce() [32]byte {
	var wide [64]byte
	for i, word := range t {
		binary.LittleEndian.PutUint64(wide[8*i:], word)
	}
	return reduce(&wide)
}

// L is 2^252 + c, and these are the two words of c.
const c0, c1 = 0x5812631a5cf5d3ed, 0x14def9dea2f79cd6

// reduce returns wide mod L, by long division in steps of 56 bits. The library's
// reduction, which runs in constant time, would be a sixth of a batch's cost.
func reduce(wide *[64]byte) (out [32]byte) {
	at := func(i int) uint64 { return binary.LittleEndian.Uint64(wide[i:]) }
	r0, r1, r2, r3 := at(35), at(43), at(51), at(56)>>24 // the remainder, always below L
	for i := 28; i >= 0; i -= 7 {
		// Bring down seven bytes, and split the result as q*2^252 + r. So q is at most 2^56.
		q := r3 >> 4
		r0, r1, r2, r3 = r0<<56|at(i)&(1<<56-1), r1<<56|r0>>8, r2<<56|r1>>8, (r3<<56|r2>>8)&(1<<60-1)
		// Taking away qL leaves r - qc, which lies between -2^182 and 2^252.
		high0, low0 := bits.Mul64(q, c0)
		high1, low1 := bits.Mul64(q, c1)
		low1, carry := bits.Add64(low1, high0, 0)
		high1 += carry
		r0, carry = bits.Sub64(r0, low0, 0)
		r1, carry = bits.Sub64(r1, low1, carry)
		r2, carry = bits.Sub64(r2, high1, carry)
		r3, carry = bits.Sub64(r3, 0, carry)
		if carry != 0 { // negative, so add L
			r0, carry = bits.Add64(r0, c0, 0)
			r1, carry = bits.Add64(r1, c1, carry)
			r2, carry = bits.Add64(r2, 0, carry)
			r3 += 1<<60 + carry
		}
	}
	binary.LittleEndian.PutUint64(out[0:], r0)
	binary.LittleEndian.PutUint64(out[8:], r1)
	binary.LittleEndian.PutUint64(out[16:], r2)
	binary.LittleEndian.PutUint64(out[24:], r3)
	return out
}

// The library's calls below fail only on a slice of the wrong length.

// negate returns -x mod L.
func negate(x [32]byte) (out [32]byte) {
	s := scalarOf(&x)
	_ = s.Neg(&s).ToBytes(out[:])
	return out
}

// scalarOf takes an x below L.
func scalarOf(x *[32]byte) (s scalar.Scalar) {
	_, _ = s.SetBits(x[:])
	return s
}
