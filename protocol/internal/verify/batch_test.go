package verify

import (
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

var (
	prime    = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	order, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
)

// signed is a case, and the verdict of the library's check of one signature.
type signed struct {
	key     [32]byte
	sig     [64]byte
	message []byte
	valid   bool
}

func (s signed) judged() signed {
	s.valid = ed25519.VerifyWithOptions(s.key[:], s.message, s.sig[:], Rule)
	return s
}

// engines returns the library's, and this processor's if that is another.
func engines() map[string]engine {
	all := map[string]engine{"library": new(library)}
	if _, same := newEngine().(*library); !same {
		all["lanes"] = newEngine()
	}
	if mixed, ok := newEngine().(interface{ lanesAlone() engine }); ok {
		all["lanes"], all["by size"] = mixed.lanesAlone(), all["lanes"]
	}
	return all
}

// eachEngine runs a test with one Batch for each engine, so that what a check leaves behind is tested too.
func eachEngine(t *testing.T, test func(t *testing.T, b *Batch)) {
	for name, e := range engines() {
		t.Run(name, func(t *testing.T) { test(t, newBatch(e)) })
	}
}

func expect(t testing.TB, b *Batch, cases []signed) {
	t.Helper()
	for i := range cases {
		b.Add(&cases[i].key, cases[i].message, &cases[i].sig)
	}
	verdicts := b.Verify()
	if len(verdicts) != len(cases) {
		t.Fatalf("%d verdicts for %d signatures", len(verdicts), len(cases))
	}
	for i := range cases {
		if c := &cases[i]; verdicts[i] != c.valid {
			t.Fatalf("%d of %d is %v: key %x, signature %x, message %x", i, len(cases), verdicts[i], c.key, c.sig, c.message)
		}
	}
}

func number(littleEndian []byte) *big.Int {
	b := slices.Clone(littleEndian)
	slices.Reverse(b)
	return new(big.Int).SetBytes(b)
}

func bytesOf(n *big.Int) (b [32]byte) {
	slices.Reverse(n.FillBytes(b[:]))
	return b
}

func randomBytes(random *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(random.Uint32())
	}
	return b
}

func encode(p *curve.EdwardsPoint) [32]byte { return *curve.NewCompressedEdwardsY().SetEdwardsPoint(p) }

func randomScalar(random *rand.Rand) *scalar.Scalar {
	s, _ := scalar.NewFromBytesModOrderWide(randomBytes(random, 64))
	return s
}

// mixed returns a multiple of B plus a point of small order.
func mixed(multiple *scalar.Scalar, torsion int) *curve.EdwardsPoint {
	p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, multiple)
	return p.Add(p, curve.EIGHT_TORSION[torsion])
}

// craft signs as if key and r were those multiples of B, whatever their bytes.
func craft(key, r [32]byte, secret, nonce *scalar.Scalar, message []byte) signed {
	digest := sha512.Sum512(slices.Concat(r[:], key[:], message))
	s, _ := scalar.NewFromBytesModOrderWide(digest[:])
	bytes, _ := s.Add(s.Mul(s, secret), nonce).MarshalBinary()
	return signed{key: key, sig: [64]byte(slices.Concat(r[:], bytes)), message: message}.judged()
}

// shifted adds to S.
func (s signed) shifted(by *big.Int) signed {
	sum := bytesOf(new(big.Int).Add(number(s.sig[32:]), by))
	copy(s.sig[32:], sum[:])
	return s.judged()
}

// crowd signs as the crowd's traffic does: 86% by 240 makers of 8 keys each, by
// Zipf's law, and the rest by keys that do not come again.
func crowd(count int) []signed {
	random := rand.New(rand.NewPCG(1, 2))
	makers := rand.NewZipf(random, 1.1, 1, 239)
	return signedBy(random, count, func(i int) uint64 {
		if random.Float64() < 0.86 {
			return 8*makers.Uint64() + random.Uint64N(8)
		}
		return uint64(1<<20 + i)
	})
}

// retail signs as the retail burst does: a fifth by the makers, 15% by keys that
// do not come again, and the rest by 1,500,000 keys, by Zipf's law.
func retail(count int) []signed {
	random := rand.New(rand.NewPCG(1, 2))
	makers, traders := rand.NewZipf(random, 1.1, 1, 239), rand.NewZipf(random, 1.05, 1, 1_500_000)
	return signedBy(random, count, func(i int) uint64 {
		switch share := random.Float64(); {
		case share < 0.2:
			return 8*makers.Uint64() + random.Uint64N(8)
		case share < 0.35:
			return uint64(1<<30 + i)
		}
		return 1<<20 + traders.Uint64()
	})
}

func signedBy(random *rand.Rand, count int, account func(i int) uint64) []signed {
	cases := make([]signed, count)
	for i := range cases {
		key, message := ed25519.NewKeyFromSeed(binary.LittleEndian.AppendUint64(make([]byte, 24), account(i))), randomBytes(random, 80)
		cases[i] = signed{[32]byte(key[32:]), [64]byte(ed25519.Sign(key, message)), message, true}
	}
	return cases
}

// oddEncodings returns every y from 0 to 18 and from p-19 to 2^255-1, and the y of each
// point of small order, with both signs. That takes in all that are not canonical.
func oddEncodings() [][32]byte {
	all := slices.Clone(smallOrder)
	for i := range int64(19) {
		all = append(all, bytesOf(big.NewInt(i)), bytesOf(new(big.Int).Add(prime, big.NewInt(i))), bytesOf(new(big.Int).Sub(prime, big.NewInt(i+1))))
	}
	for _, e := range all {
		e[31] ^= 0x80
		all = append(all, e)
	}
	return all
}

func TestCanonicalIsTheLibrarys(t *testing.T) {
	for _, odd := range oddEncodings() {
		for bit := range 257 { // the last changes nothing
			e := odd
			e[bit/8%32] ^= byte(1-bit/256) << (bit % 8)
			if canonical(&e) != (*curve.CompressedEdwardsY)(&e).IsCanonicalVartime() {
				t.Fatalf("%x", e)
			}
		}
	}
}

// crafted returns cases on which verifiers are known to differ.
func crafted(t testing.TB) (cases []signed) {
	random := rand.New(rand.NewPCG(3, 4))
	secret, nonce, none := randomScalar(random), randomScalar(random), scalar.New()
	key, r := encode(mixed(secret, 0)), encode(mixed(nonce, 0))
	want := func(valid bool, c signed) {
		if cases = append(cases, c); c.valid != valid {
			t.Fatalf("the library says %v of case %d", c.valid, len(cases)-1)
		}
	}
	for i := range 64 {
		c := craft(encode(mixed(secret, i/8)), encode(mixed(nonce, i%8)), secret, nonce, randomBytes(random, 5*i))
		want(true, c)
		want(false, c.shifted(big.NewInt(1)))
	}
	for _, odd := range oddEncodings() {
		want(false, craft(odd, r, none, nonce, nil))
		want(slices.Contains(smallOrder, odd), craft(key, odd, secret, none, nil))
	}
	honest := craft(key, r, secret, nonce, nil)
	for i := range int64(15) {
		want(i == 0, honest.shifted(new(big.Int).Mul(order, big.NewInt(i))))
	}
	for _, s := range []*big.Int{new(big.Int), order, new(big.Int).Sub(order, big.NewInt(1))} {
		want(false, honest.shifted(new(big.Int).Sub(s, number(honest.sig[32:]))))
	}
	want(true, craft(basePoint, basePoint, scalar.One(), scalar.One(), nil))
	want(true, craft(key, key, secret, secret, nil))
	want(true, craft(encode(mixed(scalar.New().Neg(secret), 0)), key, scalar.New().Neg(secret), secret, nil))
	want(false, craft(encode(mixed(scalar.New().Neg(secret), 0)), r, secret, nonce, nil))
	want(false, craft(key, encode(mixed(scalar.New().Neg(nonce), 0)), secret, nonce, nil))
	return cases
}

func TestCraftedSignaturesGetTheLibrarysVerdicts(t *testing.T) {
	cases, good := crafted(t), crowd(10)
	eachEngine(t, func(t *testing.T, b *Batch) {
		for i := range cases {
			expect(t, b, cases[i:i+1])
			expect(t, b, slices.Insert(slices.Clone(good), i%len(good), cases[i]))
		}
		expect(t, b, cases)
	})
}

func TestRandomBatchesGetTheLibrarysVerdicts(t *testing.T) {
	all := append(crowd(700), crafted(t)...)
	eachEngine(t, func(t *testing.T, b *Batch) {
		random := rand.New(rand.NewPCG(5, 6))
		for size := 0; size < 700; size += 1 + size/40*20 {
			cases := slices.Clone(all[random.IntN(700-size):][:size])
			expect(t, b, cases)
			for range min(size, 1<<random.IntN(6)) {
				c := &cases[random.IntN(size)]
				c.message = slices.Clone(c.message)
				if target := [][]byte{nil, c.key[:], c.sig[:32], c.sig[32:], c.message}[random.IntN(5)]; len(target) > 0 {
					target[random.IntN(len(target))] ^= 1 << random.IntN(8)
					*c = c.judged()
				} else {
					*c = all[700+random.IntN(len(all)-700)]
				}
			}
			expect(t, b, cases)
		}
	})
}

// With equal weights, or weights that repeat at some distance, such pairs would pass.
func TestErrorsThatCancelAreFound(t *testing.T) {
	good := crowd(40)
	eachEngine(t, func(t *testing.T, b *Batch) {
		for other := 1; other < len(good); other++ {
			for _, second := range []signed{good[0], good[other]} {
				cases := slices.Clone(good)
				cases[0], cases[other] = good[0].shifted(big.NewInt(1)), second.shifted(big.NewInt(-1))
				expect(t, b, cases)
			}
		}
	})
}

// spy counts the work that a Batch asks for, and keeps the weights.
type spy struct {
	engine
	weights [][32]byte
	keys    int
	singly  int
}

func (s *spy) vanishes(short, long []term) bool {
	for _, t := range short {
		s.weights = append(s.weights, t.scalar)
	}
	s.keys += len(long) - 1
	return s.engine.vanishes(short, long)
}

func (s *spy) each(signatures []signature, verdicts []bool) {
	s.singly += len(signatures)
	s.engine.each(signatures, verdicts)
}

func TestWeightsAreFreshAndUseEveryBit(t *testing.T) {
	s, cases := &spy{engine: newEngine()}, crowd(100)
	b := newBatch(s)
	expect(t, b, cases)
	expect(t, b, cases)
	expect(t, newBatch(s), cases)
	seen, union, common := map[[32]byte]bool{}, new(big.Int), big.NewInt(-1)
	for _, z := range s.weights {
		seen[z] = true
		union.Or(union, number(z[:]))
		common.And(common, number(z[:]))
	}
	if len(seen) != 300 || common.Sign() != 0 || fmt.Sprintf("%b", union) != string(slices.Repeat([]byte{'1'}, weightBits)) {
		t.Fatalf("%d distinct weights, with bits %b in some and %b in all", len(seen), union, common)
	}
}

// A sum that wrongly failed would change no verdict, so only the work shows it.
func TestTheWorkIsBounded(t *testing.T) {
	good := slices.DeleteFunc(append(crafted(t), crowd(256)...), func(c signed) bool { return !c.valid })[:256]
	oneBad, allBad := slices.Clone(good), slices.Clone(good)
	for i := range allBad {
		allBad[i] = good[i].shifted(big.NewInt(1))
	}
	oneBad[100] = allBad[100]
	for name, e := range engines() {
		for _, c := range []struct {
			cases                []signed
			summed, keys, singly int
		}{{good, 256, 256, 0}, {slices.Repeat(good[:1], 256), 256, 1, 0}, {oneBad, 512, 512, 40}, {allBad, 256 + 80, 256 + 80, 256}} {
			s := &spy{engine: e}
			if expect(t, newBatch(s), c.cases); len(s.weights) > c.summed || s.keys > c.keys || s.singly > c.singly {
				t.Errorf("%s: %d signatures and %d keys summed, and %d checked singly; the limits are %d, %d and %d",
					name, len(s.weights), s.keys, s.singly, c.summed, c.keys, c.singly)
			}
		}
	}
}

func TestALongBatchIsCheckedInPieces(t *testing.T) {
	cases := slices.Repeat(crowd(100), 2*maxWaiting/100+1)
	for _, i := range []int{maxWaiting - 1, maxWaiting, len(cases) - 1} {
		cases[i] = cases[i].shifted(big.NewInt(1))
	}
	eachEngine(t, func(t *testing.T, b *Batch) {
		if expect(t, b, cases); cap(b.waiting) >= 2*maxWaiting {
			t.Fatalf("it has room for %d signatures", cap(b.waiting))
		}
	})
}

// FuzzBatch changes one signature among good ones. It also signs with the given
// bytes as key and as R, since chance alone makes no signature valid.
func FuzzBatch(f *testing.F) {
	good := crowd(48)
	for i, c := range crafted(f) {
		if i%16 == 0 {
			f.Add(c.key[:], c.sig[:], c.message, uint8(i/16))
		}
	}
	var batches []*Batch
	for _, e := range engines() {
		batches = append(batches, newBatch(e))
	}
	f.Fuzz(func(t *testing.T, key, sig, message []byte, others uint8) {
		c := signed{message: message}
		copy(c.key[:], key)
		copy(c.sig[:], sig)
		secret, _ := scalar.NewFromBytesModOrder(c.key[:])
		nonce, _ := scalar.NewFromBytesModOrder(c.sig[32:])
		a, r := encode(mixed(secret, int(c.sig[0]%8))), encode(mixed(nonce, int(c.sig[1]%8)))
		cases := slices.Clone(good[:int(others)%len(good)])
		cases = append(cases, craft(a, r, secret, nonce, message))
		expectAlone(t, NewKey(a), cases[len(cases)-1])
		for _, odd := range []signed{c.judged(), craft(c.key, r, scalar.New(), nonce, message), craft(a, [32]byte(c.sig[:]), secret, scalar.New(), message)} {
			expectAlone(t, NewKey(odd.key), odd)
			for _, b := range batches {
				expect(t, b, append(cases, odd))
			}
		}
	})
}

// Keys that share a slot of an engine's cache come in one batch, and then again with forgeries.
func TestRememberedKeysChangeNoVerdict(t *testing.T) {
	all := crowd(1 << 13)
	for i := 1 << 12; i < len(all); i += 97 {
		all[i] = all[i].shifted(big.NewInt(1))
	}
	for _, e := range engines() {
		batch := newBatch(e)
		for part := range slices.Chunk(slices.Concat(all[:1<<11], all[:1<<11], all[1<<12:][:1<<10]), 1<<10) {
			expect(t, batch, part)
		}
	}
}

// All these keys fight over two slots, one of them B's: keys with every part of small order, their negatives,
// which differ in one bit, and near misses, of which half are no points. Some are used as R too.
func TestKeysThatShareASlotGetTheLibrarysVerdicts(t *testing.T) {
	random, slot := rand.New(rand.NewPCG(7, 8)), func(key [32]byte) uint16 { return binary.LittleEndian.Uint16(key[:]) % cachedKeys }
	var rivals []signed
	for secret, point := scalar.One(), mixed(scalar.One(), 0); len(rivals) < 8*5; {
		torsion := len(rivals) / 5
		secret.Add(secret, scalar.One())
		key := encode(new(curve.EdwardsPoint).Add(point.Add(point, curve.ED25519_BASEPOINT_POINT), curve.EIGHT_TORSION[torsion]))
		if slot(key) != slot(basePoint) && slot(key) != 0 {
			continue
		}
		negative, miss, message := key, key, randomBytes(random, 40)
		negative[31], miss[2+torsion] = key[31]^0x80, key[2+torsion]^1
		rivals = append(rivals, craft(key, key, secret, secret, message), craft(negative, key, scalar.New().Neg(secret), secret, message),
			craft(negative, key, secret, secret, message), craft(key, negative, secret, secret, message), craft(miss, key, secret, secret, message))
	}
	others := crowd(600)
	eachEngine(t, func(t *testing.T, b *Batch) {
		expect(t, b, others)
		for range 100 {
			cases := slices.Clone(others[random.IntN(500):][:random.IntN(60)])
			for range random.IntN(6) {
				cases = slices.Insert(cases, random.IntN(len(cases)+1), rivals[random.IntN(len(rivals))])
			}
			expect(t, b, cases)
		}
	})
}
