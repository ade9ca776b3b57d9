//go:build !race

package prefetch

import (
	"sync/atomic"
	"unsafe"
)

// Load really reads four bytes at p, for the sake of their cache line. Many in a tight loop overlap their misses.
// So would a prefetch, but in a busy operator the processor drops many of a burst of those. Use Load if the use follows at once.
//
//go:nocheckptr
func Load[T any](p *T) { atomic.LoadUint32((*uint32)(unsafe.Pointer(p))) }
