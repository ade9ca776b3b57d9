package flat

import "unsafe"

//go:noescape
func prefetch(first, last unsafe.Pointer)
