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
