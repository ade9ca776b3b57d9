//go:build !race

package pool

import (
	"sync/atomic"
	"unsafe"
)

// These store a word that has one writer, and whose readers need only see its stores in order. On x86-64 a plain store
// does that. An atomic one also waits for every store before it, so their cache misses would not overlap.

func store32(word *atomic.Uint32, value uint32)             { *(*uint32)(unsafe.Pointer(word)) = value }
func store64(word *atomic.Uint64, value uint64)             { *(*uint64)(unsafe.Pointer(word)) = value }
func storePointer[T any](word *atomic.Pointer[T], value *T) { *(**T)(unsafe.Pointer(word)) = value }
