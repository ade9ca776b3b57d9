package prefetch

import (
	"slices"
	"unsafe"
)

// Bytes fetches all of b.
func Bytes(b []byte) {
	if len(b) > 0 {
		first := uintptr(unsafe.Pointer(&b[0]))
		lines(first, first+uintptr(len(b))-1)
	}
}

// Start fetches the first bytes of a value. Taking the address of one of its fields would wait for it, to check for nil.
func Start[T any](value *T, size uintptr) {
	first := uintptr(unsafe.Pointer(value))
	lines(first, first+max(size, 1)-1)
}

// Room fetches the place of a list's next elements, as far as it has one. Each store there would otherwise wait for memory in turn.
func Room[T any](list []T, count int) {
	if count = min(count, cap(list)-len(list)); count > 0 {
		Start(&list[:cap(list)][len(list)], uintptr(count)*unsafe.Sizeof(list[0]))
	}
}

// Resize returns a list of some length, and fetches it. Each element is left from before, or zero.
func Resize[T any](list []T, length int) []T {
	list = slices.Grow(list[:0], length)
	Room(list, length)
	return list[:length]
}
