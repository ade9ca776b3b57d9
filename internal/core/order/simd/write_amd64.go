package simd

import "unsafe"

// TouchToWrite starts to load so many bytes from p, and to take them from other processors' caches. They may pass the end of its object.
func TouchToWrite[T any](p *T, bytes int) { prefetchToWrite(unsafe.Pointer(p), bytes) }

//go:noescape
func prefetchToWrite(p unsafe.Pointer, bytes int)
