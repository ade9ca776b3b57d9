// Package hashes computes the SHA-256 of many short inputs, sixteen at a time where the processor has AVX-512,
// or two at a time where it has the SHA extensions.
package hashes

import (
	"crypto/sha256"
	"sync"
)

// Input appends the i-th input to b.
type Input func(b []byte, i int) []byte

// Output takes the sum of the i-th input. Sums come in any order.
type Output func(i int, sum [sha256.Size]byte)

// Sum hashes count inputs. It asks for each once, in order.
func Sum(count int, input Input, output Output) { sumAll(count, input, output) }

// SumAlike sets each of sums to that of its input. The inputs all have one length, of at most 759
// bytes, so the lanes keep step and are padded once. That takes a third less time than Sum.
func SumAlike[S ~[sha256.Size]byte](sums []S, input Input) {
	done := sumAlike(sums, input)
	Sum(len(sums)-done, func(b []byte, i int) []byte { return input(b, done+i) }, func(i int, sum [sha256.Size]byte) { sums[done+i] = sum })
}

var spareBytes = sync.Pool{New: func() any { return new([]byte) }}

func sumEach(count int, input Input, output Output) {
	b := spareBytes.Get().(*[]byte)
	for i := range count {
		*b = input((*b)[:0], i)
		output(i, sha256.Sum256(*b))
	}
	spareBytes.Put(b)
}
