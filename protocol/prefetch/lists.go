package prefetch

import (
	"math"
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

// Numbered fetches an element of a table for each item, which begins with its index in 32 bits. An index may be out of range.
func Numbered[T, I any](table []T, items []I) {
	numbered(addressOf(table), unsafe.Sizeof(table[0]), firstOf(items), 0, unsafe.Sizeof(items[0]), len(items), math.MaxUint32)
}

// Pointed fetches the field at some offset of each value.
func Pointed[T any](values []*T, offset uintptr) { pointed(firstOf(values), len(values), offset) }

func firstOf[T any](list []T) unsafe.Pointer { return unsafe.Pointer(unsafe.SliceData(list)) }

func addressOf[T any](list []T) uintptr { return uintptr(firstOf(list)) }
