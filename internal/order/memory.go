package order

import "unsafe"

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
