package prefetch

import (
	"math"
	"unsafe"
)

// These aim at the second-level cache. Of a burst of over about 16 for the first level, Zen drops most.

// FarLine fetches the cache line at p, which may be the last byte of its object.
func FarLine[T any](p *T) { farLines(uintptr(unsafe.Pointer(p)), uintptr(unsafe.Pointer(p))) }

// FarList is List.
func FarList[T any](list []T) {
	if first := addressOf(list); len(list) > 0 {
		farLines(first, first+uintptr(len(list))*unsafe.Sizeof(list[0])-1)
	}
}

// FarNumbered is Numbered, for an index at some offset in each item.
func FarNumbered[T, I any](table []T, items []I, offset uintptr) {
	farNumbered(addressOf(table), unsafe.Sizeof(table[0]), firstOf(items), offset, unsafe.Sizeof(items[0]), len(items), math.MaxUint32)
}

// FarRing is FarNumbered for a table whose length is a power of two, and with each index modulo that.
func FarRing[T, I any](ring []T, items []I, offset uintptr) {
	farNumbered(addressOf(ring), unsafe.Sizeof(ring[0]), firstOf(items), offset, unsafe.Sizeof(items[0]), len(items), uint32(len(ring)-1))
}
