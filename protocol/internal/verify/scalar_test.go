package verify

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func TestTotalsMatchBigNumbers(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for _, draw := range []func(int) []byte{
		func(n int) []byte { return slices.Repeat([]byte{255}, n) },
		func(n int) []byte { return randomBytes(random, n) },
	} {
		var sum total
		want := new(big.Int)
		for range maxWaiting {
			z, x := draw(16), draw(32)
			sum.addProduct((*[16]byte)(z), (*[32]byte)(x))
			if want.Add(want, new(big.Int).Mul(number(z), number(x))).Mod(want, order); sum.reduce() != bytesOf(want) {
				t.Fatalf("%x is not %x", sum, want)
			}
		}
	}
}

func checkReduction(t *testing.T, bytes []byte) {
	var wide [64]byte
	copy(wide[:], bytes)
	want, _ := scalar.NewFromBytesModOrderWide(wide[:])
	encoded, _ := want.MarshalBinary()
	if got := reduce(&wide); got != [32]byte(encoded) {
		t.Fatalf("%x is reduced to %x", wide, got)
	}
}

// Chance never makes a step go negative. Numbers near a multiple of L or of 2^252,
// at every shift, do.
func TestReductionMatchesTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	checkReduction(t, slices.Repeat([]byte{255}, 64))
	for shift := range uint(260) {
		for _, unit := range []*big.Int{order, new(big.Int).Lsh(big.NewInt(1), 252)} {
			for size := range 33 {
				checkReduction(t, randomBytes(random, 64))
				n := number(randomBytes(random, size))
				n.Lsh(n.Mul(n.Add(n, big.NewInt(1)), unit), shift)
				for by := range int64(3) {
					bytes := new(big.Int).Add(n, big.NewInt(by-1)).Bytes()
					slices.Reverse(bytes)
					checkReduction(t, bytes)
				}
			}
		}
	}
}

func FuzzReduction(f *testing.F) {
	l := bytesOf(order)
	for shift := range 33 {
		f.Add(append(make([]byte, shift), l[:]...))
	}
	f.Fuzz(checkReduction)
}
