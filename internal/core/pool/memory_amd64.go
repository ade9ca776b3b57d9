//go:build !race

package pool

import (
	"sync/atomic"
	"unsafe"
)

// What links read has one writer, which needs only that they see its stores in order. This processor promises that
// of plain ones. An atomic store would also wait for every store before it, so no two cache misses would overlap.

func store32(to *atomic.Uint32, value uint32) { *(*uint32)(unsafe.Pointer(to)) = value }

func store64(to *atomic.Uint64, value uint64) { *(*uint64)(unsafe.Pointer(to)) = value }

func storePointer[T any](to *atomic.Pointer[T], value *T) { *(**T)(unsafe.Pointer(to)) = value }

// load reads the cache line of p, and ignores what it has. Many in a row overlap their misses.
// So would prefetches, but the processor drops those that also miss its page tables' cache.
//
//go:nocheckptr
func load[T any](p *T) { atomic.LoadUint32((*uint32)(unsafe.Pointer(p))) }
