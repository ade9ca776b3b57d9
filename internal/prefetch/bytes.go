package prefetch

import "unsafe"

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
