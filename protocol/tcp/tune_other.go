//go:build !linux

package tcp

import "net"

// Widen does nothing on this system.
func Widen(net.Conn) {}

// TuneSending does nothing on this system.
func TuneSending(net.Conn, string) error { return nil }
