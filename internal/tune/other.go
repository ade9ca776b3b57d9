//go:build !linux

package tune

import "net"

// Socket does nothing on this system.
func Socket(net.Conn, string) error { return nil }

// Heap does nothing on this system.
func Heap() {}
