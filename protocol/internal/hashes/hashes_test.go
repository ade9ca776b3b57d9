package hashes

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

func TestEveryLengthAndCountGivesTheLibrarysSums(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	lengths := rand.New(source).Perm(1000)
	for _, count := range []int{0, 1, 7, 8, 9, 15, 16, 17, 33, len(lengths)} {
		inputs, sums := make([][]byte, count), make([][sha256.Size]byte, count)
		for i := range inputs {
			inputs[i] = make([]byte, lengths[i])
			_, _ = source.Read(inputs[i]) // it never fails
		}
		Sum(count, func(b []byte, i int) []byte { return append(b, inputs[i]...) }, func(i int, sum [sha256.Size]byte) { sums[i] = sum })
		for i, input := range inputs {
			if sums[i] != sha256.Sum256(input) {
				t.Fatalf("input %d of %d, with %d bytes, has the sum %x", i, count, len(input), sums[i])
			}
		}
	}
}

func TestInputsOfOneLengthGiveTheLibrarysSums(t *testing.T) {
	noise := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{2}).Read(noise) // it never fails
	for _, length := range []int{0, 55, 56, 65, 89, 759} {
		for count := range 50 {
			sums := make([][sha256.Size]byte, count)
			SumAlike(sums, func(b []byte, i int) []byte { return append(b, noise[i:][:length]...) })
			for i, sum := range sums {
				if sum != sha256.Sum256(noise[i:][:length]) {
					t.Fatalf("input %d of %d, with %d bytes, has the sum %x", i, count, length, sum)
				}
			}
		}
	}
}

// Each byte of lengths is a quarter of an input's length. GODEBUG=cpu.avx512f=off sends all of them to the pairs.
func FuzzSums(f *testing.F) {
	f.Add([]byte{13, 14, 0, 189, 190, 255, 13, 30, 29, 189, 16}, uint8(3))
	f.Fuzz(func(t *testing.T, lengths []byte, rest uint8) {
		noise := make([]byte, 1024+len(lengths))
		_, _ = rand.NewChaCha8(sha256.Sum256(lengths)).Read(noise) // it never fails
		input := func(i int) []byte { return noise[i:][:4*int(lengths[i])+(int(rest)+i)%4] }
		sums := make([][sha256.Size]byte, len(lengths))
		Sum(len(sums), func(b []byte, i int) []byte { return append(b, input(i)...) }, func(i int, sum [sha256.Size]byte) { sums[i] = sum })
		for i, sum := range sums {
			if sum != sha256.Sum256(input(i)) {
				t.Fatalf("input %d, with %d bytes, has the sum %x", i, len(input(i)), sum)
			}
		}
		alike := func(i int) []byte { return noise[i:][:min(len(input(0)), 759)] }
		SumAlike(sums, func(b []byte, i int) []byte { return append(b, alike(i)...) })
		for i, sum := range sums {
			if sum != sha256.Sum256(alike(i)) {
				t.Fatalf("input %d of those with %d bytes has the sum %x", i, len(alike(i)), sum)
			}
		}
	})
}
