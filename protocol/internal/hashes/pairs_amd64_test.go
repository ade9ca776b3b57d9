package hashes

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

func TestPairsGiveTheLibrarysSums(t *testing.T) {
	source := rand.NewChaCha8([32]byte{3})
	noise := make([]byte, 2000)
	_, _ = source.Read(noise) // it never fails
	lengths, seen := rand.New(source).Perm(1000), 0
	sumFew(len(lengths), func(b []byte, i int) []byte { return append(b, noise[i:][:lengths[i]]...) }, func(i int, sum [sha256.Size]byte) {
		if seen++; sum != sha256.Sum256(noise[i:][:lengths[i]]) {
			t.Fatalf("an input of %d bytes has the sum %x", lengths[i], sum)
		}
	})
	if seen != len(lengths) {
		t.Errorf("%d sums came, of %d", seen, len(lengths))
	}
}

func BenchmarkInputsOf65Bytes(b *testing.B) {
	var bytes [65]byte
	for name, sum := range map[string]func(int, Input, Output){"singly": sumEach, "pairs": sumFew, "best": sumAll} {
		b.Run(name, func(b *testing.B) {
			sum(b.N, func(b []byte, _ int) []byte { return append(b, bytes[:]...) }, func(int, [sha256.Size]byte) {})
		})
	}
}
