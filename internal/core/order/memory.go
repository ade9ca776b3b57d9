package order

import (
	"math/bits"
	"unsafe"
)

const hugePage = 2 << 20

// extend lengthens a table by count elements, whose values are unspecified. The tables are large
// and read at random, so they double, and ask for huge pages.
func extend[T any](table []T, count int) []T {
	length := len(table) + count
	if length <= cap(table) {
		return table[:length]
	}
	grown := make([]T, length, max(length, 2*cap(table)))
	if size := cap(grown) * int(unsafe.Sizeof(grown[0])); size >= hugePage {
		adviseHugePages(unsafe.Slice((*byte)(unsafe.Pointer(&grown[0])), size))
	}
	copy(grown, table)
	return grown
}

// extendWith also sets the new elements.
func extendWith[T any](table []T, count int, value T) []T {
	table = extend(table, count)
	added := table[len(table)-count:]
	added[0] = value
	for set := 1; set < count; set *= 2 {
		copy(added[set:], added[:set])
	}
	return table
}

// freeSet hands out the numbers of a table's elements in rising order, round and round.
// What arrives together is reported and output together, so it should also lie together.
type freeSet struct {
	words  []uint64
	count  int
	cursor int // in words
}

// seek moves the cursor to a word that has a free number. It begins another round only if more than spare are free.
// If it returns false, the table must grow.
func (f *freeSet) seek(spare int) bool {
	for {
		for ; f.cursor < len(f.words); f.cursor++ {
			if f.words[f.cursor] != 0 {
				return true
			}
		}
		if f.count <= spare {
			return false
		}
		f.cursor = 0
	}
}

func (f *freeSet) take(spare int) (number int, found bool) {
	if !f.seek(spare) {
		return 0, false
	}
	word := f.words[f.cursor]
	f.words[f.cursor], f.count = word&(word-1), f.count-1
	return 64*f.cursor + bits.TrailingZeros64(word), true
}

// takeWord takes all the free numbers of the next word that has any. It returns no bits if the table must grow.
func (f *freeSet) takeWord(spare int) (word int, numbers uint64) {
	if !f.seek(spare) {
		return 0, 0
	}
	word, numbers = f.cursor, f.words[f.cursor]
	f.words[word], f.count, f.cursor = 0, f.count-bits.OnesCount64(numbers), word+1
	return word, numbers
}

func (f *freeSet) give(number int) {
	for len(f.words) <= number>>6 {
		f.words = append(f.words, 0)
	}
	f.words[number>>6] |= 1 << (number & 63)
	f.count++
}
