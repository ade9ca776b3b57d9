package verify

import (
	"crypto/sha512"
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// The library keeps its field to itself, so math/big judges the field and the formulas.

const tight = 1 << 52

func newLanes(t testing.TB) *lanes {
	if !hasLanes {
		t.Skip("this processor has no AVX2")
	}
	return &lanes{scratch: new(scratch)}
}

func (b *bySize) lanesAlone() engine { return b.many }

// A processor with IFMA would otherwise never run the other machine.
func TestAVX2GivesTheSameAnswers(t *testing.T) {
	if !hasIFMA {
		t.Skip("the other tests have shown it")
	}
	hasIFMA = false
	t.Cleanup(func() { hasIFMA = true })
	for name, test := range map[string]func(*testing.T){
		"ArithmeticHoldsAtTheBoundsOfItsLimbs":     TestArithmeticHoldsAtTheBoundsOfItsLimbs,
		"SumsHoldWhenDigitsAreAlike":               TestSumsHoldWhenDigitsAreAlike,
		"DecodingMatchesTheLibrary":                TestDecodingMatchesTheLibrary,
		"PointOperationsMatchTheLibrary":           TestPointOperationsMatchTheLibrary,
		"SumsMatchTheLibraryAtEveryWidth":          TestSumsMatchTheLibraryAtEveryWidth,
		"LanesDoNotAllocate":                       TestLanesDoNotAllocate,
		"HashesMatchTheStandardLibrary":            TestHashesMatchTheStandardLibrary,
		"RememberedKeysChangeNoVerdict":            TestRememberedKeysChangeNoVerdict,
		"KeysThatShareASlotGetTheLibrarysVerdicts": TestKeysThatShareASlotGetTheLibrarysVerdicts,
		"CraftedSignaturesGetTheLibrarysVerdicts":  TestCraftedSignaturesGetTheLibrarysVerdicts,
		"RandomBatchesGetTheLibrarysVerdicts":      TestRandomBatchesGetTheLibrarysVerdicts,
		"ErrorsThatCancelAreFound":                 TestErrorsThatCancelAreFound,
		"WeightsAreFreshAndUseEveryBit":            TestWeightsAreFreshAndUseEveryBit,
		"TheWorkIsBounded":                         TestTheWorkIsBounded,
		"ALongBatchIsCheckedInPieces":              TestALongBatchIsCheckedInPieces,
		"SignaturesOnMessagesOfEveryLength":        TestSignaturesOnMessagesOfEveryLength,
		"OneBadSignatureIsFoundInEveryPlace":       TestOneBadSignatureIsFoundInEveryPlace,
		"TheExactCheckHoldsForExtremeScalars":      TestTheExactCheckHoldsForExtremeScalars,
		"ErrorsUnderRelatedKeysDoNotCancel":        TestErrorsUnderRelatedKeysDoNotCancel,
		"VerdictsSurvivePreemptionAndMovingStacks": TestVerdictsSurvivePreemptionAndMovingStacks,
	} {
		t.Run(name, test)
	}
}

func (l limbs) value() *big.Int {
	n := new(big.Int)
	for _, limb := range slices.Backward(l[:]) {
		n.Add(n.Lsh(n, 51), new(big.Int).SetUint64(limb))
	}
	return n
}

func plus(a, b *big.Int) *big.Int  { n := new(big.Int).Add(a, b); return n.Mod(n, prime) }
func minus(a, b *big.Int) *big.Int { n := new(big.Int).Sub(a, b); return n.Mod(n, prime) }
func times(a, b *big.Int) *big.Int { n := new(big.Int).Mul(a, b); return n.Mod(n, prime) }

func expectLane(t *testing.T, what string, f *field8, lane int, want *big.Int) {
	t.Helper()
	if got := f.get(lane); slices.Max(got[:]) >= tight || minus(got.value(), want).Sign() != 0 {
		t.Fatalf("%s: lane %d is %x, not tight limbs of %x", what, lane, got, want)
	}
}

// extreme draws tight limbs, mostly at the edges. In one lane of four they are all
// just under the bound, which makes both halves of their products large.
func extreme(random *rand.Rand) (f field8) {
	edges := []uint64{0, 1, 18, 19, limbMask - 19, limbMask - 18, limbMask - 17, limbMask, limbMask + 1, tight - 38, tight - 2, tight - 1}
	for lane := range 8 {
		kind := random.IntN(4)
		for i := range f {
			edge := edges[random.IntN(len(edges))]
			f[i][lane] = []uint64{edge, edge >> 51 * (tight - 1), tight - 1 - random.Uint64N(1<<27), random.Uint64N(tight)}[kind]
		}
	}
	return f
}

func checkField(t *testing.T, a, b field8) {
	in, other, out := []field8{b, a}, []field8{a, b}, make([]field8, 10)
	mul(out[0:2], in, other)
	add(out[2:4], in, other)
	sub(out[4:6], in, other)
	square(out[6:8], in, 2)
	normalize(out[8:10], in)
	for lane := range 8 {
		for i := range in {
			x, y := in[i].get(lane).value(), other[i].get(lane).value()
			expectLane(t, "mul", &out[i], lane, times(x, y))
			expectLane(t, "add", &out[2+i], lane, plus(x, y))
			expectLane(t, "sub", &out[4+i], lane, minus(x, y))
			expectLane(t, "square", &out[6+i], lane, times(times(x, x), times(x, x)))
			if want := bytesOf(x.Mod(x, prime)); out[8+i].get(lane) != limbsOf(&want) {
				t.Fatalf("%x is normalized to %x", in[i].get(lane), out[8+i].get(lane))
			}
		}
	}
}

// checkFormulas takes any coordinates, on the curve or not, so that limbs can be extreme.
func checkFormulas(t *testing.T, c [8]field8, lane int, negative uint8) {
	p, q := point8{x: c[0], y: c[1], z: c[2], t: c[3]}, point8{x: c[4], y: c[5], z: c[6], t: c[7]}
	sum, mixedSum, twice := p, []point8{p}, p
	sum.add(&q)
	var list [8]affine
	var steps [1 + lookAhead]step
	for j := range 8 {
		list[j] = affine{yMinusX: c[4].get(j), yPlusX: c[5].get(j)}
		for i, limb := range c[6].get(j) {
			list[j].xy2d[i] = min(limb, 2*(limbMask-18))
		}
		steps[0][j], steps[1][j], steps[2][j] = uint16((lane+j)%8*2+int(negative>>j&1)), math.MaxUint16, math.MaxUint16
		// The same coordinates, in some lanes looser than any product.
		for n, f := range []*field8{&mixedSum[0].x, &mixedSum[0].y, &mixedSum[0].z} {
			for i, limb := range (limbs{limbMask - 18, limbMask, limbMask, limbMask, limbMask}) {
				f[i][j] += 534 * limb * uint64((j+lane)>>n&1)
			}
		}
	}
	addAffines(&mixedSum[0], mixedSum, list[:], steps[:1])
	mixedSum[0].tighten()
	double(&twice, 1)
	for j := range 8 {
		at := func(i, lane int) *big.Int { return c[i].get(lane).value() }
		finish := func(what string, got *point8, e, f, g, h *big.Int) {
			expectLane(t, what+" X", &got.x, j, times(e, f))
			expectLane(t, what+" Y", &got.y, j, times(g, h))
			expectLane(t, what+" Z", &got.z, j, times(f, g))
			expectLane(t, what+" T", &got.t, j, times(e, h))
		}
		x, y, z := at(0, j), at(1, j), at(2, j)
		added := func(what string, got *point8, yMinusX, yPlusX, t2d, z2 *big.Int) {
			a, b, c, d := times(minus(y, x), yMinusX), times(plus(y, x), yPlusX), times(at(3, j), t2d), times(plus(z, z), z2)
			finish(what, got, minus(b, a), minus(d, c), plus(d, c), plus(b, a))
		}
		added("addPoints", &sum, minus(at(5, j), at(4, j)), plus(at(5, j), at(4, j)), times(at(7, j), twoD[0].get(0).value()), at(6, j))
		n, from := int(negative>>j&1), (lane+j)%8
		added("addAffines", &mixedSum[0], at(4+n, from), at(5-n, from), times(list[from].xy2d.value(), big.NewInt(int64(1-2*n))), big.NewInt(1))
		g, h := minus(times(x, x), times(y, y)), plus(times(x, x), times(y, y))
		finish("double", &twice, minus(h, times(plus(x, y), plus(x, y))), plus(times(plus(z, z), z), g), g, h)
	}
}

func TestArithmeticHoldsAtTheBoundsOfItsLimbs(t *testing.T) {
	newLanes(t)
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		var c [8]field8
		for i := range c {
			c[i] = extreme(random)
		}
		checkField(t, c[0], c[1])
		checkFormulas(t, c, random.IntN(8), uint8(random.Uint32()))
	}
	var nearP, nearTwoP field8
	for i := range uint64(48) {
		nearP.set(int(i%8), limbs{limbMask - 24 + i, limbMask, limbMask, limbMask, limbMask})
		nearTwoP.set(int(i%8), limbs{tight - 48 + i, tight - 2, tight - 2, tight - 2, tight - 2})
		checkField(t, nearP, nearTwoP)
	}
}

// A chain of squarings has limbs of 52 bits, whose extremes are other numbers. Long chains start from them too.
func TestSquaresHoldAtTheBoundsOfTheirOwnLimbs(t *testing.T) {
	newLanes(t)
	random := rand.New(rand.NewPCG(6, 6))
	for round := range 2000 {
		in, out, count := make([]field8, 1+round%3), make([]field8, 1+round%3), 2+round%4/3*round%130
		for i := range in {
			long := extreme(random)
			for lane := range 8 {
				n := big.NewInt(int64(long[4][lane] >> (4 + round%2)))
				for limb := 3; limb >= 0; limb-- {
					n.Add(n.Lsh(n, 52), big.NewInt(int64(long[limb][lane])))
				}
				low := bytesOf(n)
				in[i].set(lane, limbsOf(&low))
				in[i][4][lane] += uint64(n.Bit(255)) << 51
			}
		}
		square(out, in, count)
		for i := range 8 * len(in) {
			x := in[i/8].get(i % 8).value()
			expectLane(t, "square", &out[i/8], i%8, x.Exp(x, new(big.Int).Lsh(big.NewInt(1), uint(count)), prime))
		}
	}
}

func FuzzArithmetic(f *testing.F) {
	newLanes(f)
	f.Add(slices.Repeat([]byte{255}, 320), uint8(3), uint8(0x5a))
	f.Add([]byte{1}, uint8(0), uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, lane, negative uint8) {
		data = append(data, make([]byte, 320)...)
		var c [8]field8
		for i := range 40 {
			for j := range 8 {
				c[(i/5+j)%8][i%5][j] = binary.LittleEndian.Uint64(data[8*i:]) % tight
			}
		}
		checkField(t, c[0], c[1])
		checkFormulas(t, c, int(lane%8), negative)
	})
}

func TestConstants(t *testing.T) {
	d := curveD[7].get(7).value()
	if plus(times(d, big.NewInt(121666)), big.NewInt(121665)).Sign() != 0 {
		t.Errorf("d is %v", d)
	}
	expectLane(t, "2d", &twoD[7], 7, plus(d, d))
	if i := sqrtM1[7].get(7).value(); plus(times(i, i), big.NewInt(1)).Sign() != 0 {
		t.Errorf("the root of -1 is %v", i)
	}
}

// encodeLane also checks that T fits the other coordinates.
func encodeLane(t *testing.T, p *point8, lane int) [32]byte {
	inverse := new(big.Int).ModInverse(p.z.get(lane).value(), prime)
	x, y := times(p.x.get(lane).value(), inverse), times(p.y.get(lane).value(), inverse)
	expectLane(t, "T", &p.t, lane, times(x, p.y.get(lane).value()))
	return bytesOf(y.SetBit(y, 255, x.Bit(0)))
}

func checkDecoding(t *testing.T, l *lanes, encodings [][32]byte) {
	encodings = slices.DeleteFunc(encodings, func(e [32]byte) bool { return !canonical(&e) })
	onCurve := make([]bool, len(encodings))
	l.decode(encodings, 0, onCurve)
	for i, e := range encodings {
		want, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&e))
		if onCurve[i] != (err == nil) {
			t.Fatalf("%x: on the curve is %v, and the library says %v", e, onCurve[i], err)
		}
		if err != nil {
			continue
		}
		// Adding B makes the result depend on all of x, and not only on its sign.
		var p point8
		gather(&p, (*[8]*row)(slices.Repeat([]*row{&baseMultiples()[129]}, 8)))
		l.addPoints(&p, &[8]int{i, i}, 2)
		base := curve.ED25519_BASEPOINT_POINT
		if encodeLane(t, &p, 0) != encode(curve.NewEdwardsPoint().Add(base, want)) || encodeLane(t, &p, 1) != encode(want.Sub(base, want)) {
			t.Fatalf("%x is decoded to another point", e)
		}
	}
}

func TestDecodingMatchesTheLibrary(t *testing.T) {
	l, random := newLanes(t), rand.New(rand.NewPCG(2, 2))
	checkDecoding(t, l, oddEncodings())
	// A tiny x may be computed as x+p, which has the other parity.
	for i := range int64(200) {
		xx, one := big.NewInt(i*i), big.NewInt(1)
		y := times(plus(one, xx), new(big.Int).ModInverse(minus(one, times(curveD[0].get(0).value(), xx)), prime))
		if y.ModSqrt(y, prime) != nil {
			checkDecoding(t, l, [][32]byte{bytesOf(y), bytesOf(minus(prime, y)), bytesOf(y.SetBit(y, 255, 1))})
		}
	}
	for _, count := range []int{1, 7, 8, 9, 63, 64, 65, 1000, 3} {
		encodings := make([][32]byte, count)
		for i := range encodings {
			encodings[i] = [32]byte(randomBytes(random, 32))
		}
		checkDecoding(t, l, encodings)
	}
}

func FuzzDecoding(f *testing.F) {
	l := newLanes(f)
	for _, e := range smallOrder {
		f.Add(e[:])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var encodings [][32]byte
		for ; len(data) >= 32; data = data[32:] {
			encodings = append(encodings, [32]byte(data))
		}
		checkDecoding(t, l, encodings)
	})
}

func TestPointOperationsMatchTheLibrary(t *testing.T) {
	l, random := newLanes(t), rand.New(rand.NewPCG(3, 3))
	var points []*curve.EdwardsPoint
	var encodings [][32]byte
	some := randomScalar(random)
	for _, multiple := range []*scalar.Scalar{scalar.New(), some, scalar.New().Neg(some), randomScalar(random)} {
		for torsion := range 8 {
			points = append(points, mixed(multiple, torsion))
			encodings = append(encodings, encode(mixed(multiple, torsion)))
		}
	}
	l.decode(encodings, 0, make([]bool, len(encodings)))
	for i := range len(points) * len(points) / 8 {
		left, first := i/4, i%4*8
		var p, q point8
		l.load(&p, (*[8]int)(slices.Repeat([]int{left}, 8)))
		l.load(&q, &[8]int{first, first + 1, first + 2, first + 3, first + 4, first + 5, first + 6, first + 7})
		p.add(&q)
		q = p
		small := q.smallLanes()
		for lane := range 8 {
			want := curve.NewEdwardsPoint().Add(points[left], points[first+lane])
			if encodeLane(t, &p, lane) != encode(want) || (small>>lane&1 == 1) != want.IsSmallOrder() || encodeLane(t, &q, lane) != encode(want.MulByCofactor(want)) {
				t.Fatalf("points %d and %d", left, first+lane)
			}
		}
	}
	if new(point8).smallLanes() != 0 {
		t.Error("zeros pass for the identity")
	}
}

// Each sum is closed with the library's result, so it must vanish, and must not
// once one bit of a scalar changes.
func TestSumsMatchTheLibraryAtEveryWidth(t *testing.T) {
	l, random := newLanes(t), rand.New(rand.NewPCG(4, 4))
	draw := func(limit *big.Int) [32]byte {
		n := number([][]byte{randomBytes(random, 40), slices.Repeat(randomBytes(random, 1), 15), nil}[random.IntN(3)])
		if n.Mod(n, limit); random.IntN(2) == 0 {
			n.Sub(limit, n.Add(n, big.NewInt(1)))
		}
		return bytesOf(n)
	}
	for round := range 140 {
		width, shorts := 2+round%7, 1+random.IntN(12)
		terms, sum := make([]term, shorts+random.IntN(12)), curve.NewEdwardsPoint().Identity()
		var encodings [][32]byte
		for i := range terms {
			terms[i] = term{i, draw(order)}
			if i < shorts {
				terms[i].scalar = draw(new(big.Int).Lsh(big.NewInt(1), weightBits))
			}
			point, s := mixed(randomScalar(random), random.IntN(8)), scalarOf(&terms[i].scalar)
			encodings = append(encodings, encode(point))
			sum.Sub(sum, point.Mul(point, &s))
		}
		terms, encodings = append(terms, term{len(terms), [32]byte{1}}), append(encodings, encode(sum))
		l.decode(encodings, 0, make([]bool, len(encodings)))
		if !l.vanishesBy(width, terms[:shorts], terms[shorts:]) {
			t.Fatalf("round %d: the sum does not vanish", round)
		}
		terms[random.IntN(len(terms)-1)].scalar[random.IntN(15)] ^= 1 << random.IntN(8)
		if l.vanishesBy(width, terms[:shorts], terms[shorts:]) {
			t.Fatalf("round %d: a changed sum vanishes", round)
		}
	}
}

// Chance spreads digits evenly. Here a lane has them all in one size, or in none, up to the most terms that a batch can have.
func TestSumsHoldWhenDigitsAreAlike(t *testing.T) {
	l, random := newLanes(t), rand.New(rand.NewPCG(7, 7))
	point := mixed(randomScalar(random), 3)
	for _, count := range []int{1, stride - 1, stride, stride + 1, 300, 2 * maxWaiting} {
		encodings, terms := slices.Repeat([][32]byte{encode(point)}, count+1), make([]term, count+1)
		for round, fill := range []byte{0, 1, 0x7f, 0x80, 0xff, 0x55} {
			value := [32]byte(slices.Repeat([]byte{fill}, 32))
			value[31] &= 0x0f
			for i := range count {
				terms[i] = term{i, value}
			}
			s := scalarOf(&value)
			sum := curve.NewEdwardsPoint().Mul(point, s.Mul(&s, scalar.NewFromUint64(uint64(count))))
			terms[count], encodings[count] = term{count, [32]byte{1}}, encode(sum.Neg(sum))
			l.decode(encodings, 0, make([]bool, count+1))
			if !l.vanishesBy(8-round%2, nil, terms) {
				t.Fatalf("%d terms of %#x do not vanish", count, fill)
			}
			if terms[count-1].scalar[round]++; l.vanishesBy(8-round%2, nil, terms) {
				t.Fatalf("%d terms of %#x vanish when one has changed", count, fill)
			}
		}
	}
}

func TestHashesMatchTheStandardLibrary(t *testing.T) {
	l, random := newLanes(t), rand.New(rand.NewPCG(5, 5))
	var inputs [][]byte
	for _, size := range random.Perm(531) {
		inputs = append(inputs, randomBytes(random, size))
	}
	digests := make([][64]byte, len(inputs))
	l.hash(inputs, digests)
	for i, input := range inputs {
		if digests[i] != sha512.Sum512(input) {
			t.Fatalf("the digest of %d bytes is wrong", len(input))
		}
	}
}

func TestLanesDoNotAllocate(t *testing.T) {
	b, cases := newBatch(newLanes(t)), crowd(200)
	cases[9] = cases[9].shifted(big.NewInt(1))
	if got := testing.AllocsPerRun(5, func() { expect(t, b, cases) }); got > 0 {
		t.Fatalf("%v allocations", got)
	}
}
