package prefetch

import "unsafe"

// Bytes fetches all of b.
func Bytes(b []byte) {
	if len(b) > 0 {
		first := uintptr(unsafe.Pointer(&b[0]))
		lines(first, first+uintptr(len(b))-1)
	}
}
