//go:build !linux

package tcp

import "net"

// Steered returns the connection as it is on this system.
func Steered(conn net.Conn) net.Conn { return conn }

// Flow does nothing on this system.
type Flow struct{}

// Sending does nothing on this system.
func (*Flow) Sending(int, int) {}
