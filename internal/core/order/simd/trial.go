package simd

import (
	"sync/atomic"
	"unsafe"
)

// Mode and SealMode are for a trial.
var Mode, SealMode int

// Load reads a cache line.
//
//go:nocheckptr
func Load[T any](p *T) { atomic.LoadUint32((*uint32)(unsafe.Pointer(p))) }

func loadNumbered(table unsafe.Pointer, size, length uintptr, numbers unsafe.Pointer, stride uintptr, count int, mask uint32) {
	for i := range uintptr(count) {
		if at := uintptr(*(*uint32)(unsafe.Add(numbers, i*stride)) & mask); at < length {
			atomic.LoadUint32((*uint32)(unsafe.Add(table, at*size)))
		}
	}
}
