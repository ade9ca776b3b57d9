package verify

import (
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// Neighbours in a batch need different numbers of SHA-512 blocks, and every length of padding occurs.
func TestSignaturesOnMessagesOfEveryLength(t *testing.T) {
	random := rand.New(rand.NewPCG(21, 22))
	secret, nonce := randomScalar(random), randomScalar(random)
	a, r := encode(mixed(secret, 5)), encode(mixed(nonce, 6))
	var good, longer []signed
	for _, size := range append(random.Perm(400), 8191, 8192, 70_000) {
		c := craft(a, r, secret, nonce, randomBytes(random, size))
		good = append(good, c)
		c.message = append(slices.Clone(c.message), 0x80) // as the padding begins
		longer = append(longer, c.judged())
	}
	key := NewKey(a)
	for i := range good {
		if !good[i].valid || longer[i].valid {
			t.Fatalf("the library says %v and %v", good[i].valid, longer[i].valid)
		}
		expectAlone(t, key, good[i])
		expectAlone(t, key, longer[i])
	}
	eachEngine(t, func(t *testing.T, b *Batch) {
		expect(t, b, good)
		expect(t, b, longer)
	})
}

// A sum that lost a term, or a verdict that went to a neighbour, would show at some size and place.
// The sizes lie round those at which lanes, the decoder's rounds and the search's parts fill up.
func TestOneBadSignatureIsFoundInEveryPlace(t *testing.T) {
	good := crowd(73)
	offCurve := [32]byte{2}
	eachEngine(t, func(t *testing.T, b *Batch) {
		for _, size := range []int{1, 2, 4, 5, 7, 8, 9, 16, 17, 32, 33, 41, 73} {
			for place := range size {
				cases := slices.Clone(good[:size])
				cases[place] = cases[place].shifted(big.NewInt(1))
				expect(t, b, cases)
				// One that is dropped after decoding moves the later ones to other lanes.
				other := &cases[(7*place+1)%size]
				copy([][]byte{other.key[:], other.sig[:32]}[place%2], offCurve[:])
				*other = other.judged()
				expect(t, b, cases)
			}
		}
	})
}

// S is a hash's output in every honest signature, so chance never gives it extreme digits. A signature
// cannot be made for a chosen S, but the exact check takes k and S as they come.
func TestTheExactCheckHoldsForExtremeScalars(t *testing.T) {
	values := [][32]byte{{}, {1}, bytesOf(new(big.Int).Sub(order, big.NewInt(1))), {31: 0x10}}
	for _, fill := range []byte{0x07, 0x08, 0x77, 0x78, 0x7f, 0x80, 0x88, 0xff} {
		value := [32]byte(slices.Repeat([]byte{fill}, 32))
		value[31] &= 0x0f
		values = append(values, value, negate(value))
	}
	secret := randomScalar(rand.New(rand.NewPCG(23, 24)))
	points := [][32]byte{basePoint, encode(mixed(secret, 1))}
	var signatures []signature
	for i, k := range values {
		for j, s := range values {
			// Every second R is off by B.
			for off := range uint64(2) {
				kk, ss := scalarOf(&k), scalarOf(&s)
				nonce := scalar.New().Sub(&ss, kk.Mul(&kk, secret))
				signatures = append(signatures, signature{place: len(signatures), key: 1, r: int32(len(points)), k: k, s: s})
				points = append(points, encode(mixed(nonce.Add(nonce, scalar.NewFromUint64(off)), (i+j)%8)))
			}
		}
	}
	for name, e := range engines() {
		verdicts := make([]bool, len(signatures))
		e.decode(points, 2, make([]bool, len(points)))
		e.each(signatures, verdicts)
		for i, valid := range verdicts {
			if valid != (i%2 == 0) {
				t.Fatalf("%s: %v for k %x and S %x", name, valid, signatures[i].k, signatures[i].s)
			}
		}
	}
}

// Merged terms must not let one key's error make up for another's: A and -A differ in one bit,
// and A+T has the same multiple of B.
func TestErrorsUnderRelatedKeysDoNotCancel(t *testing.T) {
	random := rand.New(rand.NewPCG(25, 26))
	secret := randomScalar(random)
	var good []signed
	for i := range 32 {
		own, nonce := []*scalar.Scalar{secret, scalar.New().Neg(secret)}[i%2], randomScalar(random)
		good = append(good, craft(encode(mixed(own, i/2%8)), encode(mixed(nonce, i%8)), own, nonce, nil))
	}
	eachEngine(t, func(t *testing.T, b *Batch) {
		expect(t, b, good)
		for i := 1; i < len(good); i++ {
			for _, part := range []func(*signed) []byte{
				func(c *signed) []byte { return c.key[:] }, func(c *signed) []byte { return c.sig[:32] }, func(c *signed) []byte { return c.sig[32:] },
			} {
				cases := slices.Clone(good)
				copy(part(&cases[0]), part(&good[i]))
				copy(part(&cases[i]), part(&good[0]))
				cases[0], cases[i] = cases[0].judged(), cases[i].judged()
				expect(t, b, cases)
			}
		}
	})
}

// The collector preempts these goroutines by signal and empties the pool of scratch space, and
// each begins at another depth, so that its stack moves at another call.
func TestVerdictsSurvivePreemptionAndMovingStacks(t *testing.T) {
	cases := crowd(40)
	cases[17] = cases[17].shifted(big.NewInt(1))
	var deep func(depth int, f func())
	deep = func(depth int, f func()) {
		if depth == 0 {
			f()
			return
		}
		deep(depth-1, f)
	}
	for round := range 40 {
		var group sync.WaitGroup
		key := NewKey(cases[round].key)
		for i := range 4 {
			group.Go(func() {
				deep(4*(4*round+i), func() {
					expectAlone(t, key, cases[round])
					b := NewBatch()
					for j := range cases {
						b.Add(&cases[j].key, cases[j].message, &cases[j].sig)
					}
					for j, valid := range b.Verify() {
						if valid != cases[j].valid {
							t.Errorf("round %d: %d is %v", round, j, valid)
						}
					}
				})
			})
		}
		runtime.GC()
		group.Wait()
	}
}
