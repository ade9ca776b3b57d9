package verify

import (
	"encoding/binary"
	"encoding/hex"
)

const limbMask = 1<<51 - 1

// limbs is a number modulo p = 2^255-19: the sum of limb i times 2^(51i).
type limbs [5]uint64

// field8 is eight such numbers, limb by limb. Every limb that Go code sees is below
// 2^52, which is all that the multiplier reads. arithmetic_amd64.s argues the bounds.
type field8 [5][8]uint64

// These work on len(out) values, which must be at least one. The inputs must be as
// long, and out may be one of them.

func mul(out, a, b []field8) {
	if hasIFMA {
		mulIFMA(out, a, b)
	} else {
		mulAVX2(out, a, b)
	}
}

func add(out, a, b []field8) {
	if hasIFMA {
		addIFMA(out, a, b)
	} else {
		addAVX2(out, a, b)
	}
}

func sub(out, a, b []field8) {
	if hasIFMA {
		subIFMA(out, a, b)
	} else {
		subAVX2(out, a, b)
	}
}

// square squares a the given number of times, which must be at least one.
func square(out, a []field8, times int) {
	switch {
	case !hasIFMA:
		squareAVX2(out, a, times)
	case times == 1: // too short a chain to pay for its own limbs
		mulIFMA(out, a, a)
	default:
		squareIFMA(out, a, times)
	}
}

// normalize gives the one form whose limbs are below 2^51 and whose value is below p.
func normalize(out, a []field8) {
	if hasIFMA {
		normalizeIFMA(out, a)
	} else {
		normalizeAVX2(out, a)
	}
}

func (f *field8) set(lane int, l limbs) {
	f[0][lane], f[1][lane], f[2][lane], f[3][lane], f[4][lane] = l[0], l[1], l[2], l[3], l[4]
}

func (f *field8) get(lane int) limbs {
	return limbs{f[0][lane], f[1][lane], f[2][lane], f[3][lane], f[4][lane]}
}

// isZero needs f normalized.
func (f *field8) isZero(lane int) bool {
	return f[0][lane]|f[1][lane]|f[2][lane]|f[3][lane]|f[4][lane] == 0
}

// choose copies the lanes of other whose bits are set in which.
func choose(f, other *field8, which uint8) {
	if hasIFMA {
		chooseIFMA(f, other, which)
	} else {
		chooseAVX2(f, other, which)
	}
}

// limbsOf reads 255 bits, and ignores the top one.
func limbsOf(b *[32]byte) limbs {
	at := func(i int) uint64 { return binary.LittleEndian.Uint64(b[i:]) }
	return limbs{at(0) & limbMask, at(6) >> 3 & limbMask, at(12) >> 6 & limbMask, at(19) >> 1 & limbMask, at(24) >> 12 & limbMask}
}

// wide is enough independent work to hide the multiplier's latency.
type wide [8]field8

// constant puts a number, given in little-endian hex, in every lane.
func constant(text string) *wide {
	var b [32]byte
	if _, err := hex.Decode(b[:], []byte(text)); err != nil {
		panic(err)
	}
	w := new(wide)
	for i := range 8 * len(w) {
		w[i/8].set(i%8, limbsOf(&b))
	}
	return w
}

var (
	zero   = constant("00")
	one    = constant("01")
	curveD = constant("a3785913ca4deb75abd841414d0a700098e879777940c78c73fe6f2bee6c0352")
	twoD   = constant("59f1b226949bd6eb56b183829a14e00030d1f3eef2808e19e7fcdf56dcd90624")
	sqrtM1 = constant("b0a00e4a271beec478e42fad0618432fa7d7fb3d99004d2b0bdfc14f8024832b")
)

// power sets out to a^((p-5)/8), which is a^(2^252-3). The three must not overlap.
func power(out, a, scratch []field8) {
	copy(out, a)
	ones := 1 // out is a^(2^ones-1), and ones grows to 250 bit by bit
	for bit := 6; bit >= 0; bit-- {
		square(scratch, out, ones)
		mul(out, out, scratch)
		if ones *= 2; 250>>bit&1 == 1 {
			square(out, out, 1)
			mul(out, out, a)
			ones++
		}
	}
	square(out, out, 2)
	mul(out, out, a)
}
