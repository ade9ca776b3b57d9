//go:build !amd64

package flat

import "unsafe"

func prefetch(_, _ unsafe.Pointer) {}
