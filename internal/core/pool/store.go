//go:build !amd64 || race

package pool

import "sync/atomic"

func store32(word *atomic.Uint32, value uint32)             { word.Store(value) }
func store64(word *atomic.Uint64, value uint64)             { word.Store(value) }
func storePointer[T any](word *atomic.Pointer[T], value *T) { word.Store(value) }
