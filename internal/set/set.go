// Package set has the set of operators that every tally uses.
package set

import (
	"iter"
	"math/bits"
)

// Set is a set of numbers below 128. The zero value is empty.
type Set [2]uint64

// Of returns the set of the given numbers.
func Of(members ...int) (s Set) {
	for _, i := range members {
		s.Add(i)
	}
	return s
}

// Add puts a number in the set.
func (s *Set) Add(i int) { s[i>>6&1] |= 1 << (i & 63) }

// Has reports whether a number is in the set.
func (s Set) Has(i int) bool { return s[i>>6&1]>>(i&63)&1 != 0 }

// Len counts the set.
func (s Set) Len() int { return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) }

// Or returns the numbers that are in either set.
func (s Set) Or(t Set) Set { return Set{s[0] | t[0], s[1] | t[1]} }

// Without returns the numbers that are in s and not in t.
func (s Set) Without(t Set) Set { return Set{s[0] &^ t[0], s[1] &^ t[1]} }

// All yields the members, lowest first.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for high, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(64*high + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
