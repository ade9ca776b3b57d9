package verify

import (
	"encoding/binary"
	"math/bits"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// weightBits is two short of 128, so that a weight in signed digits fits 128 bits.
const weightBits = 126

// total is a sum of products that is reduced once, at the end. A product is below
// 2^384, and there are at most maxWaiting of them, so it is below 2^396.
type total [7]uint64

// addProduct adds z times x.
func (t *total) addProduct(z *[16]byte, x *[32]byte) {
	a0, a1, a2, a3, a4 := multiple(binary.LittleEndian.Uint64(z[:]), x)
	b1, b2, b3, b4, b5 := multiple(binary.LittleEndian.Uint64(z[8:]), x)
	a1, carry := bits.Add64(a1, b1, 0)
	a2, carry = bits.Add64(a2, b2, carry)
	a3, carry = bits.Add64(a3, b3, carry)
	a4, carry = bits.Add64(a4, b4, carry)
	b5, _ = bits.Add64(b5, 0, carry)
	t[0], carry = bits.Add64(t[0], a0, 0)
	t[1], carry = bits.Add64(t[1], a1, carry)
	t[2], carry = bits.Add64(t[2], a2, carry)
	t[3], carry = bits.Add64(t[3], a3, carry)
	t[4], carry = bits.Add64(t[4], a4, carry)
	t[5], carry = bits.Add64(t[5], b5, carry)
	t[6], _ = bits.Add64(t[6], 0, carry)
}

func multiple(factor uint64, x *[32]byte) (w0, w1, w2, w3, w4 uint64) {
	high0, w0 := bits.Mul64(factor, binary.LittleEndian.Uint64(x[0:]))
	high1, w1 := bits.Mul64(factor, binary.LittleEndian.Uint64(x[8:]))
	high2, w2 := bits.Mul64(factor, binary.LittleEndian.Uint64(x[16:]))
	w4, w3 = bits.Mul64(factor, binary.LittleEndian.Uint64(x[24:]))
	w1, carry := bits.Add64(w1, high0, 0)
	w2, carry = bits.Add64(w2, high1, carry)
	w3, carry = bits.Add64(w3, high2, carry)
	w4, _ = bits.Add64(w4, 0, carry)
	return w0, w1, w2, w3, w4
}

func (t *total) reduce() [32]byte {
	var wide [64]byte
	for i, word := range t {
		binary.LittleEndian.PutUint64(wide[8*i:], word)
	}
	return remainder(&wide, 3)
}

// L is 2^252 + c, and these are the two words of c.
const c0, c1 = 0x5812631a5cf5d3ed, 0x14def9dea2f79cd6

// reduce returns wide mod L. The library's reduction, which runs in constant time, would be a sixth of a batch's cost.
func reduce(wide *[64]byte) [32]byte { return remainder(wide, 5) }

// remainder is long division, in steps of 56 bits, of a number below 2^(232+56*steps).
func remainder(wide *[64]byte, steps int) (out [32]byte) {
	at := func(i int) uint64 { return binary.LittleEndian.Uint64(wide[i:]) }
	top := 7 * steps
	r0, r1, r2, r3 := at(top), at(top+8), at(top+16), at(top+21)>>24 // the remainder, always below L
	for i := top - 7; i >= 0; i -= 7 {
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
