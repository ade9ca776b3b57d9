package prefetch

import (
	"slices"
	"unsafe"
)

// Start fetches the first bytes of a value. Taking the address of one of its fields would wait for it, to check for nil.
func Start[T any](value *T, size uintptr) {
	if first := uintptr(unsafe.Pointer(value)); size > 0 {
		lines(first, first+size-1)
	}
}

// List fetches all of a list.
func List[T any](list []T) { Start(unsafe.SliceData(list), uintptr(len(list))*unsafe.Sizeof(list[0])) }

// Room fetches the place of a list's next elements, as far as it has one. Each store there would otherwise wait for memory in turn.
func Room[T any](list []T, count int) { List(list[len(list):min(len(list)+count, cap(list))]) }

// Resize returns a list of some length, and fetches it. Each element is left from before, or zero.
func Resize[T any](list []T, length int) []T {
	list = slices.Grow(list[:0], length)[:length]
	List(list)
	return list
}
