//go:build !amd64 || race

package pool

import "sync/atomic"

func store32(to *atomic.Uint32, value uint32) { to.Store(value) }

func store64(to *atomic.Uint64, value uint64) { to.Store(value) }

func storePointer[T any](to *atomic.Pointer[T], value *T) { to.Store(value) }
